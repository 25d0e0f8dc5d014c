package cli_test

import (
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestTerminalUndoesWhatARemovedDeviceChangedAndKeepsTheOwnersMachine(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.putAt(0, "bank", "good")
	h.putAt(0, "mail", "good")
	phone := h.pair(h.laptop, "phone", h.now)
	h.pair(phone, "machine", h.now).Disconnect()
	h.set(phone, "made there", "good")
	h.set(phone, "mail", "bad")
	_, err := phone.Purge("mail", "made there")
	h.ok(err)
	_, err = phone.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "bad"}}, keystead.Change{Path: "junk", Set: map[string]string{"password": "x"}})
	h.ok(err)
	if !poll(func() bool { return hasRecord(h.laptop, "junk") }) {
		t.Fatal("the laptop has not heard of the thief's edits")
	}
	h.ok(h.laptop.Close())
	term := startTerminal(t, h.home, "XDG_STATE_HOME=$PWD KEYSTEAD_PASSPHRASE_FILE=passphrase KEYSTEAD_DIR=laptop exec keystead devices remove phone --no-sync")
	answer := func(question, text string) {
		term.expect(question)
		_, err := term.pty.WriteString(text + "\n")
		h.ok(err)
	}
	answer(`Remove "phone" for good?`, "y")
	answer("Is it yours?", "y")
	answer("Undo them?", "y")
	answer("Have you got it here?", "y")
	term.secret("Paper key", h.paper+"\n")
	answer("Bring back 1 record?", "y")
	term.expect("brought back 1 record")
	answer("made there", "y")
	term.exits(0)
	for _, path := range []string{"bank", "mail", "made there"} {
		if got := h.run("get", path); !strings.Contains(got, "good") || strings.Contains(got, "warning") {
			t.Errorf("get %s says:\n%s", path, got)
		}
	}
}

func TestTerminalUndoesOnlyTheChangesSinceATime(t *testing.T) {
	t.Parallel()
	h := newHouseholdAt(t, -5*24*time.Hour)
	phone := h.pair(h.laptop, "phone", h.now)
	h.set(phone, "bank", "good")
	h.passed.Store(0)
	h.set(phone, "bank", "bad")
	h.ok(h.laptop.Close())
	term := startTerminal(t, h.home, "XDG_STATE_HOME=$PWD KEYSTEAD_PASSPHRASE_FILE=passphrase KEYSTEAD_DIR=laptop exec keystead devices remove phone --no-sync")
	for _, step := range [][2]string{{`Remove "phone" for good?`, "y"}, {"Undo them?", "soon"}, {"is neither", "2d"}, {"Undo those?", "y"}} {
		term.expect(step[0])
		_, err := term.pty.WriteString(step[1] + "\n")
		h.ok(err)
	}
	term.exits(0)
	if got := h.run("get", "bank"); !strings.Contains(got, "good") {
		t.Errorf("get says:\n%s", got)
	}
}
