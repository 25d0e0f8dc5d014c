package keystead_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/lists"
)

func (w *world) wantDoubts(of string, got keystead.Doubts, want ...keystead.DoubtReason) {
	w.Helper()
	if !slices.Equal(lists.Map(got, func(d keystead.Doubt) keystead.DoubtReason { return d.Reason }), want) {
		w.Errorf("%s has the doubts %+v, want %v", of, got, want)
	}
}

// doubtsEverywhere checks that every way to read "bank" or copy the vault gives one account.
func (w *world) doubtsEverywhere(d *device, want ...keystead.DoubtReason) {
	w.Helper()
	inError := func(err error) keystead.Doubts {
		if doubt, ok := errors.AsType[*keystead.DoubtError](err); ok {
			return doubt.Doubts
		}
		return nil
	}
	status := w.status(d)
	w.wantDoubts("the status", status.Doubts, want...)
	r, err := d.Get("bank")
	w.ok(err)
	w.wantDoubts("the record", r.Doubts, want...)
	_, err = d.Get("no such record")
	w.fails("a missing record", err, keystead.ErrNotFound)
	w.wantDoubts("its error", inError(err), want...)
	if errors.Is(err, keystead.ErrDoubt) != (len(status.Doubts.About()) > 0) || r.MayBeOutdated() != (len(want) > 0) {
		w.Errorf("with %v, the error is %q and the record %+v", want, keystead.ErrorCode(err), r)
	}
	exported, err := d.ExportPartial(false)
	w.ok(err)
	w.wantDoubts("the export", exported.Doubts, want...)

	var backup bytes.Buffer
	if err := d.Backup(&backup); len(want) == 0 {
		w.ok(err)
	} else {
		w.fails("the backup", err, keystead.ErrPartial)
		w.wantDoubts("its error", inError(err), want...)
	}
	found, err := keystead.VerifyBackup(w.Context(), w.paper, bytes.NewReader(backup.Bytes()))
	w.ok(err)
	if w.wantDoubts("the verified backup", found.Origin.Doubts, want...); len(found.Warnings) != len(want) || len(exported.Warnings) != len(want) {
		w.Errorf("with %v, the backup warns %q and the export %q", want, found.Warnings, exported.Warnings)
	}
	spare, stop := w.blank(), errors.New("seen")
	_, err = keystead.Recover(w.context(spare), spare.options, keystead.Recovery{
		PaperKey: w.paper, Name: "spare", Passphrase: passphrase,
		CheckBackup: func(o keystead.BackupOrigin) error { w.wantDoubts("a recovery", o.Doubts, want...); return stop },
	}, &backup)
	w.fails("the recovery", err, stop)

	w.reopen(d)
	reader, err := keystead.OpenReader(w.context(d), d.options)
	w.ok(err)
	defer reader.Close()
	locked, err := reader.Doubts()
	w.ok(err)
	w.wantDoubts("a locked reader", locked, want...)
	w.ok(reader.Unlock(passphrase))
	r, err = reader.Get("bank")
	w.ok(err)
	w.wantDoubts("a reader's record", r.Doubts, want...)
}

func (w *world) twoWithABank() (a, b *device) {
	all := w.fleet(2)
	w.set(all[0], "bank", "old")
	w.converge(all...)
	return all[0], all[1]
}

func (w *world) bundleFrom(d *device) []byte {
	var bundle bytes.Buffer
	w.ok(d.WriteBundle(&bundle, false))
	return bundle.Bytes()
}

// fallBehind has b hear of edits of a's that it does not get, and returns a bundle that has them.
func (w *world) fallBehind(a, b *device) []byte {
	a.Disconnect()
	b.Disconnect()
	for i := range 12 {
		w.set(a, fmt.Sprint("key", i), strings.Join(lists.Map(make([]int, 6000), func(int) string { return rand.Text() }), ""))
	}
	w.set(a, "bank", "new")
	bundle := w.bundleFrom(a)
	if b.ReadBundle(bytes.NewReader(bundle[:len(bundle)*3/4])) == nil {
		w.Fatal("a cut bundle was taken for a whole one")
	}
	w.expect(b, "bank", "old")
	return bundle
}

