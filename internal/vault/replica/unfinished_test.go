package replica_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/reports/findings"
)

const folderSize = 3000

func (d *device) importAll(entries []transfer.Entry) {
	d.vault.Helper()
	d.edit(func(s *records.State) (records.Draft, error) {
		draft, _, err := transfer.Import(s, d.vault.wall, rand.Reader, entries)
		return draft, err
	})
}

// moveLargeFolder returns two devices, and the pages of an edit by the first that the second has yet to get.
func moveLargeFolder(t *testing.T) (laptop, phone *device, pages []*format.Letter) {
	laptop, phone = largeFolder(t)
	return laptop, phone, laptop.moveFolderFor(phone)
}

func largeFolder(t *testing.T) (laptop, phone *device) {
	_, d := newVault(t, 2)
	laptop, phone = d[0], d[1]
	entries := make([]transfer.Entry, folderSize)
	for i := range entries {
		entries[i] = transfer.Entry{Path: fmt.Sprint("old/", strings.Repeat("n", 200), i), Fields: map[string]string{"password": "p"}}
	}
	laptop.importAll(entries)
	meet(d...)
	return laptop, phone
}

func (d *device) moveFolderFor(peer *device) (pages []*format.Letter) {
	d.edit(func(s *records.State) (records.Draft, error) {
		return edit.MoveFolder(s, d.vault.wall, rand.Reader, "old", "new")
	})
	d.Letters.Paginate(nil, d.Offers.RevisionsFor(d.peer(peer)), -1, func(page *format.Letter, _ bool) { pages = append(pages, page) })
	if len(pages) < 2 {
		d.vault.Fatal("the edit fits one page")
	}
	return pages
}

