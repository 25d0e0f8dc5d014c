package wording

import (
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// Browser describes a device that lives in one. The library's InBrowser explains it.
type Browser struct{ Origin, HostID, Host, Caution string }

// OfBrowser returns nil for a device that is no browser.
func OfBrowser(c *core.Core, device *format.Identity) *Browser {
	if device.Browser == nil {
		return nil
	}
	b := &Browser{Origin: device.Browser.Origin}
	who := "Whoever controls " + b.Origin
	if id := device.Browser.Host; id != nil {
		b.HostID = id.String()
		if host := c.Replica.Roster().Get(*id); host != nil {
			b.Host = host.Name
			who = fmt.Sprintf("It says that %q serves its code. Whoever controls that machine, even locked, or %s", host.Name, b.Origin)
		}
	}
	if b.Origin != "" {
		b.Caution = who + " can change the app, and at its next unlock read the vault and act as that device."
	}
	return b
}
