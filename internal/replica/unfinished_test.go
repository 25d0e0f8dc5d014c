package replica_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

const folderSize = 3000

func (d *device) importAll(entries []records.Entry) {
	d.vault.Helper()
	d.edit(func(s *records.State) (records.Draft, error) {
		draft, _, err := s.Import(d.vault.wall, rand.Reader, entries)
		return draft, err
	})
}

// moveLargeFolder returns two devices, and the pages of an edit by the first that the second has yet to get.
func moveLargeFolder(t *testing.T) (laptop, phone *device, pages []*format.Letter) {
	v, d := newVault(t, 2)
	laptop, phone = d[0], d[1]
	entries := make([]records.Entry, folderSize)
	for i := range entries {
		entries[i] = records.Entry{Path: fmt.Sprint("old/", strings.Repeat("n", 200), i), Fields: map[string]string{"password": "p"}}
	}
	laptop.importAll(entries)
	meet(d...)
	laptop.edit(func(s *records.State) (records.Draft, error) { return s.MoveFolder(v.wall, rand.Reader, "old", "new") })
	laptop.Paginate(nil, laptop.RevisionsFor(laptop.peer(phone)), -1, func(page *format.Letter, _ bool) { pages = append(pages, page) })
	if len(pages) < 2 {
		t.Fatal("the edit fits one page")
	}
	return laptop, phone, pages
}

// expectUnder checks how many records a device shows in a folder, and whether it warns that more is to come.
func (d *device) expectUnder(folder string, want int, warns bool) {
	d.vault.Helper()
	state, err := d.Shown()
	d.vault.ok(err)
	if got := strings.Count(strings.Join(state.Paths(false), " "), folder); got != want || (d.Unread().Absent > 0) != warns {
		d.vault.Errorf("%d records are under %s, want %d; %+v", got, folder, want, d.Unread())
	}
}

func TestAFolderMoveIsShownWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	for _, page := range pages[:len(pages)-1] {
		laptop.send(phone, page)
		phone.expectUnder("new/", 0, true)
		phone.reopened().expectUnder("old/", folderSize, true)
	}
	phone.WatchRecords()
	laptop.send(phone, pages[len(pages)-1])
	if paths, known := phone.TakeChangedPaths(); known {
		t.Errorf("an app is told of only %d changed paths", len(paths))
	}
	phone.expectUnder("new/", folderSize, false)
}

func TestEditsAndCheckpointsGoOnBesideAnUnfinishedEdit(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	laptop.send(phone, pages[0])
	phone.expectUnder("new/", 0, true)
	phone.put("own/kept")
	phone.put("own/purged")
	phone.expectUnder("own/", 2, true)
	phone.purge("own/purged")
	phone.WriteCheckpoint()
	phone.commit()
	phone.expectUnder("own/", 1, true)
	phone.expectUnder("new/", 0, true)
	meet(laptop, phone)
	meet(laptop, phone) // The snapshot takes more rounds than one meeting has.
	for _, d := range []*device{laptop, phone} {
		d.expectUnder("new/", folderSize, false)
		if d.expectQuiet(); d.AtticLasts() == 0 {
			t.Error("the purge is not erased")
		}
	}
}

func TestWhatCameOfARemovedDevicesEditIsNotHidden(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	laptop.send(phone, pages[0])
	phone.vault.ok(phone.Remove(laptop.ID()))
	phone.commit()
	merged, err := phone.Records()
	phone.vault.ok(err)
	if shown, _ := phone.Shown(); shown != merged || phone.Unread().Absent > 0 {
		t.Errorf("the phone still waits: %+v", phone.Unread())
	}
}
