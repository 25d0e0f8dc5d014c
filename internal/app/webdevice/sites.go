package webdevice

import (
	"io"

	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/app/page"
)

// offerSites adds the actions of the extension's chooser.
func (d *Device) offerSites() {
	chooser := autofill.Chooser{Ctx: d.ctx, Vault: d}
	offerForForm(d, "site-logins", chooser.List)
	offerForForm(d, "site-outdated", chooser.Outdated)
	offerForForm(d, "site-fill", chooser.Fill)
	offerForForm(d, "site-generate", chooser.Generate)
	offerForForm(d, "site-save", chooser.Save)
}

func offerForForm[In, Out any](d *Device, name string, run func(In) (Out, error)) {
	page.Offer(d.server, name, false, func(f In, _ io.Reader) (Out, error) { return run(f) })
}
