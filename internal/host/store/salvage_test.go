package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

func bodiesOnly(key, _ []byte) (kv.Table, bool) { return kv.Bodies, len(key) == 1 }

// A peer chooses the bytes of its edits.
func TestAValueCannotImitateAnEntry(t *testing.T) {
	s, key := fresh(t), []byte{1}
	stored := checksum.Add(key, []byte("forged"))
	var forged []byte
	for _, word := range []int{0, elementSize, len(key), len(stored)} {
		forged = native.AppendUint32(forged, uint32(word))
	}
	value := put(string(slices.Concat(forged, key, stored)))
	ok(t, errors.Join(s.Commit(value), s.Settle(), s.Close()))
	left, err := s.folder.Salvage(bodiesOnly)
	ok(t, err)
	defer left.Close()
	if (model{}).with(value).check(t, left.Store); !left.Whole {
		t.Error("an intact store is not whole")
	}
}

func FuzzSalvage(f *testing.F) {
	s, inTail := fresh(f), []kv.Write{{Table: kv.Bodies, Key: []byte{1}, Value: []byte("in the tail")}}
	want := model{}.with(put(large[:apartSize])).with(inTail)
	ok(f, errors.Join(s.Commit(put(large[:apartSize])), s.Tidy(), s.Commit(inTail), s.Close()))
	good := map[string][]byte{}
	for _, name := range []string{fileName, tailName} {
		data, err := os.ReadFile(s.folder.path(name))
		ok(f, err)
		good[name] = data[:min(len(data), 64<<10)]
	}
	f.Add(false, uint16(4*4096+20), []byte{1})
	f.Add(true, uint16(7), []byte{1})
	f.Fuzz(func(t *testing.T, hitsTail bool, at uint16, patch []byte) {
		dir := t.TempDir()
		for name, data := range good {
			if data = bytes.Clone(data); hitsTail == (name == tailName) {
				copy(data[int(at)%len(data):], patch)
			}
			ok(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		}
		folder, err := Lock(dir, false)
		ok(t, err)
		left, err := folder.Salvage(bodiesOnly)
		if ok(t, err); left.Whole && len(patch) <= 1 { // Wider damage can be mended wrongly, which only signatures show.
			want.check(t, left.Store)
		}
		ok(t, errors.Join(left.Close(), folder.Unlock()))
	})
}

// A second copy of the device's keys, under a shorter name, would outlast a change of passphrase.
func TestAWrongLengthOfAKeyMakesNoSecondEntry(t *testing.T) {
	s := fresh(t)
	ok(t, errors.Join(s.Commit([]kv.Write{{Table: kv.Meta, Key: []byte("identity"), Value: []byte("\xa4 a map")}}), s.Settle(), s.Close()))
	data := read(t, s, fileName)
	native.PutUint32(data[bytes.Index(data, []byte("identity"))-8:], 7)
	ok(t, os.WriteFile(s.folder.path(fileName), data, 0o600))
	left, err := s.folder.Salvage(func(_, _ []byte) (kv.Table, bool) { return kv.Meta, true })
	ok(t, err)
	defer left.Close()
	if !left.Whole {
		t.Error("the entries are not those that were stored")
	}
}
