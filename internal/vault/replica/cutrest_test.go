package replica_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func largeFolderOnThree(t *testing.T) (laptop, phone, desk *device) {
	laptop, phone = largeFolder(t)
	desk, _ = phone.welcome("desk")
	meet(laptop, phone, desk)
	meet(laptop, phone, desk)
	return laptop, phone, desk
}

// purgeAndWaitWith writes a checkpoint for a purge, and lets ten days pass in touch with one peer.
func (d *device) purgeAndWaitWith(peer *device) {
	d.vault.Helper()
	d.put("junk")
	d.purge("junk")
	d.Aside.WriteCheckpoint()
	d.waitWith(peer)
}

// waitWith has them erase on an earlier release's timeout, so that the others are left behind a gap.
func (d *device) waitWith(peer *device) {
	d.vault.Helper()
	d.vault.timeout = true
	d.commit()
	for range 10 {
		d.vault.wall += 24 * 3600_000
		meet(d, peer)
		for _, each := range []*device{d, peer} {
			each.Upkeep(false)
			each.commit()
		}
	}
	if d.Attic.Lasts() == 0 {
		d.vault.Fatal("the purge is not erased")
	}
}

func TestAPartWhoseRestIsHeldHasTheAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	pages := laptop.moveFolderFor(phone)
	laptop.send(phone, pages[0])
	phone.vault.ok(phone.Remove(laptop.ID()))
	phone.commit()
	phone.vault.wall += 1000 // What came before the removal would be kept.
	for _, page := range pages {
		laptop.send(desk, page)
	}
	desk.expectCut(false)
	phone.Letters.Paginate(phone.Offers.ActsFor(phone.peer(desk)), nil, -1, func(page *format.Letter, _ bool) { phone.send(desk, page) })
	meet(phone, desk)
	phone.expectCut(true)
	desk.expectCut(true)
}

func TestTheAlarmEndsWhenTheRestOfAnErasedPartComes(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	first := laptop.moveFolderFor(phone)[0]
	laptop.send(phone, first)
	laptop.send(desk, first)
	phone.put("junk")
	phone.purge("junk")
	phone.vault.ok(phone.WriteCheckpointOverParts())
	phone.waitWith(laptop)
	for range 10 {
		desk.tell(phone)
		phone.tellWithoutRest(desk)
		desk.vault.wall += 24 * 3600_000
		phone.tellWithoutRest(desk)
		desk.Upkeep(false)
		desk.commit()
	}
	if desk.expectCut(true); desk.Attic.Lasts() == 0 {
		t.Fatal("the part is not erased")
	}
	for range 4 {
		meet(desk, phone, laptop)
	}
	desk.expectUnder("new/", folderSize, false)
	desk.expectCut(false)
}

func TestAnotherBranchOfARemovedAuthorIsNotTheRestOfItsEdit(t *testing.T) {
	t.Parallel()
	for _, renews := range []bool{false, true} {
		laptop, phone, desk := largeFolderOnThree(t)
		restored := laptop.reopened()
		laptop.send(phone, laptop.moveFolderFor(phone)[0])
		for i := range 8 {
			restored.put(fmt.Sprint("own/", i))
		}
		if renews { // An earlier release, whose renewal left it to the phone to keep the part.
			v := phone.vault
			restored.keys = crypt.NewDevice(rand.Reader, "renewed")
			v.ok(restored.Renew(restored.keys, crypt.Wrapped{}, true))
			v.ok(restored.RemoveAsEarlier(laptop.ID()))
			restored.commit()
			restored.tell(phone)
			v.ok(phone.KeepAsEarlier(laptop.ID()))
		}
		meet(restored, phone, desk)
		if !renews {
			phone.vault.ok(phone.Remove(laptop.ID()))
			phone.commit()
		}
		meet(restored, phone, desk)
		phone.expectUnder("own/", 8, false)
		phone.expectCut(true)
		phone.purgeAndWaitWith(desk)
	}
}

