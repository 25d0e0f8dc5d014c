//go:build linux

package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

// putAt saves a password on the laptop while its clock is so far ahead of the true time.
func (h *household) putAt(ahead time.Duration, path, password string) {
	h.Helper()
	h.passed.Store(int64(ahead))
	_, err := h.laptop.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}})
	h.ok(err)
}

func (h *household) purge(on *keystead.Vault, path string) {
	h.Helper()
	_, err := on.Purge(path)
	h.ok(err)
}

// moment returns a time between all earlier edits and all later ones, which are stamped to the millisecond.
func moment() string {
	time.Sleep(2 * time.Millisecond)
	defer time.Sleep(2 * time.Millisecond)
	return time.Now().Format(time.RFC3339Nano)
}

const inDoubt = "counts as from before --since"

func TestUndoSinceNamesAnEditMadeAfterThisDevicesClockSteppedBack(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.putAt(0, "shop", "good")
	h.putAt(0, "bank", "good")
	since := moment()
	h.putAt(-48*time.Hour, "bank", "bad")
	h.putAt(0, "mail", "bad")
	afterwards := moment()
	if said := h.run("log", "--since", afterwards); strings.Contains(said, inDoubt) {
		t.Errorf("of the time since the clock was put right, log says:\n%s", said)
	}
	if said := h.run("undo", "--since", since, "--yes"); !strings.Contains(said, `to "bank", `+inDoubt) || strings.Count(said, inDoubt) != 1 {
		t.Errorf("undo says:\n%s", said)
	}
}

// The laptop was last used a week ago, and starts with a clock that is two days slow.
func TestUndoSinceFindsAnEditMadeUnderAClockThatNeverSteppedBack(t *testing.T) {
	t.Parallel()
	run := func(slow time.Duration) error {
		h := newHouseholdAt(t, -7*24*time.Hour)
		h.putAt(-7*24*time.Hour, "bank", "good")
		h.putAt(-slow, "bank", "bad")
		h.putAt(0, "mail", "bad")
		said := h.run("undo", "--since", "1h", "--yes")
		if got := h.run("get", "bank"); !strings.Contains(got, "good") && !strings.Contains(said, "bank") {
			return fmt.Errorf("the password is %q after:\n%s", got, said)
		}
		return nil
	}
	for _, slow := range []time.Duration{0, 48 * time.Hour} {
		if err := run(slow); err != nil {
			t.Error(err)
		}
	}
}

func TestUndoPaperSinceGoesByWhenEditsWereMade(t *testing.T) {
	t.Parallel()
	for _, off := range []time.Duration{time.Hour, -time.Hour} {
		h := newHousehold(t)
		phone := h.pair(h.laptop, "phone", func() time.Time { return time.Now().Add(off) })
		h.set(phone, "bank", "retired")
		h.set(phone, "bank", "current")
		since := moment()
		h.set(phone, "bank", "garbage")
		skewed := func(d keystead.Device) bool { return d.ClockSkew != 0 }
		if !poll(func() bool { s, err := h.laptop.Status(); return err == nil && slices.ContainsFunc(s.Devices, skewed) }) {
			t.Fatal("the laptop does not measure the phone's clock")
		}
		h.purge(h.laptop, "bank")
		said := h.run("undo", "--paper", "--device", "phone", "--since", since, "--yes")
		if got := h.run("get", "bank"); !strings.Contains(got, "current") {
			t.Errorf("with a clock %v ahead, the password is %q after:\n%s", off, got, said)
		}
	}
}

func TestUndoPaperSinceNamesAnEditThatTwoClocksDateApart(t *testing.T) {
	t.Parallel()
	for _, author := range []string{"phone", "laptop"} {
		h := newHousehold(t)
		phone := h.pair(h.laptop, "phone", time.Now)
		h.laptop.Disconnect()
		phone.Disconnect()
		h.putAt(0, "bank", "good")
		h.carry(h.laptop, phone)
		since := moment()
		if author == "laptop" {
			h.putAt(-48*time.Hour, "bank", "bad")
		} else {
			_, err := phone.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "bad"}})
			h.ok(err)
			h.passed.Store(int64(-48 * time.Hour))
			h.carry(phone, h.laptop)
		}
		h.passed.Store(0)
		h.purge(h.laptop, "bank")
		said := h.run("undo", "--paper", "--since", since, "--yes")
		if !strings.Contains(said, fmt.Sprintf("by %q %s", author, inDoubt)) || strings.Count(said, inDoubt) != 1 {
			t.Errorf("of the %s's edit, undo says:\n%s", author, said)
		}
	}
}

func TestRecoverReadsNoClock(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.putAt(24*time.Hour, "bank", "good")
	var backup bytes.Buffer
	h.ok(h.laptop.Backup(&backup))
	h.ok(os.WriteFile(filepath.Join(h.home, "backup"), backup.Bytes(), 0o600))
	args := []string{"recover", "--backup", "backup", "--any-signer", "--name", "new"}
	h.run(append(args, "--dir", "new")...)
	h.run(append(args, "--dir", "scripted", "--trust-clock")...) // as an earlier release demanded
	if got := h.run("get", "bank", "--dir", "new"); !strings.Contains(got, "good") {
		t.Errorf("get says:\n%s", got)
	}
}

func TestUndoSinceNamesALateArrivalWhoseClockMayBeSlow(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{2 * time.Minute, 48 * time.Hour} {
		var behind atomic.Int64
		h := newHousehold(t)
		sponsor := h.laptop
		if slow > time.Hour { // The laptop never measures that clock.
			sponsor = h.pair(h.laptop, "desk", time.Now)
			h.laptop.Disconnect()
		}
		phone := h.pair(sponsor, "phone", func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) })
		phone.Disconnect()
		sponsor.Disconnect()
		behind.Store(int64(slow))
		since := moment()
		_, err := phone.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "bad"}})
		h.ok(err)
		if h.carry(phone, sponsor); sponsor != h.laptop {
			h.passed.Store(int64(3 * time.Minute)) // Only a quick answer measures a clock.
			h.carry(sponsor, h.laptop)
		}
		h.putAt(0, "mail", "bad")
		if said := h.run("undo", "--since", since, "--yes"); !strings.Contains(said, `to "bank", `+inDoubt) {
			t.Errorf("with a clock %v slow, undo says:\n%s", slow, said)
		}
	}
}
