package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// replace moves a device to a new vault, and opens that.
func (w *world) replace(d *device) (paperKey string) {
	w.Helper()
	w.ok(d.ReplacePaperKey(w.context(d), passphrase, func(key string) error { paperKey = key; return nil }))
	w.reopen(d)
	return paperKey
}

// tryToFollow pairs a folder that holds another vault. After an error, it opens the folder again.
func (w *world) tryToFollow(sponsor, d *device, name string, insist bool) error {
	w.Helper()
	w.ok(d.Close())
	invitation, err := sponsor.Invite()
	w.ok(err)
	go func() { _, _ = invitation.Wait(w.Context(), func(keystead.Newcomer) bool { return true }) }()
	setup := w.setup(name)
	setup.Follow = insist
	v, err := keystead.Join(w.context(d), d.options, setup, invitation.Code, func(p keystead.JoinProgress) { d.joined = p })
	if err != nil {
		w.reopen(d)
		return err
	}
	d.Vault = v
	return nil
}

func (w *world) fails(what string, err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("%s: got %v, want %v", what, err, want)
	}
}

func trySave(d *device) error {
	_, err := d.Put(keystead.Change{Path: "probe", Set: map[string]string{"password": "x"}})
	return err
}

func (w *world) heldTexts(d *device) (texts []string) {
	held, err := d.Held()
	w.ok(err)
	for _, v := range held {
		texts = append(texts, fmt.Sprintf("%s %s %.8s by %s", v.Path, v.Field, v.Value, v.Device))
	}
	return texts
}

func TestANewPaperKeyTakesEverythingAlong(t *testing.T) {
	virtual(t, testANewPaperKeyTakesEverythingAlong)
}

func testANewPaperKeyTakesEverythingAlong(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	a, b, c := all[0], all[1], all[2]
	for _, path := range []string{"bank", "mail", "junk", "secret"} {
		w.set(a, path, "first")
	}
	for _, text := range []string{"earlier", strings.Repeat("present", 100_000)} {
		_, err := a.Attach("bank", "card", strings.NewReader(text))
		w.ok(err)
	}
	mail, err := a.Get("mail")
	w.ok(err)
	w.set(a, "mail", "one side")
	_, err = a.Put(keystead.Change{Path: "mail", Base: mail.Version, Set: map[string]string{"password": "other side"}})
	w.ok(err)
	_, err = a.Delete("junk")
	w.ok(err)
	w.converge(all...)
	c.Disconnect()
	w.set(c, "bank", "c's own")
	_, err = c.Attach("bank", "scan", strings.NewReader("only on c"))
	w.ok(err)
	before, err := a.ExportPartial(false)
	w.ok(err)

	key := w.replace(a)
	w.ok(a.CheckPaperKey(key))
	w.fails("the old key", a.CheckPaperKey(w.paper), keystead.ErrPassphrase)
	if after, err := a.ExportPartial(false); err != nil || !reflect.DeepEqual(after, before) || len(after.Losses) != 2 {
		t.Fatalf("the new vault differs (%v); its conflicts and earlier attachments: %q", err, after.Losses)
	}
	var backup bytes.Buffer
	w.ok(a.Backup(&backup))
	_, err = keystead.VerifyBackup(t.Context(), w.paper, bytes.NewReader(backup.Bytes()))
	w.fails("the old key on a new backup", err, keystead.ErrPassphrase)
	if found, err := keystead.VerifyBackup(t.Context(), key, &backup); err != nil || found.Records != 3 || len(found.Warnings) > 0 {
		t.Fatalf("the new backup: %+v, %v", found, err)
	}

	// One device has heard of the move, and follows with nothing but the code.
	w.fails("a save in the old vault", trySave(b), keystead.ErrMoved)
	if r, _ := b.Get("bank"); !r.MayBeOutdated() || r.Fields["password"] != "first" || w.status(a).OldStore == "" {
		t.Fatalf("a read in the old vault gives %+v, and the mover's old store is %q", r, w.status(a).OldStore)
	}
	a.Connect()
	w.ok(w.tryToFollow(a, b, "d1", false))
	_, err = b.Purge("secret")
	w.ok(err)
	w.converge(a, b)

	// The other has not.
	w.fails("following unheard", w.tryToFollow(a, c, "d2", false), keystead.ErrExists)
	w.ok(w.tryToFollow(b, c, "d2", true))
	w.converge(all...)
	if got, want := w.heldTexts(a), []string{"bank @file/scan 9 bytes, by d2", "bank password c's own by d2"}; !slices.Equal(got, want) || c.joined.Followed.Held != 2 {
		t.Fatalf("held: %q, and the follower says %+v", got, c.joined.Followed)
	}
	w.expect(a, "bank", "first")
	held, _ := a.Held()
	_, err = a.Accept(held[0].ID, held[1].ID)
	w.ok(err)
	history, _ := a.History("bank")
	_, err = a.Choose(history[slices.IndexFunc(history, func(v keystead.Value) bool { return strings.HasPrefix(v.Value, "7 bytes") })].ID)
	w.ok(err)
	w.converge(all...)
	w.quiet(all...)
	for _, d := range all {
		var files bytes.Buffer
		w.expect(d, "bank", "c's own")
		w.ok(errors.Join(d.ReadAttachment("bank", "scan", &files), d.ReadAttachment("bank", "card", &files)))
		if left, _ := filepath.Glob(filepath.Join(d.options.Dir, "move*")); files.String() != "only on cearlier" || left != nil {
			t.Errorf("attachments %.40q, and left in the folder: %q", files.String(), left)
		}
	}
}