// expectUnder checks how many records a device shows in a folder, and whether it warns that more is to come.
func (d *device) expectUnder(folder string, want int, warns bool) {
	d.vault.Helper()
	state, err := d.Shown()
	d.vault.ok(err)
	if got := strings.Count(strings.Join(state.Paths(false), " "), folder); got != want || (d.Reporter.Unread().Absent > 0) != warns {
		d.vault.Errorf("%d records are under %s, want %d; %+v", got, folder, want, d.Reporter.Unread())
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
	phone.Current.WatchRecords()
	laptop.send(phone, pages[len(pages)-1])
	if paths, known := phone.Current.TakeChangedPaths(); known {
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
	phone.Aside.WriteCheckpoint()
	phone.commit()
	phone.expectUnder("own/", 1, true)
	phone.expectUnder("new/", 0, true)
	meet(laptop, phone)
	meet(laptop, phone) // The snapshot takes more rounds than one meeting has.
	for _, d := range []*device{laptop, phone} {
		d.expectUnder("new/", folderSize, false)
		if d.expectQuiet(); d.Attic.Lasts() == 0 {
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
	if shown, _ := phone.Shown(); shown != merged || phone.Reporter.Unread().Absent > 0 {
		t.Errorf("the phone still waits: %+v", phone.Reporter.Unread())
	}
	phone.expectCut(true)
}

func (d *device) expectCut(want bool) {
	d.vault.Helper()
	if slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.CutEdit && !f.Resolved }) != want {
		d.vault.Errorf("an alarm for a cut edit is due: %v; the findings are %+v", want, d.Findings.Newest())
	}
}

func TestAPartThatItsRestoredAuthorLeavesBehindRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	laptop.send(phone, pages[0])
	phone.expectCut(false)
	tip := phone.Graph().Tips(laptop.ID())
	next := laptop.forge(format.Header{Kind: format.HandOver, Op: new(format.Op), Parents: tip, Time: laptop.vault.wall})
	laptop.send(phone, &format.Letter{Revisions: []format.Signed{next.Raw}})
	phone.expectCut(true)
	for _, page := range pages[1:] {
		laptop.send(phone, page)
	}
	phone.expectCut(false)
}

func TestARenewalThatOvertakesALargeEditShowsNoPartOfIt(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	laptop.send(phone, pages[0])
	laptop.renew()
	laptop.Letters.Paginate(laptop.Offers.ActsFor(laptop.peer(phone)), nil, -1, func(page *format.Letter, _ bool) { laptop.send(phone, page) })
	if phone.peer(laptop) == nil {
		t.Fatal("the renewal has not arrived")
	}
	phone.expectUnder("new/", 0, true)
	meet(laptop, phone)
	phone.expectUnder("new/", folderSize, false)
	phone.expectQuiet()
}

func TestAnUnfinishedEditStaysHiddenWhileItsAuthorIsAway(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	laptop.send(phone, pages[0])
	desk, _ := phone.welcome("desk")
	meet(phone, desk)
	meet(phone, desk)
	phone.put("junk")
	phone.purge("junk")
	phone.Aside.WriteCheckpoint()
	for range 10 {
		phone.vault.wall += 24 * 3600_000
		meet(phone, desk)
		for _, d := range []*device{phone, desk} {
			d.Upkeep(false)
			d.commit()
			d.expectUnder("new/", 0, true)
		}
	}
	phone.vault.ok(phone.Remove(laptop.ID()))
	for range 2 {
		meet(phone, desk)
		phone.Upkeep(false)
		phone.commit()
	}
	if phone.expectCut(true); phone.Attic.Lasts() == 0 {
		t.Error("the purge is not erased")
	}
}

func TestRecordsBesideAnUnfinishedEditFollowNewsAfterErasing(t *testing.T) {
	t.Parallel()
	laptop, phone := largeFolder(t)
	phone.put("junk")
	phone.purge("junk")
	phone.Aside.WriteCheckpoint()
	phone.commit()
	for round := 0; round < 10 && len(laptop.Statement().Uses) == 0; round++ {
		laptop.tell(phone)
		phone.tell(laptop)
	}
	laptop.send(phone, laptop.moveFolderFor(phone)[0])
	phone.expectUnder("own/", 0, true)
	before := len(phone.Graph().Log())
	laptop.Restate()
	laptop.send(phone, &format.Letter{Statement: laptop.Statement().Raw})
	erased := before - len(phone.Graph().Log())
	if erased <= 0 {
		t.Fatal("nothing is erased")
	}
	for i := range erased {
		phone.put(fmt.Sprint("own/", i))
	}
	phone.expectUnder("own/", erased, true)
}

func TestADeviceThatIsOnlyBehindCallsItsRecordsUnchecked(t *testing.T) {
	t.Parallel()
	for _, erased := range []bool{false, true} {
		laptop, phone := largeFolder(t)
		if erased {
			laptop.put("junk")
			laptop.purge("junk")
			laptop.Aside.WriteCheckpoint()
			laptop.commit()
			for range 3 {
				meet(laptop, phone)
			}
		}
		pages := laptop.moveFolderFor(phone)
		laptop.vault.wall++
		laptop.Restate()
		for i, letter := range []*format.Letter{{Statement: laptop.Statement().Raw}, pages[0]} {
			laptop.send(phone, letter)
			state, err := phone.Shown()
			phone.vault.ok(err)
			if n := phone.Acks.Unchecked(); n == 0 || n != phone.Acks.LocalOnly() || !phone.Acks.UncheckedTest()(state.Paths(false)[0]) || erased != (phone.Attic.Lasts() > 0) {
				t.Errorf("after letter %d, with history erased %v, %d of %d edits are unchecked", i, phone.Attic.Lasts() > 0, n, phone.Acks.LocalOnly())
			}
		}
		phone.put("own")
		phone.expectUnder("own", 1, true)
		if phone.Acks.LocalOnly() != phone.Acks.Unchecked()+1 || phone.Acks.UncheckedTest()("own") {
			t.Error("the phone's own edit is not plainly local-only")
		}
	}
}

func TestAPartOnTheShorterBranchOfAForkedAuthorRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone := largeFolder(t)
	restored := laptop.reopened()
	pages := laptop.moveFolderFor(phone)
	laptop.send(phone, pages[0])
	for i := range 8 {
		restored.put(fmt.Sprint("own/", i))
	}
	meet(restored, phone)
	phone.expectCut(false)
	restored.put("own/last")
	meet(restored, phone)
	phone.expectCut(true)
}
