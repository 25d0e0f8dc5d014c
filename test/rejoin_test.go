package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/testrun"
)

func TestInterruptedRejoinKeepsLocalEdits(t *testing.T) {
	virtual(t, testInterruptedRejoinKeepsLocalEdits)
}

func testInterruptedRejoinKeepsLocalEdits(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	owner, phone := all[0], all[1]
	phone.Disconnect()
	w.set(phone, "only here", "one")
	w.ok(phone.Close())
	w.ok(owner.RemoveDevice("d1"))

	invitation, err := owner.Invite()
	w.ok(err)
	go func() { _, _ = invitation.Wait(t.Context(), func(keystead.Newcomer) bool { return true }) }()
	// The owner gives up at the first sign that the new device is in place.
	ctx, cancel := context.WithCancel(w.context(phone))
	defer cancel()
	phone.hooks.OnCommit = func(labhook.Commit) { cancel() }
	if phone.Vault, err = keystead.Join(ctx, phone.options, w.setup("again"), invitation.Code, nil); err != nil {
		phone.Vault, err = keystead.Open(w.context(phone), phone.options)
		w.ok(err)
	}
	w.ok(phone.Unlock(passphrase))
	phone.Connect()
	w.converge(owner, phone)
	w.acceptAll(owner)
	w.expect(owner, "only here", "one")
}

// acceptAll accepts the held values, of which there must be some. It makes each held purge again, since none can be accepted.
func (w *world) acceptAll(d *device) {
	w.Helper()
	held, err := d.Held()
	if w.ok(err); len(held) == 0 {
		w.Fatal("nothing is held")
	}
	var ids []string
	for _, v := range held {
		if v.Field != keystead.FieldPurge {
			ids = append(ids, v.ID)
		}
	}
	_, err = d.Accept(ids...)
	w.ok(err)
	held, err = d.Held()
	w.ok(err)
	for _, v := range held {
		_, err = d.Discard(v.ID)
		w.ok(err)
		if _, err = d.Purge(v.Path); !errors.Is(err, keystead.ErrNotFound) {
			w.ok(err)
		}
	}
}

func TestAFolderOfRelease010ThatIsStillPairedBringsItsEditsAsTheyAre(t *testing.T) {
	virtual(t, testAFolderOfRelease010ThatIsStillPairedBringsItsEditsAsTheyAre)
}

func testAFolderOfRelease010ThatIsStillPairedBringsItsEditsAsTheyAre(t *testing.T) {
	r := servedRelease(t)
	sponsor, desk := r.folder("new"), r.folder("desk")
	recovery := keystead.Recovery{PaperKey: r.paper, Name: "new", Passphrase: passphrase, KeepOthers: true}
	var err error
	sponsor.Vault, err = keystead.Recover(r.context(sponsor), sponsor.options, vouched(recovery), bytes.NewReader(r.file("backup")))
	r.ok(err)
	code, wait := r.admit(r.context(sponsor), sponsor)
	desk.Vault, err = keystead.Join(r.context(desk), desk.options, r.setup("again"), code, nil)
	r.ok(err)
	newcomer, err := wait()
	if r.ok(err); newcomer.Brought.String() != `2 edits by "desk" (applied)` {
		t.Errorf("it brought %s", newcomer.Brought)
	}
	r.eventually("the sponsor shows the edit", func() bool { _, err := sponsor.Get("only/tail"); return err == nil })
}

func TestAPurgeThatAFolderHadErasedIsHeldWhenItIsPairedAgain(t *testing.T) {
	virtual(t, testAPurgeThatAFolderHadErasedIsHeldWhenItIsPairedAgain)
}

func testAPurgeThatAFolderHadErasedIsHeldWhenItIsPairedAgain(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "secret", "must go")
	w.set(laptop, "mail", "stays")
	var backup bytes.Buffer
	w.ok(laptop.Backup(&backup))
	_, err := laptop.Purge("secret")
	w.ok(err)
	w.eventually("the phone erases", func() bool { left, _ := phone.ErasedFor(); return left > 0 })
	w.ok(errors.Join(laptop.Close(), phone.Close()))
	rescued := w.recoverFrom(w.blank(), backup.Bytes())
	w.set(rescued, "later", "stays")
	w.pair(rescued, phone, "again")
	held, err := rescued.Held()
	if w.ok(err); len(held) != 1 || held[0].Path != "secret" {
		t.Fatalf("the held values are %+v", held)
	}
	w.acceptAll(rescued)
	_, err = rescued.Inspect("secret")
	w.is(err, keystead.ErrNotFound)
}

func TestAnInvitationStaysForTheAttachmentsThatAreHandedOver(t *testing.T) {
	virtual(t, testAnInvitationStaysForTheAttachmentsThatAreHandedOver)
}

func testAnInvitationStaysForTheAttachmentsThatAreHandedOver(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all, file := w.fleet(2), noise(8<<20)
	laptop, phone := all[0], all[1]
	phone.Disconnect()
	w.set(phone, "bank", "one")
	_, err := phone.Attach("bank", "file", bytes.NewReader(file))
	w.ok(errors.Join(err, phone.Close(), laptop.RemoveDevice("d1")))
	laptop.Disconnect() // It is online only while it invites.
	code, wait := w.admit(w.context(laptop), laptop)
	phone.Vault, err = keystead.Join(w.context(phone), phone.options, w.setup("again"), code, nil)
	w.ok(err)
	_, err = wait()
	w.ok(err)
	w.acceptAll(laptop)
	w.expectFile(laptop, "bank", file)
}