func TestAThiefsWordOfAMoveOnlyStopsSavesUntilItIsTakenBack(t *testing.T) {
	virtual(t, testAThiefsWordOfAMoveOnlyStopsSavesUntilItIsTakenBack)
}

func testAThiefsWordOfAMoveOnlyStopsSavesUntilItIsTakenBack(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	a, b, thief := all[0], all[1], all[2]
	w.set(a, "bank", "first")
	w.converge(all...)
	w.replace(thief)
	w.eventually("both hear", func() bool { x, _ := a.Moved(); y, _ := b.Moved(); return x != nil && y != nil && x.Device == "d2" })
	w.expect(a, "bank", "first")
	w.ok(a.RemoveDevice("d2"))
	w.converge(a, b)
	w.fails("following a removed device's word", w.tryToFollow(thief, b, "d1", false), keystead.ErrExists)
	b.Connect()
	_, err := a.Stay()
	w.ok(err)
	w.converge(a, b)
	w.ok(trySave(b))
	w.ok(a.CheckPaperKey(w.paper))
}

func TestADeviceThatAThiefHasRemovedCanMove(t *testing.T) {
	virtual(t, testADeviceThatAThiefHasRemovedCanMove)
}

func testADeviceThatAThiefHasRemovedCanMove(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	a, thief := all[0], all[1]
	w.set(a, "bank", "first")
	w.converge(all...)
	w.ok(thief.RemoveDevice("d0"))
	w.eventually("it hears", func() bool { return w.status(a).Standing == keystead.Removed })
	if plan, err := a.PlanMove(); err != nil || len(plan.Warnings) != 1 {
		t.Fatalf("the plan: %+v, %v", plan, err)
	}
	w.replace(a)
	w.expect(a, "bank", "first")
	w.ok(trySave(a))
	w.quiet(a)

	// With no peer its old store stays, but the old passphrase must not open it.
	w.ok(a.ChangePassphrase(passphrase, []byte("another")))
	w.readLeft(w.leftBy(a), func(left *keystead.Reader) { w.is(left.Unlock(passphrase), keystead.ErrPassphrase) })
}

func TestAFolderGivesNothingToAVaultThatWasNotMadeFromIt(t *testing.T) {
	virtual(t, testAFolderGivesNothingToAVaultThatWasNotMadeFromIt)
}

