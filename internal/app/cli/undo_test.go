//go:build linux

package cli_test

import (
	"bytes"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

// carry syncs two devices by bundles, so that nothing depends on a network's timing.
func (h *household) carry(a, b *keystead.Vault) {
	h.Helper()
	for range 6 {
		var bundle bytes.Buffer
		h.ok(a.WriteBundle(&bundle, false))
		h.ok(b.ReadBundle(&bundle))
		a, b = b, a
	}
}

func TestUndoSinceGoesByWhenEditsWereMade(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{0, time.Hour, -time.Hour} {
		h := newHousehold(t)
		phone := h.pair(h.laptop, "phone", func() time.Time { return time.Now().Add(off) })
		h.set(h.laptop, "bank", "retired")
		h.set(h.laptop, "mail", "good")
		if !poll(func() bool { _, err := phone.Get("mail"); return err == nil }) {
			t.Fatal("the phone does not get the records")
		}
		h.set(phone, "bank", "current")
		time.Sleep(2 * time.Millisecond) // Edits are stamped to the millisecond.
		since := time.Now()
		time.Sleep(2 * time.Millisecond)
		h.set(phone, "mail", "garbage")
		said := h.run("undo", "--device", "phone", "--since", since.Format(time.RFC3339Nano), "--yes")
		bank, mail := h.run("get", "bank"), h.run("get", "mail")
		if !strings.Contains(bank, "current") || !strings.Contains(mail, "good") || strings.Contains(said, "clock") != (off != 0) {
			t.Errorf("with a clock %v ahead, the passwords are %q and %q after:\n%s", off, bank, mail, said)
		}
	}
}

// The laptop hears only a stolen phone for over a week and, as earlier releases did, erases a record that this has purged.
func TestUndoPaperSaysThatItTookBackWhatWasErasedTooEarly(t *testing.T) {
	t.Parallel()
	h := newHouseholdWith(t, 0, &labhook.Hooks{CheapKDF: true, EarlierErasing: labhook.AfterAWeek})
	desk, phone := h.pair(h.laptop, "desk", h.now), h.pair(h.laptop, "phone", h.now)
	for _, v := range []*keystead.Vault{h.laptop, desk, phone} {
		v.Disconnect()
	}
	h.carry(h.laptop, desk)
	h.ok(desk.RemoveDevice("phone"))
	h.passed.Add(int64(time.Hour))
	h.set(h.laptop, "mine", "precious")
	h.carry(h.laptop, phone)
	_, err := phone.Purge("mine")
	h.ok(err)
	h.ok(phone.ForgetPurged()) // This writes the checkpoint now, and not a moment later.
	for range 10 {
		h.carry(h.laptop, phone)
		h.passed.Add(int64(24 * time.Hour))
	}
	h.carry(desk, h.laptop)
	if _, err := h.laptop.Get("mine"); err == nil {
		t.Fatal("the laptop has not erased the record")
	}
	if said := h.run("undo", "--paper", "--yes"); !strings.Contains(said, "took back") {
		t.Errorf("undo says:\n%s", said)
	}
	got, err := h.try("get", "mine")
	if failed, ok := errors.AsType[*exec.ExitError](err); !ok || failed.ExitCode() != 7 {
		t.Errorf("get ends with %v", err)
	}
	if !strings.Contains(got, "@purge is held") || !strings.Contains(got, "precious") || strings.Contains(got, "alarm") || strings.Contains(got, "paired again") {
		t.Errorf("get says:\n%s", got)
	}
}

func TestUndoSinceNamesAnEditThatArrivedUnderASlowClock(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	phone := h.pair(h.laptop, "phone", time.Now)
	h.laptop.Disconnect()
	phone.Disconnect()
	for _, path := range []string{"bank", "mail"} {
		if h.passed.Store(0); path == "bank" {
			h.passed.Store(int64(-48 * time.Hour))
		}
		_, err := phone.Put(keystead.Change{Path: path, Set: map[string]string{"password": "bad"}})
		h.ok(err)
		h.carry(phone, h.laptop)
	}
	for _, args := range [][]string{{"log"}, {"undo", "--yes"}} {
		if said := h.run(append(args, "--device", "phone", "--since", "1h")...); !strings.Contains(said, `to "bank", counts as from before`) {
			t.Errorf("%s says:\n%s", args[0], said)
		}
	}
}
