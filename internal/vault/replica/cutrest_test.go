package replica_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func largeFolderOnThree(t *testing.T) (laptop, phone, desk *replicatest.Device) {
	laptop, phone = replicatest.LargeFolder(t)
	desk, _ = phone.Invite("desk")
	replicatest.Meet(laptop, phone, desk)
	replicatest.Meet(laptop, phone, desk)
	return laptop, phone, desk
}

// purgeAndWaitWith writes a checkpoint for a purge, and lets ten days pass in touch with one peer.
func purgeAndWaitWith(d *replicatest.Device, peer *replicatest.Device) {
	d.World.Helper()
	d.Put("junk")
	d.Purge("junk")
	d.Background.WriteCheckpoint()
	waitWith(d, peer)
}

// waitWith has them erase on an earlier release's timeout, so that the others are left behind a gap.
func waitWith(d *replicatest.Device, peer *replicatest.Device) {
	d.World.Helper()
	d.World.Timeout = true
	d.Step()
	for range 10 {
		d.World.Wall += 24 * 3600_000
		replicatest.Meet(d, peer)
		for _, each := range []*replicatest.Device{d, peer} {
			each.Upkeep(false)
			each.Step()
		}
	}
	if d.Attic.Lasts() == 0 {
		d.World.Fatal("the purge is not erased")
	}
}

func TestAPartWhoseRestIsHeldHasTheAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	pages := laptop.MoveFolderFor(phone)
	laptop.Send(phone, pages[0])
	phone.World.OK(phone.Remove(laptop.ID()))
	phone.Step()
	phone.World.Wall += 1000 // What came before the removal would be kept.
	for _, page := range pages {
		laptop.Send(desk, page)
	}
	desk.ExpectCut(false)
	phone.Letters.Paginate(phone.Offers.ActsFor(phone.Peer(desk)), nil, -1, func(page *format.Letter, _ bool) { phone.Send(desk, page) })
	replicatest.Meet(phone, desk)
	phone.ExpectCut(true)
	desk.ExpectCut(true)
}

func TestTheAlarmEndsWhenTheRestOfAnErasedPartComes(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	first := laptop.MoveFolderFor(phone)[0]
	laptop.Send(phone, first)
	laptop.Send(desk, first)
	phone.Put("junk")
	phone.Purge("junk")
	phone.World.OK(phone.WriteCheckpointOverParts())
	waitWith(phone, laptop)
	for range 10 {
		desk.Tell(phone)
		tellWithoutRest(phone, desk)
		desk.World.Wall += 24 * 3600_000
		tellWithoutRest(phone, desk)
		desk.Upkeep(false)
		desk.Step()
	}
	if desk.ExpectCut(true); desk.Attic.Lasts() == 0 {
		t.Fatal("the part is not erased")
	}
	for range 4 {
		replicatest.Meet(desk, phone, laptop)
	}
	desk.ExpectUnder("new/", replicatest.FolderSize, false)
	desk.ExpectCut(false)
}

func TestAnotherBranchOfARemovedAuthorIsNotTheRestOfItsEdit(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, renews := range []bool{false, true} {
		laptop, phone, desk := largeFolderOnThree(t)
		restored := laptop.Reopened()
		laptop.Send(phone, laptop.MoveFolderFor(phone)[0])
		for i := range 8 {
			restored.Put(fmt.Sprint("own/", i))
		}
		if renews { // An earlier release, whose renewal left it to the phone to keep the part.
			v := phone.World
			restored.Keys = crypt.NewDevice(rand.Reader, "renewed")
			v.OK(restored.Renew(restored.Keys, crypt.Wrapped{}, true))
			v.OK(restored.RemoveAsEarlier(laptop.ID()))
			restored.Step()
			restored.Tell(phone)
			v.OK(phone.KeepAsEarlier(laptop.ID()))
		}
		replicatest.Meet(restored, phone, desk)
		if !renews {
			phone.World.OK(phone.Remove(laptop.ID()))
			phone.Step()
		}
		replicatest.Meet(restored, phone, desk)
		phone.ExpectUnder("own/", 8, false)
		phone.ExpectCut(true)
		purgeAndWaitWith(phone, desk)
	}
}

func TestACheckpointBringsNoPartOfAnEdit(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	laptop.Send(phone, laptop.MoveFolderFor(phone)[0])
	purgeAndWaitWith(phone, laptop)
	for range 10 {
		desk.Tell(phone)
		tellWithoutRest(phone, desk)
		state, err := desk.Shown()
		desk.World.OK(err)
		moved := strings.Count(strings.Join(state.Paths(false), " "), "new/")
		if moved > 0 && moved < replicatest.FolderSize {
			t.Fatalf("%d of %d records have moved", moved, replicatest.FolderSize)
		}
	}
	if len(desk.Statement().Bases) == 0 {
		t.Fatal("the desk has not taken the checkpoint")
	}
	for range 4 {
		replicatest.Meet(desk, phone, laptop)
	}
	desk.ExpectUnder("new/", replicatest.FolderSize, false)
	desk.ExpectQuiet()
}

