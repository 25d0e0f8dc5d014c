package cli_test

import (
	"bytes"
	"fmt"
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

// stolenPhone returns a household whose phone has paired "machine". Each has overwritten "bank" in turn, and the laptop has heard.
func stolenPhone(t *testing.T) *household {
	h := newHousehold(t)
	h.putAt(0, "bank", "good")
	phone := h.pair(h.laptop, "phone", h.now)
	h.set(phone, "bank", "bad")
	h.set(h.pair(phone, "machine", h.now), "bank", "worse")
	h.ok(h.laptop.Close())
	return h
}

// removeAtTerminal runs `devices remove`, and types the answer to each question.
func removeAtTerminal(t *testing.T, h *household, args string, steps ...[2]string) *terminal {
	term := startTerminal(t, h.home, "XDG_STATE_HOME=$PWD KEYSTEAD_PASSPHRASE_FILE=passphrase KEYSTEAD_DIR=laptop exec keystead devices remove --no-sync "+args)
	for _, step := range steps {
		if step[0] == "Paper key" {
			term.secret(step[0], h.paper+"\n")
			continue
		}
		term.expect(step[0])
		_, err := term.pty.WriteString(step[1] + "\n")
		h.ok(err)
	}
	return term
}

func TestUndoingARemovalOfTwoBringsBackNeithersValue(t *testing.T) {
	t.Parallel()
	sure, undo := [2]string{"for good?", "y"}, [2]string{"Undo them?", "y"}
	for name, remove := range map[string]func(*testing.T, *household){
		"together": func(t *testing.T, h *household) {
			removeAtTerminal(t, h, "phone", sure, [2]string{"Is it yours?", "n"}, undo).exits(0)
		},
		"by the paper key": func(t *testing.T, h *household) {
			removeAtTerminal(t, h, "phone --paper --keep laptop", sure, [2]string{"Paper key"}, undo).exits(0)
		},
		"in turn": func(t *testing.T, h *household) {
			removeAtTerminal(t, h, "phone --yes").exits(0)
			removeAtTerminal(t, h, "machine", sure, undo, [2]string{"Undo those too?", "y"}).exits(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := stolenPhone(t)
			remove(t, h)
			if got := h.run("get", "bank"); !strings.Contains(got, "good") {
				t.Errorf("get says:\n%s", got)
			}
		})
	}
}

func TestUndoingARemovalLeavesTheOwnersPurgeAndNamesWhatItCannotUndo(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.putAt(0, "bank", "good")
	h.putAt(0, "diary", "meant to go")
	phone := h.pair(h.laptop, "phone", h.now)
	h.set(phone, "bank", "bad")
	bank, err := phone.Get("bank")
	h.ok(err)
	_, err = phone.PurgeHistory(bank.Version)
	h.ok(err)
	h.set(phone, "junk", "x")
	_, err = h.laptop.Purge("diary")
	h.ok(err)
	h.ok(h.laptop.Close())
	term := removeAtTerminal(t, h, "phone", [2]string{"for good?", "y"}, [2]string{"Undo them?", "y"},
		[2]string{"Have you got it here?", "y"}, [2]string{"Paper key"}, [2]string{"Bring back 1 record?", "y"})
	term.expect(`what "phone" saved in "bank" is not undone`)
	term.exits(0)
	if got := h.run("ls"); strings.Contains(got, "diary") || !strings.Contains(got, "bank (2)") {
		t.Errorf("ls says:\n%s", got)
	}
}

func TestUndoingARemovalAsksApartAboutEditsThatOnlyArrivedLately(t *testing.T) {
	t.Parallel()
	h := newHouseholdAt(t, -5*24*time.Hour)
	h.set(h.laptop, "mail", "good")
	phone := h.pair(h.laptop, "phone", h.now)
	phone.Disconnect()
	save := func(path, password string) {
		_, err := phone.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}})
		h.ok(err)
	}
	save("bank", "good")
	h.passed.Store(0)
	save("mail", "bad")
	var bundle bytes.Buffer
	h.ok(phone.WriteBundle(&bundle, true))
	h.ok(h.laptop.ReadBundle(&bundle))
	h.ok(h.laptop.Close())
	removeAtTerminal(t, h, "phone", [2]string{"for good?", "y"}, [2]string{"Undo them?", "2d"}, [2]string{"Undo those?", "y"},
		[2]string{"Undo the older ones too?", "n"}).exits(0)
	for _, path := range []string{"bank", "mail"} {
		if got := h.run("get", path); !strings.Contains(got, "good") {
			t.Errorf("get %s says:\n%s", path, got)
		}
	}
}

// importedElsewhere returns a household in which "desktop" has made 30 records in one edit, and has gone. A stolen phone has changed one.
func importedElsewhere(t *testing.T, leave func(h *household, desktop *keystead.Vault)) *household {
	h := newHousehold(t)
	desktop := h.pair(h.laptop, "desktop", h.now)
	var logins []keystead.Change
	for i := range 30 {
		logins = append(logins, keystead.Change{Path: fmt.Sprint("site", i), Set: map[string]string{"password": "good"}})
	}
	_, err := desktop.Put(logins...)
	h.ok(err)
	if !poll(func() bool { s, _ := desktop.Status(); return s.LocalOnly == 0 }) {
		t.Fatal("the laptop does not get the records")
	}
	leave(h, desktop)
	h.set(h.pair(h.laptop, "phone", h.now), "site7", "bad")
	h.ok(h.laptop.Close())
	return h
}

func TestUndoingARemovalLeavesARetiredDevicesEditsAlone(t *testing.T) {
	t.Parallel()
	h := importedElsewhere(t, func(h *household, desktop *keystead.Vault) {
		_, err := desktop.Retire(h.ctx)
		h.ok(err)
		h.ok(h.laptop.ConfirmRetirement("desktop"))
	})
	removeAtTerminal(t, h, "phone", [2]string{"for good?", "y"}, [2]string{"Undo them?", "y\ny"}).exits(0)
	if got := h.run("ls"); strings.Count(got, "site") != 30 || !strings.Contains(h.run("get", "site7"), "good") {
		t.Errorf("ls says:\n%s", got)
	}
}

func TestAnOfferToUndoSaysHowManyRecordsItWouldTrash(t *testing.T) {
	t.Parallel()
	const size = "changes up to 30 records, and moves up to 30 of them to the trash"
	sure := [2]string{"for good?", "y"}
	t.Run("its own edit", func(t *testing.T) {
		t.Parallel()
		h := importedElsewhere(t, func(*household, *keystead.Vault) {})
		removeAtTerminal(t, h, "desktop", sure, [2]string{size, "n"}).exits(0)
	})
	t.Run("an edit beneath", func(t *testing.T) {
		t.Parallel()
		h := importedElsewhere(t, func(h *household, _ *keystead.Vault) { h.ok(h.laptop.RemoveDevice("desktop")) })
		removeAtTerminal(t, h, "phone", sure, [2]string{"Undo them?", "y"}, [2]string{size, "n"}).exits(0)
	})
}
