package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) expectLocalOnly(d *device, path string) {
	w.Helper()
	r, err := d.Get(path)
	w.ok(err)
	listed, err := d.List(false)
	w.ok(err)
	if count := w.status(d).LocalOnly; r.Sync != keystead.RecordLocalOnly || listed[0].Sync != r.Sync || count == 0 {
		w.Fatalf("%s is %s, is listed as %s, and %d edits are local-only", path, r.Sync, listed[0].Sync, count)
	}
}

func TestAnEditOfACopyStaysLocalOnlyWhenTheCopyIsRenewed(t *testing.T) {
	virtual(t, testAnEditOfACopyStaysLocalOnlyWhenTheCopyIsRenewed)
}

func testAnEditOfACopyStaysLocalOnlyWhenTheCopyIsRenewed(t *testing.T) {
	w := newWorld(t, 1, 0)
	all, moved := w.fleet(2), w.blank()
	w.ok(all[0].Close())
	all[1].Disconnect()
	w.ok(os.CopyFS(moved.options.Dir, os.DirFS(all[0].options.Dir)))
	var err error
	moved.Vault, err = keystead.Open(w.context(moved), moved.options)
	w.ok(err)
	w.ok(moved.Unlock(passphrase))
	w.set(moved, "bank", "one")
	w.ok(moved.Renew("moved", passphrase, true))
	w.expectLocalOnly(moved, "bank")

	all[1].Connect()
	moved.Connect()
	w.converge(moved, all[1])
}

// admit runs an invitation in the background, and returns its code and the end of its Wait.
func (w *world) admit(ctx context.Context, sponsor *device) (code string, wait func() (keystead.Newcomer, error)) {
	w.Helper()
	invitation, err := sponsor.Invite()
	w.ok(err)
	var newcomer keystead.Newcomer
	done := make(chan struct{})
	go func() {
		defer close(done)
		newcomer, err = invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
	}()
	return invitation.Code, func() (keystead.Newcomer, error) { <-done; return newcomer, err }
}

func (w *world) withAttachment(size int) *device {
	w.Helper()
	d := w.create("laptop")
	w.set(d, "bank", "one")
	_, err := d.Attach("bank", "file", bytes.NewReader(noise(size)))
	w.ok(err)
	return d
}

func TestJoinFailsIfTheSponsorLeavesBeforeItHasSentTheAttachments(t *testing.T) {
	virtual(t, testJoinFailsIfTheSponsorLeavesBeforeItHasSentTheAttachments)
}

func testJoinFailsIfTheSponsorLeavesBeforeItHasSentTheAttachments(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	laptop, phone := w.withAttachment(40<<20), w.blank()
	code, _ := w.admit(t.Context(), laptop)
	crash := sync.OnceFunc(laptop.hooks.Crash)
	phone.hooks.OnCommit = func(c labhook.Commit) {
		if len(c.Chunks) > 0 {
			crash()
		}
	}
	var err error
	if phone.Vault, err = keystead.Join(w.context(phone), phone.options, w.setup("phone"), code, nil); !errors.Is(err, keystead.ErrJoining) {
		t.Fatalf("joining ended with: %v", err)
	}
}

func TestBothSidesSayThatANewcomerHasNoRoomForTheAttachments(t *testing.T) {
	virtual(t, testBothSidesSayThatANewcomerHasNoRoomForTheAttachments)
}

func testBothSidesSayThatANewcomerHasNoRoomForTheAttachments(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.withAttachment(4<<20), w.blank()
	smallDisk(phone, reserve)
	code, wait := w.admit(w.context(laptop), laptop)
	var last keystead.JoinProgress
	var err error
	phone.Vault, err = keystead.Join(w.context(phone), phone.options, w.setup("phone"), code, func(p keystead.JoinProgress) { last = p })
	w.ok(err)
	newcomer, err := wait()
	if w.ok(err); !newcomer.Incomplete || last.Missing == 0 {
		t.Errorf("the sponsor has %+v, and the newcomer %+v", newcomer, last)
	}
}

func TestAnInvitationEndsIfItsNewcomerIsRemoved(t *testing.T) {
	virtual(t, testAnInvitationEndsIfItsNewcomerIsRemoved)
}

func testAnInvitationEndsIfItsNewcomerIsRemoved(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	ctx := w.context(laptop)
	code, wait := w.admit(ctx, laptop)
	gone, cancel := context.WithCancel(w.context(phone))
	phone.hooks.OnJoin = func(any) { w.ok(laptop.RemoveDevice("phone")); cancel() }
	phone.Vault, _ = keystead.Join(gone, phone.options, w.setup("phone"), code, nil)
	if _, err := wait(); err == nil || ctx.Err() != nil {
		t.Fatalf("the invitation ended with: %v", err)
	}
}

func TestEditsOfRelease010AreLocalOnlyWhereNoPeerHoldsThem(t *testing.T) {
	virtual(t, testEditsOfRelease010AreLocalOnlyWhereNoPeerHoldsThem)
}

func testEditsOfRelease010AreLocalOnlyWhereNoPeerHoldsThem(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	desk := r.upgrade("desk")
	if only, err := desk.Get("only/tail"); err != nil || only.Sync != keystead.RecordLocalOnly {
		t.Errorf("an edit that never left is %s (%v)", only.Sync, err)
	}
	var backup bytes.Buffer
	r.ok(desk.Backup(&backup))
	r.expectLocalOnly(r.recoverFrom(r.blank(), backup.Bytes()), "only/tail")
}

func TestAFolderThatBringsAnEditWithoutItsAttachmentIsPairedAgain(t *testing.T) {
	virtual(t, testAFolderThatBringsAnEditWithoutItsAttachmentIsPairedAgain)
}

func testAFolderThatBringsAnEditWithoutItsAttachmentIsPairedAgain(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	smallDisk(phone, reserve)
	w.set(laptop, "bank", "one")
	w.pair(laptop, phone, "phone")
	var backup bytes.Buffer
	w.ok(laptop.Backup(&backup))
	_, err := laptop.Attach("bank", "file", bytes.NewReader(noise(1<<20)))
	w.ok(err)
	laptop.Connect()
	w.eventually("the phone has the edit", func() bool { return w.status(phone).NoRoom })
	w.ok(errors.Join(laptop.Close(), phone.Close()))
	phone.hooks.DiskSpace = nil
	rescued := w.recoverFrom(w.blank(), backup.Bytes())
	began := time.Now()
	w.pair(rescued, phone, "again")
	if time.Since(began) >= 30*time.Second { // The phone signs a checkpoint after its hand-over, when the sponsor may have left.
		t.Error("the pairing ended only when its wait for the hand-over ran out")
	}
}
