package page_test

import (
	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/lab/webdriver"
)

func (s *story) chooseAPasskey() {
	var consent daemon.Consent
	allowed := webdriver.Begin(s.T, "the request to be allowed", func() error {
		client := daemon.NewGuest(daemon.Config{Options: keystead.Options{Dir: s.laptop.path("vault"), Version: "keystead " + release.Build()}})
		defer func() { _ = client.Release() }()
		var err error
		consent, err = daemon.AwaitApproval.Call(s.Context(), client, daemon.Approval{
			Kind: "passkey", Name: "passkey-1", What: "sign in to https://bank.example", NeedsPassphrase: true,
			Options: []daemon.Option{{Path: "bank/ada", User: "ada"}, {Path: "bank/bob", User: hostile, Doubt: "held edit"}},
		})
		return err
	})
	s.sees("A browser asks to sign in to https://bank.example")
	s.sees(hostile)
	s.click("Use anyway")
	s.givePassphrase()
	if allowed(); consent != (daemon.Consent{Option: 1, Verified: true}) {
		s.Fatalf("the consent is %+v", consent)
	}
}