func testAFolderGivesNothingToAVaultThatWasNotMadeFromIt(t *testing.T) {
	w := newWorld(t, 1, 0)
	home, work := w.create("home"), w.create("work")
	w.set(home, "bank", "private")
	work.Connect()
	w.fails("following", w.tryToFollow(work, home, "home", true), keystead.ErrExists)
	w.expect(home, "bank", "private")
	if held := w.heldTexts(work); held != nil {
		t.Errorf("the other vault got %q", held)
	}
}

func TestAMoveWhoseKeyIsNotShownChangesNothing(t *testing.T) {
	virtual(t, testAMoveWhoseKeyIsNotShownChangesNothing)
}

func testAMoveWhoseKeyIsNotShownChangesNothing(t *testing.T) {
	w := newWorld(t, 0, 0)
	a := w.create("a")
	head := w.status(a).Head
	w.fails("the move", a.ReplacePaperKey(w.context(a), passphrase, func(string) error { return os.ErrClosed }), os.ErrClosed)
	if left, _ := filepath.Glob(filepath.Join(a.options.Dir, "move*")); w.status(a).Head != head || left != nil {
		t.Errorf("the head has changed, or this is left: %q", left)
	}
}

func TestAnEditThatArrivesDuringAMoveIsHeld(t *testing.T) {
	virtual(t, testAnEditThatArrivesDuringAMoveIsHeld)
}

func testAnEditThatArrivesDuringAMoveIsHeld(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	a, b := all[0], all[1]
	w.set(a, "bank", "first")
	w.converge(all...)
	w.ok(a.ReplacePaperKey(w.context(a), passphrase, func(string) error { return b.WaitSynced(w.context(b), w.set(b, "bank", "late")) }))
	w.reopen(a)
	if held := w.heldTexts(a); !slices.Equal(held, []string{"bank password late by d1 (via d0)"}) {
		t.Errorf("held: %q", held)
	}
}

func TestFoldersOfEarlierReleasesMoveWhole(t *testing.T) {
	testrun.Long(t)
	moves := func(w *world, d *device) {
		before := w.shown(d)
		ctx, cancel := context.WithCancel(w.context(d)) // No peer would answer the last sync.
		defer cancel()
		w.ok(d.ReplacePaperKeyAnyway(ctx, passphrase, func(string) error { cancel(); return nil }))
		w.reopen(d)
		if now := w.shown(d); !slices.Equal(now.Values, before.Values) || !slices.Equal(now.Past, before.Past) || !slices.Equal(now.Held, before.Held) {
			w.Errorf("%s showed\n%+v, and now\n%+v", d.options.Dir, before, now)
		}
	}
	forEachStory(t, func(f *storedStory) {
		for _, name := range f.devices {
			moves(f.world, f.open(name))
		}
	})
	first := unpackRelease(t, time.Hour)
	for _, name := range append([]string{"lost"}, releasePaired...) {
		d := first.open(name)
		first.ok(d.Unlock(passphrase))
		moves(first.world, d)
	}
}

func TestFollowingAgainBringsAnAttachmentThatTheFirstTryOnlyNamed(t *testing.T) {
	virtual(t, testFollowingAgainBringsAnAttachmentThatTheFirstTryOnlyNamed)
}

