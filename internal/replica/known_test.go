package replica_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/records"
)

// Each test here tries a case below a limit, which must pass, and then the same case past it.

func (d *device) importAll(entries []records.Entry) {
	d.vault.Helper()
	d.edit(func(s *records.State) (records.Draft, error) {
		draft, _, err := s.Import(d.vault.wall, rand.Reader, entries)
		return draft, err
	})
}

func TestAPeerShowsAllOfAFolderMoveOrNone(t *testing.T) {
	t.Parallel()
	moving := func(count int) error {
		v, d := newVault(t, 2)
		laptop, phone := d[0], d[1]
		entries := make([]records.Entry, count)
		for i := range entries {
			entries[i] = records.Entry{Path: fmt.Sprint("old/", strings.Repeat("n", 200), i), Fields: map[string]string{"password": "p"}}
		}
		laptop.importAll(entries)
		meet(d...)
		laptop.edit(func(s *records.State) (records.Draft, error) { return s.MoveFolder(v.wall, rand.Reader, "old", "new") })
		var wrong error
		moved := 0
		laptop.Paginate(nil, laptop.RevisionsFor(laptop.peer(phone)), -1, func(page *format.Letter, _ bool) {
			laptop.send(phone, page)
			state, err := phone.Records()
			v.ok(err)
			if moved = strings.Count(strings.Join(state.Paths(false), " "), "new/"); moved != 0 && moved != count {
				wrong = fmt.Errorf("the phone shows %d of %d records in the new folder", moved, count)
			}
		})
		if moved != count {
			t.Fatalf("in the end %d of %d records have moved", moved, count)
		}
		return wrong
	}
	if err := moving(100); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "W-a-peer-shows-part-of-a-large-edit", moving(3000))
}