func TestARemovedDevicesPartThatComesInACheckpointHasTheAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	nas, _ := phone.Invite("nas")
	replicatest.Meet(laptop, phone, desk, nas)
	laptop.Send(phone, laptop.MoveFolderFor(phone)[0])
	phone.World.OK(phone.Remove(laptop.ID()))
	phone.Step()
	purgeAndWaitWith(phone, nas)
	purgeAndWaitWith(phone, nas) // This checkpoint's author has the part only as a link.
	for range 4 {
		replicatest.Meet(desk, phone)
	}
	desk.ExpectCut(true)
}

func TestAPurgeInsideAPartCallsForNoCheckpointUntilTheRestComes(t *testing.T) {
	t.Parallel()
	laptop, phone := replicatest.LargeFolder(t)
	purge, err := laptop.Shown()
	laptop.World.OK(err)
	draft, err := edit.Purge(purge, laptop.World.Wall, rand.Reader, purge.Paths(false)[0])
	laptop.World.OK(err)
	laptop.Edit(func(s *records.State) (records.Draft, error) {
		move, err := edit.MoveFolder(s, laptop.World.Wall, rand.Reader, "old", "new")
		return records.Draft{Bodies: append(draft.Bodies, move.Bodies...)}, err
	})
	first := true
	laptop.Letters.Paginate(nil, laptop.Offers.RevisionsFor(laptop.Peer(phone)), -1, func(page *format.Letter, _ bool) {
		if first {
			laptop.Send(phone, page)
		}
		first = false
	})
	phone.ExpectUnder("old/", replicatest.FolderSize, true)
	before := phone.Graph().Top(phone.ID())
	for range 3 {
		phone.World.Wall += 3600_000
		phone.ExpectUnder("old/", replicatest.FolderSize, true)
		phone.Background.WriteCheckpoint()
		phone.Step()
	}
	if written := phone.Graph().Top(phone.ID()) - before; written > 0 {
		t.Errorf("the phone has written %d revisions", written)
	}
}

// tellWithoutRest gives a peer acts, checkpoints and their chunks, and then the connection breaks.
func tellWithoutRest(d *replicatest.Device, to *replicatest.Device) {
	d.Restate()
	d.Send(to, &format.Letter{Statement: d.Statement().Raw})
	d.Letters.Paginate(d.Offers.ActsFor(d.Peer(to)), nil, -1, func(page *format.Letter, _ bool) { d.Send(to, page) })
	chunks, _ := d.Offers.CheckpointChunksFor(d.Peer(to))
	for _, h := range append(chunks, to.Offers.WantedChunks()...) {
		if letter := new(format.Letter); d.Wanted.HoldsChunk(h) {
			d.Readback.EncloseChunk(letter, h)
			d.Send(to, letter)
		}
	}
}

func TestTheAlarmReturnsWhenTheKeepOfTheRestStopsApplying(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	v := phone.World
	nas, _ := phone.Invite("nas")
	replicatest.Meet(laptop, phone, desk, nas)
	pages := laptop.MoveFolderFor(phone)
	laptop.Send(phone, pages[0])
	for _, page := range pages {
		laptop.Send(desk, page)
	}
	v.Wall += 1000
	v.OK(phone.RemoveAsEarlier(laptop.ID()))
	phone.Step()
	phone.ExpectCut(true)
	v.OK(nas.Remove(desk.ID()))
	nas.Step()
	desk.HearsRemovals(phone)
	phone.Peer(desk).Asks = false // An earlier release keeps without asking.
	v.OK(desk.KeepAsEarlier(laptop.ID()))
	desk.Step()
	replicatest.Meet(phone, desk)
	phone.ExpectCut(false)
	replicatest.Meet(nas, phone)
	phone.ExpectCut(true)
}

func TestAPartInACheckpointIsInDoubtUntilTheRestComesInAnother(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	laptop.Send(phone, laptop.MoveFolderFor(phone)[0])
	phone.World.OK(phone.WriteCheckpointNamingParts())
	waitWith(phone, laptop)
	for range 4 {
		desk.Tell(phone)
		tellWithoutRest(phone, desk)
	}
	if desk.ExpectCut(true); desk.Reporter.Unread().Absent == 0 {
		t.Error("half a folder shows, and nothing is said to be absent")
	}
	purgeAndWaitWith(phone, laptop)
	purgeAndWaitWith(phone, laptop) // This checkpoint's author has the rest only as links.
	for range 4 {
		replicatest.Meet(desk, phone)
	}
	desk.ExpectUnder("new/", replicatest.FolderSize, false)
	desk.ExpectCut(false)
}
