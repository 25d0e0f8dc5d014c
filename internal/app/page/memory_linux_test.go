package page_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

func TestBesideADaemonThePagesProcessForgetsAtALock(t *testing.T) {
	inHousehold(t, func(s *story) {
		password := strings.Repeat("secret", 100) // more than a saved register holds
		s.laptop.set("bank", password)
		rig.Background(s.T, s.laptop.command("daemon"))
		webdriver.Until(s.T, func() error { _, err := os.Stat(s.laptop.path("vault/control.sock")); return err })
		ui := rig.Background(s.T, s.laptop.command("ui", "--no-open"))
		s.Visit(s.laptop.line(ui, "the page's address"))
		s.givePassphrase()
		s.find("bank", "bank")
		s.click("Show")
		s.sees(password)
		s.laptop.run("lock")
		webdriver.Until(s.T, func() error {
			if testrun.InMemory(s.T, ui.Pid(), password) {
				return errors.New("the password is still in memory")
			}
			return nil
		})
	})
}
