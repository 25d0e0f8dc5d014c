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
	offerForForm(d, "site-fill", chooser.Fill)
	offerForForm(d, "site-generate", chooser.Generate)
	offerForForm(d, "site-save", chooser.Save)
}

func offerForForm[Out any](d *Device, name string, run func(autofill.Form) (Out, error)) {
	page.Offer(d.server, name, false, func(f autofill.Form, _ io.Reader) (Out, error) { return run(f) })
}