func testFollowingAgainBringsAnAttachmentThatTheFirstTryOnlyNamed(t *testing.T) {
	testrun.Long(t)
	for _, acceptedBetween := range []bool{false, true} {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		a, b := all[0], all[1]
		w.set(a, "bank", "first")
		w.converge(all...)
		b.Disconnect()
		scan := strings.Repeat("only on b", 100_000)
		_, err := b.Attach("bank", "scan", strings.NewReader(scan))
		w.ok(err)
		var roomy atomic.Bool // Until then a takes edits, and no attachment.
		a.hooks.DiskSpace = func() (free, total int64) {
			if roomy.Load() {
				return 1 << 40, 1 << 40
			}
			return 0, 1 << 40
		}
		w.replace(a)
		a.Connect()

		// A copy that follows and is thrown away leaves what a kill before the rename does.
		first := w.copyFolder(b)
		w.openLocked(first)
		w.ok(w.tryToFollow(a, first, "ghost", true))
		w.eventually("its edit arrives", func() bool { return w.heldTexts(a) != nil })
		w.ok(first.Close())
		w.ok(a.RemoveDevice("ghost"))
		if roomy.Store(true); acceptedBetween {
			w.acceptAll(a)
		}

		w.ok(w.tryToFollow(a, b, "d1", true))
		if acceptedBetween { // It has come as held once more, and its contents must stay without that.
			held, _ := b.Held()
			_, err = b.Discard(held[0].ID)
			w.ok(err)
		} else {
			w.acceptAll(b)
		}
		if w.attached(b, "bank", "scan") != scan {
			t.Fatal("the follower's attachment differs")
		}
		w.eventually("the other device has it", func() bool { return a.ReadAttachment("bank", "scan", io.Discard) == nil })
		if s := w.status(b); s.Held+s.Conflicts > 0 {
			t.Errorf("%d values are held, and %d in conflict", s.Held, s.Conflicts)
		}
	}
}

func TestTheOldStoreCanOnlyBeRead(t *testing.T) { virtual(t, testTheOldStoreCanOnlyBeRead) }

func testTheOldStoreCanOnlyBeRead(t *testing.T) {
	w := newWorld(t, 1, 0)
	a := w.create("a")
	w.set(a, "bank", "first")
	w.replace(a)
	a.options.Dir = w.status(a).OldStore
	w.reopen(a)
	w.expect(a, "bank", "first")
	_, err := a.Stay()
	w.fails("a save", err, keystead.ErrReadOnly)
	w.fails("a sync", a.Sync(w.context(a)), keystead.ErrReadOnly)
}

func TestTheOldStoreStaysWithAnEditThatWasNotMoved(t *testing.T) {
	virtual(t, testTheOldStoreStaysWithAnEditThatWasNotMoved)
}

func testTheOldStoreStaysWithAnEditThatWasNotMoved(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, nas := all[0], all[1]
	laptop.Disconnect()
	w.ok(all[2].Close())
	a := w.pair(nas, w.blank(), "a")
	w.converge(nas, a)
	w.ok(laptop.RemoveDevice("d2")) // The new key is not for a, of which the laptop has not heard.
	w.set(laptop, "bank", "new")
	laptop.Lock()
	nas.Lock()
	laptop.Connect()
	w.eventually("the edit has arrived", func() bool { return w.status(a).Unreadable > 0 })
	w.ok(errors.Join(laptop.Close(), nas.Close()))

	w.ok(a.ReplacePaperKeyAnyway(w.context(a), passphrase, func(string) error { return nil }))
	w.reopen(a)
	a.Connect()
	b := w.pair(a, w.blank(), "b")
	w.converge(a, b)
	if w.reopen(a); w.status(a).OldStore == "" {
		t.Fatal("the last copy of an edit is deleted")
	}
	a.Connect()
	w.converge(a, b)
	w.replace(a)
	if _, err := os.Stat(filepath.Join(w.leftBy(a).Dir, "moved-from", "vault.db")); err != nil {
		t.Fatalf("a second move deletes the last copy of an edit: %v", err)
	}
	if w.ok(a.ForgetPurged()); w.status(a).OldStore != "" {
		t.Fatal("a final purge leaves the old store")
	}
}

func TestAMoveWaitsForARemovedDevicesSlots(t *testing.T) {
	virtual(t, testAMoveWaitsForARemovedDevicesSlots)
}

