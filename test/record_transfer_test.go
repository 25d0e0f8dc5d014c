package keystead_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
)

// expectPartial checks that Export refuses for this reason, and that the owner can still get the records out.
func (w *world) expectPartial(d *device, reason string) {
	w.Helper()
	if entries, err := d.Export(); !errors.Is(err, keystead.ErrPartial) || entries != nil || !strings.Contains(err.Error(), reason) {
		w.Fatalf("Export gives %d entries and %v, want %q", len(entries), err, reason)
	}
	got, err := d.ExportPartial(false)
	if w.ok(err); len(got.Entries) == 0 || !strings.Contains(strings.Join(got.Warnings, "\n"), reason) {
		w.Fatalf("ExportPartial gives %d entries and %q", len(got.Entries), got.Warnings)
	}
}

func TestAnExportWithHeldEditsIsNotWhole(t *testing.T) {
	virtual(t, testAnExportWithHeldEditsIsNotWhole)
}

func testAnExportWithHeldEditsIsNotWhole(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	owner, phone := all[0], all[1]
	w.set(owner, "bank", "old")
	w.converge(all...)
	phone.Disconnect()
	w.set(phone, "bank", "new")
	w.ok(owner.RemoveDevice("d1"))
	w.ok(phone.Close())
	w.pair(owner, phone, "again") // which hands over the edit
	w.converge(all...)
	w.expectPartial(owner, "1 held value")
	w.acceptAll(owner)
	if got := orPanic(owner.Export()); got[0].Fields["password"] != "new" {
		t.Errorf("got %+v", got)
	}
}

func TestAnExportOfARestoredDeviceIsNotWhole(t *testing.T) {
	virtual(t, testAnExportOfARestoredDeviceIsNotWhole)
}

func testAnExportOfARestoredDeviceIsNotWhole(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := all[0]
	w.set(d, "bank", "old")
	old := w.snapshot(d)
	d.Connect()
	w.set(d, "bank", "new")
	w.converge(all...)
	w.restore(d, old)
	w.reopen(d)
	w.expectPartial(d, "restored")
	d.Connect()
	w.converge(all...)
	if got := orPanic(d.Export()); got[0].Fields["password"] != "new" {
		t.Errorf("got %+v", got)
	}
}

func TestAnExportWithUnreadableEditsIsNotWhole(t *testing.T) {
	virtual(t, testAnExportWithUnreadableEditsIsNotWhole)
}

func testAnExportWithUnreadableEditsIsNotWhole(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, nas := all[0], all[1]
	w.set(laptop, "bank", "old")
	w.converge(all...)
	laptop.Disconnect()
	w.ok(all[2].Close())
	phone := w.pair(nas, w.blank(), "phone")
	w.converge(nas, phone)
	w.ok(laptop.RemoveDevice("d2")) // The new key is not for the phone, of which the laptop has not heard.
	w.set(laptop, "bank", "new")
	laptop.Lock()
	nas.Lock()
	laptop.Connect()
	w.eventually("the edit has arrived", func() bool { return w.status(phone).Unreadable > 0 })
	w.expectPartial(phone, "cannot read")
}

func TestASkippedEntryIsMadeUpOrNamed(t *testing.T) { virtual(t, testASkippedEntryIsMadeUpOrNamed) }

func testASkippedEntryIsMadeUpOrNamed(t *testing.T) {
	w := newWorld(t, 1, 0)
	lost, d, scan := w.create("lost"), w.blank(), noise(5<<20)
	lost.Connect()
	disk := smallDisk(d, reserve+2<<20)
	w.pair(lost, d, "laptop")
	entries := []keystead.Entry{{Path: "passport", Fields: map[string]string{"pin": "2"}, Files: []keystead.File{{Name: "scan", Data: scan}}}}
	orPanic(lost.Import(entries, false))
	w.eventually("the edit has arrived, and the file does not fit", func() bool { return w.status(d).NoRoom })
	w.ok(lost.Close())
	disk.Store(1 << 30)

	if _, err := d.Export(); !errors.Is(err, keystead.ErrIncomplete) {
		t.Errorf("Export gives %v", err)
	}
	if got := orPanic(d.ExportPartial(true)); len(got.Entries) != 1 || len(got.Warnings) != 1 || !strings.Contains(got.Warnings[0], `"scan"`) {
		t.Errorf("ExportPartial gives %+v", got)
	}
	if got := orPanic(d.Import(entries, true)); got.Completed != 1 || w.status(d).MissingChunks == 0 {
		t.Errorf("a dry run gives %+v", got)
	}
	got := orPanic(d.Import(entries, false))
	w.reopen(d)
	var out bytes.Buffer
	if w.ok(d.ReadAttachment("passport", "scan", &out)); !bytes.Equal(out.Bytes(), scan) || got.Completed != 1 || got.Warnings != nil {
		t.Errorf("got %d bytes and %+v", out.Len(), got)
	}

	warns := func(want string) {
		t.Helper()
		if got := orPanic(d.Import(entries, false)); got.Duplicates != 1 || len(got.Warnings) != 1 ||
			!strings.HasPrefix(got.Warnings[0], `"passport"`) || !strings.Contains(got.Warnings[0], want) {
			t.Errorf("got %+v, want a warning of %s", got, want)
		}
	}
	entries[0].History = []keystead.Past{{Fields: map[string]string{"pin": "1"}}}
	warns("history")
	entries[0].History = nil
	orPanic(d.Detach("passport", "scan"))
	warns(`"scan"`)
}

func TestAnImportKeepsTheFirstMomentOf1970(t *testing.T) {
	virtual(t, testAnImportKeepsTheFirstMomentOf1970)
}

func testAnImportKeepsTheFirstMomentOf1970(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("laptop")
	epoch, later := time.Unix(0, 0).UTC(), time.Unix(1e9, 0).UTC()
	fields := func(password string) map[string]string { return map[string]string{"password": password} }
	want := []keystead.Entry{
		{Path: "a", Fields: fields("x"), Created: epoch, Modified: epoch},
		{Path: "b", Fields: fields("x"), Created: epoch, Modified: later},
		{Path: "c", Fields: fields("x"), Created: epoch.AddDate(-1, 0, 0), Modified: later, History: []keystead.Past{{Time: epoch, Fields: fields("old")}}},
	}
	_, err := d.Import(want, false)
	w.ok(err)
	w.reopen(d)
	got, err := d.Export()
	w.ok(err)
	for i, e := range want {
		if g := got[i]; !g.Created.Equal(e.Created) || !g.Modified.Equal(e.Modified) || e.History != nil && !reflect.DeepEqual(g.History, e.History) {
			t.Errorf("%+v came back as %+v", e, g)
		}
	}
}
