package page

import (
	"errors"
	"slices"

	qrcode "github.com/skip2/go-qrcode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/browser"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// overview is all that the page shows but the records.
type overview struct {
	keystead.Status
	Moved *keystead.Move `json:"moved"`
	// Changes are the pairings, removals and new server lists that this device has heard of.
	Changes  []keystead.Finding `json:"changes"`
	Requests []daemon.Approval  `json:"requests"`
	Browsers []approvedBrowser  `json:"browsers"`
	// BrowsersFault says why those cannot be listed. That must not hide an alarm.
	BrowsersFault string `json:"browsers_fault"`
}

type approvedBrowser struct {
	browser.Approval
	KeyHash []byte `json:"key_hash,omitempty"` // hides the approval's
}

func (c *call) overview(none ops.None) (o overview, err error) {
	if o.Status, err = ops.Status.Call(c.ctx, c.client, none); err != nil {
		return o, err
	}
	if o.Moved, err = ops.KnownMove.Call(c.ctx, c.client, none); err != nil {
		return o, err
	}
	if o.Changes, err = ops.Findings.Call(c.ctx, c.client, none); err != nil {
		return o, err
	}
	o.Changes = slices.DeleteFunc(o.Changes, func(f keystead.Finding) bool { return f.Kind != keystead.FindingMembership })
	approved, err := browser.Approved{Dir: c.Daemon.Options.Dir}.List(o.Vault)
	if err != nil {
		o.BrowsersFault = err.Error()
	}
	for _, b := range approved {
		o.Browsers = append(o.Browsers, approvedBrowser{Approval: b})
	}
	o.Requests, err = daemon.Approvals.Call(c.ctx, c.client, none)
	return o, err
}

// decision names a request, and the record that is to serve it if it has options.
type decision struct {
	ID   string `json:"id"`
	Path string `json:"path"`
}

func decide(allow bool) func(*call, decision) (ops.None, error) {
	return func(c *call, in decision) (ops.None, error) {
		return daemon.Decide.Call(c.ctx, c.client, daemon.Decision{ID: in.ID, Allow: allow, Path: in.Path})
	}
}

func (c *call) revokeBrowser(name string) (ops.None, error) {
	return ops.None{}, browser.Approved{Dir: c.Daemon.Options.Dir}.Revoke(name)
}

// invite shows a code, asks about the device that uses it, and returns once that holds the vault.
func (c *call) invite(none ops.None) (keystead.Newcomer, error) {
	return daemon.Invite.Stream(c.ctx, c.client, none, ops.Streams{
		Out: writerFunc(func(code []byte) error {
			qr, err := qrcode.New(string(code), qrcode.Low)
			if err != nil {
				return err
			}
			return c.step(map[string]any{"code": string(code), "qr": qr.Bitmap()})
		}),
		Confirm: func(n keystead.Newcomer) bool { return c.ask("newcomer", n) },
	})
}

// remove signs all the removals at once, since each device that is still paired may pass on a thief's edits.
// So one that fails does not spare the rest, and one that is removed already, as at a second try, is no failure.
func (c *call) remove(ids []string) (ops.None, error) {
	var failures error
	for _, id := range ids {
		if _, err := ops.RemoveDevice.Call(c.ctx, c.client, id); err != nil && !c.isRemoved(id) {
			failures = errors.Join(failures, err)
		}
	}
	return ops.None{}, failures
}

func (c *call) isRemoved(id string) bool {
	status, err := ops.Status.Call(c.ctx, c.client, ops.None{})
	return err == nil && slices.ContainsFunc(status.Devices, func(d keystead.Device) bool { return d.ID == id && d.State == keystead.Removed })
}

func (c *call) renew(in struct {
	Name, Passphrase string
	KeepOld, Anyway  bool
}) (ops.None, error) {
	return ops.Renew.Call(c.ctx, c.client, ops.Renewing{Name: in.Name, Passphrase: []byte(in.Passphrase), KeepOld: in.KeepOld, Anyway: in.Anyway})
}
