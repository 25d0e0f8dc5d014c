package keystead_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead"
)

func TestAReaderGivesALoginOnlyToItsSite(t *testing.T) {
	virtual(t, testAReaderGivesALoginOnlyToItsSite)
}

func testAReaderGivesALoginOnlyToItsSite(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	key, err := d.NewUnlockKey()
	w.ok(err)
	_, err = d.Put(keystead.Change{Path: "savings", Set: map[string]string{"password": "x", "url": "firstbank.example", "notes": "bank.example"}})
	w.ok(err)
	for _, logins := range []func(string) ([]keystead.Record, error){d.Logins, w.reader(d, key).Logins} {
		found, err := logins("https://www.firstbank.example/")
		if w.ok(err); len(found) != 1 || found[0].Fields["password"] != "x" || found[0].Version == "" || found[0].Sync != keystead.RecordLocalOnly {
			t.Errorf("its own site gets %+v", found)
		}
		found, err = logins("https://bank.example/")
		if w.ok(err); len(found) != 0 {
			t.Errorf("a look-alike gets %+v", found)
		}
		_, err = logins("")
		w.is(err, keystead.ErrInvalid)
	}
	d.Lock()
	_, err = d.Logins("firstbank.example")
	w.is(err, keystead.ErrLocked)
}

// BenchmarkLogins looks a site up among 30,000 records: the first time after an unlock, and later.
func BenchmarkLogins(b *testing.B) {
	options := keystead.Options{Dir: b.TempDir(), StateDir: b.TempDir()}
	v, _, err := keystead.Create(b.Context(), options, keystead.Setup{Name: "laptop", Passphrase: passphrase})
	check := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	check(nil, err)
	defer v.Close()
	entries := make([]keystead.Entry, 30_000)
	for i := range entries {
		entries[i] = keystead.Entry{Path: fmt.Sprint("web/", i), Fields: map[string]string{
			"username": "ann", "password": fmt.Sprint(i), "url": fmt.Sprintf("https://site-%d.example/login", i),
		}}
	}
	check(v.Import(entries, false))
	key, err := v.NewUnlockKey()
	check(nil, err)
	lookUp := func(i int) {
		if found, err := v.Logins(fmt.Sprintf("https://www.site-%d.example/", i%len(entries))); err != nil || len(found) != 1 {
			b.Fatal(found, err)
		}
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			v.Lock()
			check(nil, v.UnlockWithKey(key))
			check(v.Get("web/1"))
			b.StartTimer()
			lookUp(1)
		}
	})
	b.Run("later", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			lookUp(i)
		}
	})
}

func TestDeleteAndArchiveRefuseAVersionThatHasChanged(t *testing.T) {
	virtual(t, testDeleteAndArchiveRefuseAVersionThatHasChanged)
}

func testDeleteAndArchiveRefuseAVersionThatHasChanged(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	after := func(_ keystead.Edit, err error) keystead.Record {
		w.ok(err)
		r, err := d.Inspect("bank")
		w.ok(err)
		return r
	}
	shown := after(d.Add("bank", map[string]string{"password": "old"}))
	now := after(d.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "new"}}))
	_, err := d.DeleteVersion(shown.Version)
	w.is(err, keystead.ErrChanged)
	_, err = d.ArchiveVersion(shown.Version, true)
	w.is(err, keystead.ErrChanged)
	if now = after(d.DeleteVersion(after(d.ArchiveVersion(now.Version, true)).Version)); !now.Archived || !now.Trashed {
		t.Errorf("the record is %+v", now)
	}
}

func TestALocalKeyIsForOnePurposeAndOneUnlockedDevice(t *testing.T) {
	virtual(t, testALocalKeyIsForOnePurposeAndOneUnlockedDevice)
}

func testALocalKeyIsForOnePurposeAndOneUnlockedDevice(t *testing.T) {
	w := newWorld(t, 0, 0)
	a, b := w.create("phone"), w.create("laptop")
	text := func(key []byte, err error) string { w.ok(err); return string(key) }
	if key := text(a.LocalKey("x")); key != text(a.LocalKey("x")) || key == text(a.LocalKey("y")) || key == text(b.LocalKey("x")) {
		t.Error("the keys do not follow the purpose and the device")
	}
	a.Lock()
	_, err := a.LocalKey("x")
	w.is(err, keystead.ErrLocked)
}