func testAMoveWaitsForARemovedDevicesSlots(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, phone := w.takingTurns()
	w.refuse(laptop, w.listedMailboxes()...)
	w.leaveNews(phone)
	w.ok(laptop.RemoveDevice("d1"))

	plan, err := laptop.PlanMove()
	if w.ok(err); len(plan.Warnings) != 1 {
		t.Errorf("the plan warns of %q", plan.Warnings)
	}
	w.fails("a move before the slots are read", laptop.ReplacePaperKey(w.context(laptop), passphrase, func(string) error { return nil }), keystead.ErrUnreached)

	w.refuse(laptop)
	_ = laptop.Sync(w.context(laptop)) // It has no peer left, so the held copy is local-only.
	w.replace(laptop)
	if held := w.heldTexts(laptop); !slices.ContainsFunc(held, func(text string) bool { return strings.HasPrefix(text, "bank password new ") }) {
		t.Errorf("the new vault holds %q", held)
	}
}

func TestAFollowerReadsARemovedDevicesSlots(t *testing.T) {
	subtest(t, "after a sync", func(t *testing.T) {
		if err := followAfterARemoval(t, true); err != nil {
			t.Error(err)
		}
	})
	subtest(t, "at once", func(t *testing.T) {
		if err := followAfterARemoval(t, false); err != nil {
			t.Error(err)
		}
	})
}

// followAfterARemoval returns an error if the edit that a lost phone had left does not come along with its remover.
func followAfterARemoval(t *testing.T, syncFirst bool) error {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	laptop, phone, mover := all[0], all[1], all[2]
	w.refuse(laptop, w.listedMailboxes()...)
	w.refuse(mover, w.listedMailboxes()...)
	w.leaveNews(phone)
	w.ok(laptop.RemoveDevice("d1"))
	w.ok(mover.ReplacePaperKeyAnyway(w.context(mover), passphrase, func(string) error { return nil }))

	w.refuse(laptop)
	w.refuse(mover)
	if syncFirst {
		_ = laptop.Sync(w.context(laptop)) // Its last peer has moved, so the held copy is local-only.
	}
	w.ok(w.tryToFollow(mover, laptop, "follower", true))
	_ = laptop.Sync(w.context(laptop)) // Only what it holds afterwards matters.
	if held := w.heldTexts(laptop); !slices.ContainsFunc(held, func(text string) bool { return strings.HasPrefix(text, "bank password new ") }) {
		return fmt.Errorf("the new vault holds %q", held)
	}
	return nil
}

func TestAMoveDoesNotForgetAMissingAttachment(t *testing.T) {
	virtual(t, testAMoveDoesNotForgetAMissingAttachment)
}

func testAMoveDoesNotForgetAMissingAttachment(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	laptop.Connect()
	smallDisk(phone, reserve)
	w.pair(laptop, phone, "phone")
	w.attach(laptop, "bank", 1<<20)
	w.eventually("the phone runs out of room", func() bool { return w.status(phone).NoRoom })
	w.ok(laptop.Close())
	show := func(string) error { return nil }
	w.fails("a move that waits", phone.ReplacePaperKey(w.context(phone), passphrase, show), keystead.ErrDoubt)
	w.ok(phone.ReplacePaperKeyAnyway(w.context(phone), passphrase, show))
	w.reopen(phone)
	w.fails("a backup of the new vault", phone.Backup(new(bytes.Buffer)), keystead.ErrPartial)
}

func TestADeviceThatHasHeardOfAMoveMakesNoSecondOne(t *testing.T) {
	virtual(t, testADeviceThatHasHeardOfAMoveMakesNoSecondOne)
}

func testADeviceThatHasHeardOfAMoveMakesNoSecondOne(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.replace(all[0])
	second, show := all[1], func(string) error { return nil }
	w.eventually("word of the move", func() bool { move, _ := second.Moved(); return move != nil })
	w.fails("a second move", second.ReplacePaperKey(w.context(second), passphrase, show), keystead.ErrMoved)
	w.fails("one that does not wait", second.ReplacePaperKeyAnyway(w.context(second), passphrase, show), keystead.ErrMoved)
	_, err := second.Stay()
	w.ok(errors.Join(err, second.ReplacePaperKeyAnyway(w.context(second), passphrase, show)))
}