func TestADeviceThatIsBehindSaysSoEverywhere(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"the edits come", "their author is removed"} {
		subtest(t, end, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			a, b := w.twoWithABank()
			bundle := w.fallBehind(a, b)
			w.doubtsEverywhere(b, keystead.DoubtBehind)
			if b.Disconnect(); end == "the edits come" {
				w.ok(b.ReadBundle(bytes.NewReader(bundle)))
			} else {
				w.ok(b.RemoveDevice("d0"))
			}
			w.doubtsEverywhere(b)
		})
	}
}

func TestARestoredDeviceSaysSoEverywhere(t *testing.T) {
	virtual(t, testARestoredDeviceSaysSoEverywhere)
}

func testARestoredDeviceSaysSoEverywhere(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.twoWithABank()
	w.ok(b.Close())
	older := t.TempDir()
	w.ok(os.CopyFS(older, os.DirFS(b.options.Dir)))
	w.reopen(b)
	b.Connect()
	w.set(a, "bank", "new")
	w.converge(a, b)
	a.Disconnect()
	w.ok(errors.Join(b.Close(), os.RemoveAll(b.options.Dir), os.CopyFS(b.options.Dir, os.DirFS(older))))
	w.reopen(b)
	w.doubtsEverywhere(b, keystead.DoubtRestored)
}

func TestARemovedDeviceSaysSoEverywhere(t *testing.T) { virtual(t, testARemovedDeviceSaysSoEverywhere) }

func testARemovedDeviceSaysSoEverywhere(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.twoWithABank()
	w.ok(a.RemoveDevice("d1"))
	w.eventually("it has heard", func() bool { return w.status(b).Standing == keystead.Removed })
	w.doubtsEverywhere(b, keystead.DoubtUnpaired)
	w.doubtsEverywhere(a)
}

func TestADeviceThatIsNeverUnlockedKnowsThatItsBackupIsForAnOldPaperKey(t *testing.T) {
	virtual(t, testADeviceThatIsNeverUnlockedKnowsThatItsBackupIsForAnOldPaperKey)
}

func testADeviceThatIsNeverUnlockedKnowsThatItsBackupIsForAnOldPaperKey(t *testing.T) {
	w := newWorld(t, 1, 1)
	a, nas := w.twoWithABank()
	phone := w.pair(a, w.blank(), "phone")
	w.converge(a, nas, phone)
	nas.Lock()
	w.replace(a)
	w.eventually("its backup is short", func() bool {
		doubt, ok := errors.AsType[*keystead.DoubtError](nas.Backup(io.Discard))
		return ok && doubt.Doubts[0].Reason == keystead.DoubtMoved
	})
	w.converge(nas, phone)
	w.doubtsEverywhere(phone, keystead.DoubtMoved)
	phone.Connect()
	_, err := phone.Stay()
	w.ok(err)
	w.eventually("its backup is whole again", func() bool { return nas.Backup(io.Discard) == nil })
}

func TestAnEventNamesEveryRecordWhenADoubtBeginsAndEnds(t *testing.T) {
	virtual(t, testAnEventNamesEveryRecordWhenADoubtBeginsAndEnds)
}

func testAnEventNamesEveryRecordWhenADoubtBeginsAndEnds(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.twoWithABank()
	var bundle []byte
	for _, step := range []func(){func() { bundle = w.fallBehind(a, b) }, func() { w.ok(b.ReadBundle(bytes.NewReader(bundle))) }} {
		events := b.Events(t.Context())
		step()
		w.set(b, "last", rand.Text())
		for e := range events {
			if e.Records != nil && e.Records.All {
				break
			} else if e.Records != nil && slices.Contains(e.Records.Paths, "last") {
				t.Fatal("no event named every record")
			}
		}
	}
}

func TestBeingOfflineOrUnansweredIsNoDoubt(t *testing.T) {
	virtual(t, testBeingOfflineOrUnansweredIsNoDoubt)
}

func testBeingOfflineOrUnansweredIsNoDoubt(t *testing.T) {
	w := newWorld(t, 1, 1)
	a, b := w.twoWithABank()
	a.Disconnect()
	w.set(a, "bank", "not yet sent")
	w.set(b, "mail", "not yet taken")
	w.doubtsEverywhere(b)
	w.ok(b.Close())
	w.doubtsEverywhere(a)
}

func TestDataAfterABackupsEndIsRefused(t *testing.T) { virtual(t, testDataAfterABackupsEndIsRefused) }