func TestACheckpointBringsNoPartOfAnEdit(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	laptop.send(phone, laptop.moveFolderFor(phone)[0])
	phone.purgeAndWaitWith(laptop)
	for range 10 {
		desk.tell(phone)
		phone.tellWithoutRest(desk)
		state, err := desk.Shown()
		desk.vault.ok(err)
		moved := strings.Count(strings.Join(state.Paths(false), " "), "new/")
		if moved > 0 && moved < folderSize {
			t.Fatalf("%d of %d records have moved", moved, folderSize)
		}
	}
	if len(desk.Statement().Bases) == 0 {
		t.Fatal("the desk has not taken the checkpoint")
	}
	for range 4 {
		meet(desk, phone, laptop)
	}
	desk.expectUnder("new/", folderSize, false)
	desk.expectQuiet()
}

func TestARemovedDevicesPartThatComesInACheckpointHasTheAlarm(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	nas, _ := phone.welcome("nas")
	meet(laptop, phone, desk, nas)
	laptop.send(phone, laptop.moveFolderFor(phone)[0])
	phone.vault.ok(phone.Remove(laptop.ID()))
	phone.commit()
	phone.purgeAndWaitWith(nas)
	phone.purgeAndWaitWith(nas) // This checkpoint's author has the part only as a link.
	for range 4 {
		meet(desk, phone)
	}
	desk.expectCut(true)
}

func TestAPurgeInsideAPartCallsForNoCheckpointUntilTheRestComes(t *testing.T) {
	t.Parallel()
	laptop, phone := largeFolder(t)
	purge, err := laptop.Shown()
	laptop.vault.ok(err)
	draft, err := edit.Purge(purge, laptop.vault.wall, rand.Reader, purge.Paths(false)[0])
	laptop.vault.ok(err)
	laptop.edit(func(s *records.State) (records.Draft, error) {
		move, err := edit.MoveFolder(s, laptop.vault.wall, rand.Reader, "old", "new")
		return records.Draft{Bodies: append(draft.Bodies, move.Bodies...)}, err
	})
	first := true
	laptop.Letters.Paginate(nil, laptop.Offers.RevisionsFor(laptop.peer(phone)), -1, func(page *format.Letter, _ bool) {
		if first {
			laptop.send(phone, page)
		}
		first = false
	})
	phone.expectUnder("old/", folderSize, true)
	before := phone.Graph().Top(phone.ID())
	for range 3 {
		phone.vault.wall += 3600_000
		phone.expectUnder("old/", folderSize, true)
		phone.Aside.WriteCheckpoint()
		phone.commit()
	}
	if written := phone.Graph().Top(phone.ID()) - before; written > 0 {
		t.Errorf("the phone has written %d revisions", written)
	}
}

// tellWithoutRest gives a peer acts, checkpoints and their chunks, and then the connection breaks.
func (d *device) tellWithoutRest(to *device) {
	d.Restate()
	d.send(to, &format.Letter{Statement: d.Statement().Raw})
	d.Letters.Paginate(d.Offers.ActsFor(d.peer(to)), nil, -1, func(page *format.Letter, _ bool) { d.send(to, page) })
	chunks, _ := d.Offers.CheckpointChunksFor(d.peer(to))
	for _, h := range append(chunks, to.Offers.WantedChunks()...) {
		if letter := new(format.Letter); d.Stock.HoldsChunk(h) {
			d.EncloseChunk(letter, h)
			d.send(to, letter)
		}
	}
}

func TestTheAlarmReturnsWhenTheKeepOfTheRestStopsApplying(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	v := phone.vault
	nas, _ := phone.welcome("nas")
	meet(laptop, phone, desk, nas)
	pages := laptop.moveFolderFor(phone)
	laptop.send(phone, pages[0])
	for _, page := range pages {
		laptop.send(desk, page)
	}
	v.wall += 1000
	v.ok(phone.RemoveAsEarlier(laptop.ID()))
	phone.commit()
	phone.expectCut(true)
	v.ok(nas.Remove(desk.ID()))
	nas.commit()
	desk.hearsRemovals(phone)
	v.ok(desk.KeepAsEarlier(laptop.ID()))
	desk.commit()
	meet(phone, desk)
	phone.expectCut(false)
	meet(nas, phone)
	phone.expectCut(true)
}
