package keystead_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/kv"
)

// storedActs returns the entries of a closed device's table of acts. With asEarlier, it leaves the store as 0.6.0 kept it.
func (w *world) storedActs(d *device, asEarlier bool) (acts [][]byte) {
	folder, err := store.Lock(d.options.Dir, false)
	w.ok(err)
	s, err := folder.Open()
	w.ok(err)
	w.ok(s.Scan(kv.Acts, func(_, value []byte) error { acts = append(acts, value); return nil }))
	var spares []kv.Write
	w.ok(s.Scan(kv.Meta, func(key, _ []byte) error {
		if asEarlier && bytes.HasPrefix(key, []byte("spare ")) {
			spares = append(spares, kv.Write{Table: kv.Meta, Key: key})
		}
		return nil
	}))
	w.ok(errors.Join(s.Commit(spares), s.Scrub(), s.Settle(), s.Close(), folder.Unlock()))
	return acts
}

// aged has two devices erase the history in which they were paired, and closes them.
func (w *world) aged(all []*device) []*device {
	w.set(all[0], "junk", "x")
	w.purge(all[0], "junk")
	w.eventually("erasing", func() bool { return len(w.atticFiles(all[0])) > 0 && len(w.atticFiles(all[1])) > 0 })
	w.ok(errors.Join(all[0].Close(), all[1].Close()))
	return all
}

func TestNoActIsLostToDamageInOnePlace(t *testing.T) { virtual(t, testNoActIsLostToDamageInOnePlace) }

func testNoActIsLostToDamageInOnePlace(t *testing.T) {
	w := newWorld(t, 1, 0)
	for i, d := range w.aged(w.fleet(2)) {
		if i == 1 {
			w.storedActs(d, true)
		}
		w.openLocked(d)
		w.ok(d.Unlock(passphrase))
		if i == 0 {
			w.ok(d.RemoveDevice("d1"))
		}
		w.set(d, "bank", "only here")
		want := w.actsOf(d)
		w.ok(d.Close())
		acts, good := w.storedActs(d, false), w.filesOf(d)
		for n, act := range acts {
			around := bytes.Split(good["vault.db"], act)
			if len(around) < 2 {
				t.Fatalf("act %d is not in the file", n)
			}
			for place := 1; place < len(around); place++ {
				bad := maps.Clone(good)
				bad["vault.db"] = bytes.Join([][]byte{bytes.Join(around[:place], act), bytes.Join(around[place:], act)}, make([]byte, len(act)))
				c, err := w.openCopy(bad)
				w.ok(err)
				if w.expect(c, "bank", "only here"); w.actsOf(c) != want {
					t.Errorf("without act %d, %d of %d are left", n, w.actsOf(c), want)
				}
				w.ok(c.Close())
				if !bytes.Equal(w.storedActs(c, false)[n], act) {
					t.Errorf("act %d is not back whole", n)
				}
				w.discard(c)
			}
		}
	}
}

func TestADeviceThatHasLostItsPeersAdmissionIsInDoubt(t *testing.T) {
	virtual(t, testADeviceThatHasLostItsPeersAdmissionIsInDoubt)
}

func testADeviceThatHasLostItsPeersAdmissionIsInDoubt(t *testing.T) {
	w := newWorld(t, 1, 0)
	d, forgot := w.aged(w.fleet(2))[0], 0
	for _, act := range w.storedActs(d, true) {
		bad := w.filesOf(d)
		bad["vault.db"] = bytes.ReplaceAll(bad["vault.db"], act, make([]byte, len(act)))
		c, err := w.openCopy(bad)
		if err == nil && len(w.status(c).Devices) == 1 {
			if forgot++; len(w.status(c).Doubts) == 0 {
				t.Error("it has forgotten its peer, and has no doubt")
			}
		}
		w.discard(c)
	}
	if forgot == 0 {
		t.Error("no damage took the admission")
	}
}

func TestAFolderThatIsRefusedForALostActStillGivesItsRecords(t *testing.T) {
	virtual(t, testAFolderThatIsRefusedForALostActStillGivesItsRecords)
}

func testAFolderThatIsRefusedForALostActStillGivesItsRecords(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.set(all[0], "mail", "erased")
	w.converge(all...)
	d, refusals := w.aged(all)[1], 0
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	w.set(d, "bank", "only here")
	_, err := d.Attach("bank", "scan", strings.NewReader("a file"))
	w.ok(errors.Join(err, d.Close()))
	for _, act := range w.storedActs(d, true) {
		bad := w.filesOf(d)
		bad["vault.db"] = bytes.ReplaceAll(bad["vault.db"], act, make([]byte, len(act)))
		c, err := w.openCopy(bad)
		if err != nil {
			refusals++
			w.is(err, kv.ErrDamaged)
			_, err = keystead.ExportRemains(t.Context(), c.options, []byte("wrong"))
			w.is(err, keystead.ErrPassphrase)
			left, err := keystead.ExportRemains(t.Context(), c.options, passphrase)
			w.ok(err)
			var got []string
			for _, e := range left.Entries {
				got = append(got, e.Path, e.Fields["password"])
				for _, f := range e.Files {
					got = append(got, string(f.Data))
				}
			}
			if !slices.Equal(got, []string{"bank", "only here", "a file", "mail", "erased"}) || len(left.Warnings) != 1 {
				t.Errorf("the export has %q, and warns %q", got, left.Warnings)
			}
			if !bytes.Equal(w.fileOf(c, "vault.db"), bad["vault.db"]) {
				t.Error("the folder was changed")
			}
		}
		w.discard(c)
	}
	if refusals < 2 {
		t.Errorf("%d folders were refused, not those without the genesis and the admission", refusals)
	}
}

// A checksum does not show where a key ends, so a wrong length of it could also be made up for in that of the value.
func TestAWrongLengthOfASparesKeyCostsNothing(t *testing.T) {
	virtual(t, testAWrongLengthOfASparesKeyCostsNothing)
}

func testAWrongLengthOfASparesKeyCostsNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	d, hits := w.aged(w.fleet(2))[0], 0
	good := w.filesOf(d)["vault.db"]
	for at := 0; at+16 < len(good); at += 16 {
		key := at + int(binary.NativeEndian.Uint16(good[at+4:]))
		if key >= len(good) || !bytes.HasPrefix(good[key:], []byte("spare 0000")) || good[at+8] != byte(len("spare ")+16) {
			continue
		}
		bad := w.filesOf(d)
		bad["vault.db"][at+8] ^= 1
		c, err := w.openCopy(bad)
		w.ok(err)
		if alarm := found(c, "restored"); alarm != nil {
			if hits++; !strings.HasPrefix(alarm.Safe, "Nothing is missing") {
				t.Errorf("byte %d: %s", at+8, alarm.Safe)
			}
		}
		w.discard(c)
	}
	if hits == 0 {
		t.Error("no spare was hit")
	}
}
