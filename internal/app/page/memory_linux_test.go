package page_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/firefox"
	"keystead.example/keystead/lab/rig"
)

func TestBesideADaemonThePagesProcessForgetsAtALock(t *testing.T) {
	testrun.Long(t)
	s, password := newHousehold(t), strings.Repeat("secret", 100) // more than a saved register holds
	s.laptop.set("bank", password)
	rig.Background(t, s.laptop.command("daemon"))
	firefox.Until(t, func() error { _, err := os.Stat(s.laptop.path("vault/control.sock")); return err })
	ui := rig.Background(t, s.laptop.command("ui", "--no-open"))
	address, err := ui.Line()
	must(t, err)
	s.Visit(strings.TrimSpace(address))
	s.givePassphrase()
	s.find("bank", "bank")
	s.click("Show")
	s.sees(password)
	s.laptop.run("lock")
	firefox.Until(t, func() error {
		if testrun.InMemory(t, ui.Pid(), password) {
			return errors.New("the password is still in memory")
		}
		return nil
	})
}
