//go:build linux

package cli_test

import (
	"strings"
	"testing"

	"keystead.example/keystead"
)

func TestTerminalOffersWhatARemovalHasCutOff(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	phone, nas := h.pair(h.laptop, "phone", h.now), h.pair(h.laptop, "nas", h.now)
	h.ok(h.laptop.Close())
	h.pair(phone, "watch", h.now)
	edit, err := phone.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "missed"}})
	h.ok(err)
	if !poll(func() bool { return phone.Synced(edit) && hasRecord(nas, "bank") }) {
		t.Fatal("the NAS lacks the edit")
	}
	const laptop = "XDG_STATE_HOME=$PWD KEYSTEAD_PASSPHRASE_FILE=passphrase KEYSTEAD_DIR=laptop exec keystead "
	term := startTerminal(t, h.home, laptop+"devices remove phone")
	for _, step := range [][2]string{{`Remove "phone" for good?`, "y\n"}, {`Approve "watch" now?`, "\n"}, {`Accept these from "phone"?`, "y\n"}} {
		term.expect(step[0])
		_, err := term.pty.WriteString(step[1])
		h.ok(err)
	}
	term.exits(0)
	term = startTerminal(t, h.home, laptop+"get bank")
	term.expect("missed")
	term.exits(0)
	term = startTerminal(t, h.home, laptop+"devices")
	term.expect("suspended")
}

func TestTerminalAsksAboutADeviceThatTheRemovedOneHadPaired(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	phone := h.pair(h.laptop, "phone", h.now)
	watch := h.pair(phone, "watch", h.now)
	edit, err := watch.Put(keystead.Change{Path: "first", Set: map[string]string{"password": "known"}})
	h.ok(err)
	if !poll(func() bool { return watch.Synced(edit) && hasRecord(h.laptop, "first") }) {
		t.Fatal("the laptop has not heard of the watch")
	}
	h.ok(h.laptop.Close())
	_, err = watch.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "the owner's"}})
	h.ok(err)
	const laptop = "XDG_STATE_HOME=$PWD KEYSTEAD_PASSPHRASE_FILE=passphrase KEYSTEAD_DIR=laptop exec keystead "
	term := startTerminal(t, h.home, laptop+"devices remove phone")
	for _, question := range []string{`Remove "phone" for good?`, "Is it yours?"} {
		term.expect(question)
		_, err := term.pty.WriteString("y\n")
		h.ok(err)
	}
	term.exits(0)
	term = startTerminal(t, h.home, laptop+"get bank")
	term.expect("the owner's")
}

func TestTerminalRemovesADisownedDeviceWithItsSponsor(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	machine := h.pair(h.pair(h.laptop, "phone", h.now), "machine", h.now)
	_, err := machine.Put(keystead.Change{Path: "first", Set: map[string]string{"password": "known"}})
	h.ok(err)
	if !poll(func() bool { return hasRecord(h.laptop, "first") }) {
		t.Fatal("the laptop has not heard of the machine")
	}
	h.ok(h.laptop.Close())
	term := startTerminal(t, h.home, "XDG_STATE_HOME=$PWD KEYSTEAD_PASSPHRASE_FILE=passphrase KEYSTEAD_DIR=laptop exec keystead devices remove phone --no-sync")
	for _, step := range [][2]string{{`Remove "phone" for good?`, "y"}, {"Is it yours?", ""}, {"Is it yours?", "n"}} {
		term.expect(step[0])
		_, err := term.pty.WriteString(step[1] + "\n")
		h.ok(err)
	}
	term.expect(`removed "phone"`)
	term.expect(`removed "machine"`)
	term.expect("Undo them?")
	_, err = term.pty.WriteString("\n")
	h.ok(err)
	term.exits(0)
	if got := h.run("get", "first"); !strings.Contains(got, "known") {
		t.Errorf("with no answer, get says:\n%s", got)
	}
}

func hasRecord(v *keystead.Vault, path string) bool {
	_, err := v.Get(path)
	return err == nil
}