func testDataAfterABackupsEndIsRefused(t *testing.T) {
	w := newWorld(t, 1, 0)
	d := w.create("laptop")
	var file bytes.Buffer
	w.ok(d.Backup(&file))
	first := file.Len()
	w.set(d, "bank", "new")
	w.ok(d.Backup(&file))
	if _, err := keystead.VerifyBackup(t.Context(), w.paper, bytes.NewReader(file.Bytes())); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("after %d bytes", first)) {
		t.Errorf("two backups in one file: %v", err)
	}
	if found, err := keystead.VerifyBackup(t.Context(), w.paper, bytes.NewReader(file.Bytes()[first:])); err != nil || found.Records != 1 {
		t.Errorf("the second: %+v, %v", found, err)
	}
}

func TestARecoveredDeviceDoesNotForgetThatItIsBehind(t *testing.T) {
	virtual(t, testARecoveredDeviceDoesNotForgetThatItIsBehind)
}

func testARecoveredDeviceDoesNotForgetThatItIsBehind(t *testing.T) {
	w := newWorld(t, 1, 1)
	a := w.create("laptop")
	w.set(a, "bank", "old")
	var backup bytes.Buffer
	w.ok(a.Backup(&backup))
	w.set(a, "bank", "new")
	w.pair(a, w.blank(), "phone").Disconnect()
	w.set(a, "bank", "newer")
	w.fails("leaving it", a.Sync(t.Context()), keystead.ErrLocalOnly)
	w.ok(a.Close())

	d := w.blank()
	var passed atomic.Int64
	d.options.Now = func() time.Time { return time.Now().Add(time.Duration(passed.Load())) }
	var err error
	d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, KeepOthers: true}), &backup)
	w.ok(err)
	w.fails("its sync", d.Sync(t.Context()), keystead.ErrBehind)
	held, err := d.Held() // The laptop's slot has the last edit, and not those before it.
	if w.ok(err); len(held) != 1 || held[0].Value != "newer" {
		t.Fatalf("it holds %+v", held)
	}
	_, err = d.Accept(held[0].ID)
	w.ok(err)
	passed.Store(int64(8 * 24 * time.Hour))
	w.wantDoubts("a week on, it", w.status(d).Doubts, keystead.DoubtUnopened)
	w.ok(d.RemoveDevice("laptop"))
	w.wantDoubts("before it has read the laptop's slots, it", w.status(d).Doubts, keystead.DoubtUnswept)
	w.fails("its sync", d.Sync(t.Context()), keystead.ErrLocalOnly)
	w.wantDoubts("alone, it", w.status(d).Doubts)
}

func TestBundlesEndTheDoubtOfRot(t *testing.T) { virtual(t, testBundlesEndTheDoubtOfRot) }

func testBundlesEndTheDoubtOfRot(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, d := w.twoWithABank()
	value := fmt.Sprintf("%x", noise(4000))
	w.set(a, "bank", value)
	w.set(a, "scrap", "x")
	w.converge(a, d)
	w.purgeAndErase([]*device{d, a}, "scrap")
	a.Disconnect()
	w.ok(d.Close())
	w.rot(d, func(chunk []byte) bool { return len(chunk) > len(value) }, false)
	w.openLocked(d)
	w.is(d.Verify(), keystead.ErrDamaged)
	w.wantDoubts("the device", w.status(d).Doubts, keystead.DoubtRotted)
	w.ok(a.ReadBundle(bytes.NewReader(w.bundleFrom(d))))
	w.ok(d.ReadBundle(bytes.NewReader(w.bundleFrom(a))))
	w.ok(d.Unlock(passphrase))
	w.wantDoubts("the mended device", w.status(d).Doubts)
	w.expect(d, "bank", value)
}

func TestABundleEndsTheDoubtOfAJoinThatWasCutShort(t *testing.T) {
	virtual(t, testABundleEndsTheDoubtOfAJoinThatWasCutShort)
}

func testABundleEndsTheDoubtOfAJoinThatWasCutShort(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.withAttachment(1000), w.blank()
	w.pair(laptop, phone, "phone")
	w.ok(phone.Close())
	w.ok(laptop.RemoveDevice("phone"))
	w.cutShort(laptop, phone, "again")
	w.openLocked(phone)
	w.ok(phone.Unlock(passphrase))
	if doubts := w.status(phone).Doubts; len(doubts) == 0 || doubts[0].Reason != keystead.DoubtJoining {
		t.Fatalf("its doubts are %v", doubts)
	}
	w.ok(phone.ReadBundle(bytes.NewReader(w.bundleFrom(laptop))))
	w.wantDoubts("the phone", w.status(phone).Doubts)
}
