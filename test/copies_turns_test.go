package keystead_test

import (
	"bytes"
	"encoding/base32"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// besideACopy returns three devices that take turns at one small mailbox, and a copy of the first.
func besideACopy(t *testing.T) (w *world, all []*device, copied *device) {
	w = &world{TB: t}
	options := servercmd.Options{Role: wire.Mailbox}
	options.Mailbox.Quota = 1 << 20
	w.list = (&serverlist.List{Serial: 1, Mailboxes: []wire.Server{w.serveWith(options)}}).Marshal()
	all = w.fleet(3)
	for _, d := range all {
		w.reopen(d)
	}
	w.ok(w.takeTurns(all...))
	copied = w.blank()
	w.ok(os.CopyFS(copied.options.Dir, os.DirFS(w.snapshot(all[0]))))
	w.openLocked(copied)
	w.ok(copied.Unlock(passphrase))
	return w, all, copied
}

func TestSyncFailsWhileACopysEditsAreOnTheirWay(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, order := range [][]int{{3, 1, 2, 0}, {3, 1, 0}} {
		subtest(t, fmt.Sprint(order), func(t *testing.T) {
			w, all, copied := besideACopy(t)
			for i := range 150 { // several quotas
				w.set(copied, fmt.Sprint("large/", i), base32.StdEncoding.EncodeToString(noise(12500)))
			}
			w.set(copied, "last", "by the copy")
			all = append(all, copied)
			for round := range 3 {
				for _, i := range order {
					verdict := w.takeTurns(all[i])
					if _, err := all[i].Get("last"); err == nil {
						continue
					}
					if slices.ContainsFunc(w.status(all[i]).Devices, func(d keystead.Device) bool { return d.Name == "d0" && !d.Self && d.Current }) {
						t.Errorf("in round %d, device %d is in step with a key whose last edit it lacks", round, i)
					}
					if verdict == nil {
						t.Errorf("in round %d, Sync succeeded on device %d without the copy's last edit", round, i)
					}
				}
			}
			w.ok(copied.Renew("copy", passphrase, true))
			for _, d := range all {
				d.Connect()
			}
			w.converge(all...)
			for _, d := range all {
				w.ok(d.Sync(w.context(d)))
				w.expect(d, "last", "by the copy")
			}
		})
	}
}

func TestAFolderPassesOnWhatItsCopyLeftInTheirSlot(t *testing.T) {
	virtual(t, testAFolderPassesOnWhatItsCopyLeftInTheirSlot)
}

func testAFolderPassesOnWhatItsCopyLeftInTheirSlot(t *testing.T) {
	testrun.Long(t)
	w, all, copied := besideACopy(t)
	w.set(copied, "bank", "by the copy")
	w.ok(w.takeTurns(copied, all[0], all[1], all[2], all[1]))
	w.expect(all[1], "bank", "by the copy")
}

func TestARestoredFolderFetchesItsOwnLastDeposit(t *testing.T) {
	virtual(t, testARestoredFolderFetchesItsOwnLastDeposit)
}

func testARestoredFolderFetchesItsOwnLastDeposit(t *testing.T) {
	testrun.Long(t)
	w, all, _ := besideACopy(t)
	laptop, file := all[0], noise(300_000)
	before := w.snapshot(laptop)
	w.set(laptop, "bank", "left for the others")
	_, err := laptop.Attach("bank", "codes", bytes.NewReader(file))
	w.ok(err)
	w.is(w.takeTurns(laptop), keystead.ErrLocalOnly)
	w.restore(laptop, before)
	w.reopen(laptop)
	_ = w.takeTurns(laptop, all[1])
	for _, d := range all[:2] {
		w.expect(d, "bank", "left for the others")
		var got bytes.Buffer
		if w.ok(d.ReadAttachment("bank", "codes", &got)); !bytes.Equal(got.Bytes(), file) {
			t.Error("the attachment differs")
		}
	}
	w.ok(w.takeTurns(laptop)) // the third sync
}

func (w *world) finding(d *device, kind string) keystead.Finding {
	w.Helper()
	found := d.Findings()
	i := slices.IndexFunc(found, func(f keystead.Finding) bool { return f.Kind == kind && !f.Resolved })
	if i < 0 {
		return keystead.Finding{}
	}
	return found[i]
}

func TestARestoredFolderSaysThatItsDepositLackedEdits(t *testing.T) {
	virtual(t, testARestoredFolderSaysThatItsDepositLackedEdits)
}

func testARestoredFolderSaysThatItsDepositLackedEdits(t *testing.T) {
	testrun.Long(t)
	w, all, _ := besideACopy(t)
	laptop := all[0]
	before := w.snapshot(laptop)
	for i := range 150 { // several quotas
		w.set(laptop, fmt.Sprint("large/", i), base32.StdEncoding.EncodeToString(noise(12500)))
	}
	_ = w.takeTurns(laptop)
	w.restore(laptop, before)
	w.reopen(laptop)
	w.is(w.takeTurns(slices.Concat(all, all, all[:1])...), keystead.ErrBehind)
	if doubts, _ := laptop.Doubts(); len(doubts) != 1 || doubts[0].Reason != keystead.DoubtTwinAhead {
		t.Fatalf("its doubts are %+v", doubts)
	}
	w.ok(laptop.Acknowledge(w.finding(laptop, keystead.FindingRestored).ID))
	w.ok(w.takeTurns(laptop))
}

func TestOnlyWhatEveryKnownCopyHasIsSynced(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, end := range []string{"the copy is renewed", "the copy is gone"} {
		subtest(t, end, func(t *testing.T) {
			w, laptop, phone := offlinePair(t)
			copied := w.imageOf(phone)
			w.openLocked(copied)
			w.ok(copied.Unlock(passphrase))
			for range 4 {
				w.agreeByBundles(laptop, phone)
				w.agreeByBundles(laptop, copied)
			}
			if !strings.Contains(w.finding(laptop, "copied").Next, "renew") || !strings.Contains(w.finding(phone, keystead.FindingRestored).What, "Another copy") {
				t.Error("the copies are not reported")
			}
			edit := w.set(laptop, "bank", "new")
			if w.agreeByBundles(laptop, copied); laptop.Synced(edit) {
				t.Error("an edit is synced that only the copy has")
			}
			if w.agreeByBundles(laptop, phone); !laptop.Synced(edit) {
				t.Error("an edit that both have is not synced")
			}

			if end == "the copy is gone" {
				w.ok(phone.Acknowledge(w.finding(phone, keystead.FindingRestored).ID))
			} else {
				w.ok(copied.Renew("copy", passphrase, true))
				w.agreeByBundles(copied, laptop)
			}
			edit = w.set(laptop, "bank", "newer")
			if w.agreeByBundles(laptop, phone); !laptop.Synced(edit) || w.finding(laptop, "copied").ID != "" {
				t.Error("the next step has not ended it")
			}
		})
	}
}

func TestAPeerWaitsForLostEditsUntilTheyAreDisowned(t *testing.T) {
	virtual(t, testAPeerWaitsForLostEditsUntilTheyAreDisowned)
}

func testAPeerWaitsForLostEditsUntilTheyAreDisowned(t *testing.T) {
	for _, wholeDisk := range []bool{false, true} {
		w, laptop, phone := offlinePair(t)
		image := w.imageOf(laptop)
		w.fallBehind(laptop, phone)
		if w.restore(laptop, image.options.Dir); wholeDisk {
			w.writeOver(laptop.options.StateDir, image.options.StateDir)
		}
		w.reopen(laptop)
		w.agreeByBundles(phone, laptop)
		if doubts, _ := phone.Doubts(); wholeDisk { // It cannot tell that from a copy which has them.
			if len(doubts) != 1 || doubts[0].Reason != keystead.DoubtCopyAhead {
				t.Errorf("before the owner's word, the phone has the doubts %+v", doubts)
			}
			w.ok(laptop.Acknowledge(w.finding(laptop, keystead.FindingRestored).ID))
			w.sendBundle(laptop, phone)
		}
		if doubts, err := phone.Doubts(); err != nil || len(doubts) > 0 {
			t.Errorf("whole disk %v: both have one head, and the phone has the doubts %+v, %v", wholeDisk, doubts, err)
		}
	}
}

func TestAnEditThatOnlyACopyTookIsLocalOnlyOnceTheOriginalAnswers(t *testing.T) {
	virtual(t, testAnEditThatOnlyACopyTookIsLocalOnlyOnceTheOriginalAnswers)
}

func testAnEditThatOnlyACopyTookIsLocalOnlyOnceTheOriginalAnswers(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	copied := w.imageOf(phone)
	w.openLocked(copied)
	edit := w.set(laptop, "bank", "new")
	w.agreeByBundles(laptop, copied)
	_ = phone.ReadBundle(bytes.NewReader(w.bundleFrom(laptop))) // It leaves out what the copy has.
	if w.sendBundle(phone, laptop); laptop.Synced(edit) {
		t.Error("the edit is synced, though the phone has said that it lacks it")
	}
	for range 2 {
		_ = phone.ReadBundle(bytes.NewReader(w.bundleFrom(laptop)))
		w.sendBundle(phone, laptop)
	}
	if w.expect(phone, "bank", "new"); !laptop.Synced(edit) {
		t.Error("the phone has the edit, and it is not synced")
	}
}

func TestASalvagedFolderDoesNotTakeItsOwnDepositForATwins(t *testing.T) {
	virtual(t, testASalvagedFolderDoesNotTakeItsOwnDepositForATwins)
}

func testASalvagedFolderDoesNotTakeItsOwnDepositForATwins(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	w.ok(all[1].Close())
	d := w.strandedBy(all[0], func() {
		w.is(all[0].Sync(w.context(all[0])), keystead.ErrLocalOnly)
		w.openLocked(all[1])
		w.ok(w.takeTurns(all[1], all[0]))
		w.ok(all[1].Close())
		w.set(all[0], "bank", "stranded")
		w.is(all[0].Sync(w.context(all[0])), keystead.ErrLocalOnly)
	})
	w.ok(d.RemoveDevice("d1"))
	_ = d.Sync(w.context(d))
	doubts, err := d.Doubts()
	if w.ok(err); slices.ContainsFunc(doubts, func(d keystead.Doubt) bool { return d.Reason == keystead.DoubtTwinAhead }) {
		t.Errorf("its doubts are %v", doubts)
	}
}
