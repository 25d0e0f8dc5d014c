package content_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAFolderMoveIsShownWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	for _, page := range pages[:len(pages)-1] {
		laptop.Send(phone, page)
		phone.ExpectUnder("new/", 0, true)
		phone.Reopened().ExpectUnder("old/", replicatest.FolderSize, true)
	}
	phone.Current.WatchRecords()
	laptop.Send(phone, pages[len(pages)-1])
	if paths, known := phone.Current.TakeChangedPaths(); known {
		t.Errorf("an app is told of only %d changed paths", len(paths))
	}
	phone.ExpectUnder("new/", replicatest.FolderSize, false)
}

func TestEditsAndCheckpointsGoOnBesideAnUnfinishedEdit(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	laptop.Send(phone, pages[0])
	phone.ExpectUnder("new/", 0, true)
	phone.Put("own/kept")
	phone.Put("own/purged")
	phone.ExpectUnder("own/", 2, true)
	phone.Purge("own/purged")
	phone.Background.WriteCheckpoint()
	phone.Step()
	phone.ExpectUnder("own/", 1, true)
	phone.ExpectUnder("new/", 0, true)
	replicatest.Meet(laptop, phone)
	replicatest.Meet(laptop, phone) // The snapshot takes more rounds than one meeting has.
	for _, d := range []*replicatest.Device{laptop, phone} {
		d.ExpectUnder("new/", replicatest.FolderSize, false)
		if d.ExpectQuiet(); d.Attic.Lasts() == 0 {
			t.Error("the purge is not erased")
		}
	}
}

func TestWhatCameOfARemovedDevicesEditIsNotHidden(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	laptop.Send(phone, pages[0])
	phone.World.OK(phone.Remove(laptop.ID()))
	phone.Step()
	merged, err := phone.Records()
	phone.World.OK(err)
	if shown, _ := phone.Shown(); shown != merged || phone.Reporter.Unread().Absent > 0 {
		t.Errorf("the phone still waits: %+v", phone.Reporter.Unread())
	}
	phone.ExpectCut(true)
}

func TestAPartThatItsRestoredAuthorLeavesBehindRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	laptop.Send(phone, pages[0])
	phone.ExpectCut(false)
	tip := phone.Graph().Tips(laptop.ID())
	next := laptop.Forge(format.Header{Kind: format.HandOver, Op: new(format.Op), Parents: tip, Time: laptop.World.Wall})
	laptop.Send(phone, &format.Letter{Revisions: []format.Signed{next.Raw}})
	phone.ExpectCut(true)
	for _, page := range pages[1:] {
		laptop.Send(phone, page)
	}
	phone.ExpectCut(false)
}

func TestARenewalThatOvertakesALargeEditShowsNoPartOfIt(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	laptop.Send(phone, pages[0])
	laptop.TakeNewKeys()
	laptop.Letters.Paginate(laptop.Offers.ActsFor(laptop.Peer(phone)), nil, -1, func(page *format.Letter, _ bool) { laptop.Send(phone, page) })
	if phone.Peer(laptop) == nil {
		t.Fatal("the renewal has not arrived")
	}
	phone.ExpectUnder("new/", 0, true)
	replicatest.Meet(laptop, phone)
	phone.ExpectUnder("new/", replicatest.FolderSize, false)
	phone.ExpectQuiet()
}

func TestAnUnfinishedEditStaysHiddenWhileItsAuthorIsAway(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	laptop.Send(phone, pages[0])
	desk, _ := phone.Invite("desk")
	replicatest.Meet(phone, desk)
	replicatest.Meet(phone, desk)
	phone.Put("junk")
	phone.Purge("junk")
	phone.Background.WriteCheckpoint()
	for range 10 {
		phone.World.Wall += 24 * 3600_000
		replicatest.Meet(phone, desk)
		for _, d := range []*replicatest.Device{phone, desk} {
			d.Upkeep(false)
			d.Step()
			d.ExpectUnder("new/", 0, true)
		}
	}
	phone.World.OK(phone.Remove(laptop.ID()))
	for range 2 {
		replicatest.Meet(phone, desk)
		phone.Upkeep(false)
		phone.Step()
	}
	if phone.ExpectCut(true); phone.Attic.Lasts() == 0 {
		t.Error("the purge is not erased")
	}
}

func TestRecordsBesideAnUnfinishedEditFollowNewsAfterErasing(t *testing.T) {
	t.Parallel()
	laptop, phone := replicatest.LargeFolder(t)
	phone.Put("junk")
	phone.Purge("junk")
	phone.Background.WriteCheckpoint()
	phone.Step()
	for round := 0; round < 10 && len(laptop.Statement().Uses) == 0; round++ {
		laptop.Tell(phone)
		phone.Tell(laptop)
	}
	laptop.Send(phone, laptop.MoveFolderFor(phone)[0])
	phone.ExpectUnder("own/", 0, true)
	before := len(phone.Graph().Log())
	laptop.Restate()
	laptop.Send(phone, &format.Letter{Statement: laptop.Statement().Raw})
	erased := before - len(phone.Graph().Log())
	if erased <= 0 {
		t.Fatal("nothing is erased")
	}
	for i := range erased {
		phone.Put(fmt.Sprint("own/", i))
	}
	phone.ExpectUnder("own/", erased, true)
}

func TestADeviceThatIsOnlyBehindCallsItsRecordsUnchecked(t *testing.T) {
	t.Parallel()
	for _, erased := range []bool{false, true} {
		laptop, phone := replicatest.LargeFolder(t)
		if erased {
			laptop.Put("junk")
			laptop.Purge("junk")
			laptop.Background.WriteCheckpoint()
			laptop.Step()
			for range 3 {
				replicatest.Meet(laptop, phone)
			}
		}
		pages := laptop.MoveFolderFor(phone)
		laptop.World.Wall++
		laptop.Restate()
		for i, letter := range []*format.Letter{{Statement: laptop.Statement().Raw}, pages[0]} {
			laptop.Send(phone, letter)
			state, err := phone.Shown()
			phone.World.OK(err)
			if n := phone.Acks.Unchecked(); n == 0 || n != phone.Acks.LocalOnly() || !phone.Acks.UncheckedTest()(state.Paths(false)[0]) || erased != (phone.Attic.Lasts() > 0) {
				t.Errorf("after letter %d, with history erased %v, %d of %d edits are unchecked", i, phone.Attic.Lasts() > 0, n, phone.Acks.LocalOnly())
			}
		}
		phone.Put("own")
		phone.ExpectUnder("own", 1, true)
		if phone.Acks.LocalOnly() != phone.Acks.Unchecked()+1 || phone.Acks.UncheckedTest()("own") {
			t.Error("the phone's own edit is not plainly local-only")
		}
	}
}

func TestAPartOnTheShorterBranchOfAForkedAuthorRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone := replicatest.LargeFolder(t)
	restored := laptop.Reopened()
	pages := laptop.MoveFolderFor(phone)
	laptop.Send(phone, pages[0])
	for i := range 8 {
		restored.Put(fmt.Sprint("own/", i))
	}
	replicatest.Meet(restored, phone)
	phone.ExpectCut(false)
	restored.Put("own/last")
	replicatest.Meet(restored, phone)
	phone.ExpectCut(true)
}
