package keystead_test

import (
	"strings"
	"testing"

	"keystead.example/keystead"
)

func vpnLogin(password string) keystead.Entry {
	return keystead.Entry{Path: "vpn", Fields: map[string]string{"username": "ann", "url": "https://vpn.example", "password": password}}
}

func TestALiveEntryGetsItsPathBeforeAnArchivedOne(t *testing.T) {
	virtual(t, testALiveEntryGetsItsPathBeforeAnArchivedOne)
}

func testALiveEntryGetsItsPathBeforeAnArchivedOne(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, dead := w.create("only"), vpnLogin("dead")
	dead.Archived = true
	done, err := d.Import([]keystead.Entry{dead, vpnLogin("live")}, false)
	w.ok(err)
	if len(done.Warnings) != 1 || !strings.Contains(done.Warnings[0], `"vpn (2)"`) {
		t.Fatalf("the warnings are %q", done.Warnings)
	}
	w.expect(d, "vpn", "live")
}

func TestAnEntryThatOnlyLostAFieldIsNamed(t *testing.T) {
	virtual(t, testAnEntryThatOnlyLostAFieldIsNamed)
}

func testAnEntryThatOnlyLostAFieldIsNamed(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, moved := w.create("only"), vpnLogin("same")
	moved.Path, moved.Fields["pin"] = "work/vpn", "1234"
	_, err := d.Import([]keystead.Entry{moved}, false)
	w.ok(err)
	if done, err := d.Import([]keystead.Entry{vpnLogin("same")}, true); err != nil || len(done.Warnings) != 1 || !strings.Contains(done.Warnings[0], `"pin"`) {
		t.Errorf("the warnings are %q (%v)", done.Warnings, err)
	}
}

// Release 0.6.0 read the same files without the version that dates the password.
func TestAVersionThatOnlyDatesAnEntryMakesNoNewRecord(t *testing.T) {
	virtual(t, testAVersionThatOnlyDatesAnEntryMakesNoNewRecord)
}

func testAVersionThatOnlyDatesAnEntryMakesNoNewRecord(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, entry := w.create("only"), vpnLogin("old")
	_, err := d.Import([]keystead.Entry{entry}, false)
	w.ok(err)
	w.set(d, "vpn", "new")
	entry.History = []keystead.Past{{Fields: entry.Fields}}
	if done, err := d.Import([]keystead.Entry{entry}, true); err != nil || done.Duplicates != 1 {
		t.Errorf("the second import gives %+v (%v)", done, err)
	}
}
