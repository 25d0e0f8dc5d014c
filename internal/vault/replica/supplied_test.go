package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// tellWithoutChunks is tell with the sender's wants, and no attachment.
func (d *device) tellWithoutChunks(to *device) {
	d.vault.Helper()
	d.Letters.Paginate(d.Offers.ActsFor(d.peer(to)), d.Offers.RevisionsFor(d.peer(to)), -1, func(letter *format.Letter, _ bool) { d.send(to, letter) })
	d.Restate()
	m, err := to.Open(d.Seal(&format.Letter{Statement: d.Statement().Raw, Want: d.Offers.WantedChunks()}, to.keys.Identity.LinkDH))
	d.vault.ok(err)
	if to.Vet(m, true) {
		to.Take(m)
		to.Offers.TakeWants(to.peer(d), m)
	}
	to.commit()
}

// besideALostAttachment returns two devices that have a removed one's edit, and not its chunks.
func besideALostAttachment(t *testing.T) (laptop, desktop *device) {
	v, all := newVault(t, 3)
	laptop, desktop, phone := all[0], all[1], all[2]
	laptop.put("junk")
	meet(all...)
	phone.importFiles(10)
	phone.tellWithoutChunks(laptop)
	meet(laptop, desktop)
	desktop.put("bank")
	meet(laptop, desktop)
	v.ok(laptop.Remove(phone.ID()))
	laptop.commit()
	laptop.purge("junk")
	laptop.Aside.WriteCheckpoint()
	laptop.commit()
	meet(laptop, desktop)
	if laptop.Attic.Lasts() == 0 || desktop.Attic.Lasts() != 0 || laptop.Contact.Missing() == 0 {
		t.Fatal("the laptop alone should have erased, and lack the attachment")
	}
	return laptop, desktop
}

func TestALostAttachmentIsNotLocalOnlyBesideAPeerThatHasErasedItsEdit(t *testing.T) {
	t.Parallel()
	laptop, desktop := besideALostAttachment(t)
	if laptop.tellWithoutChunks(desktop); desktop.Acks.LocalOnly() != 0 {
		t.Errorf("%d edits are local-only", desktop.Acks.LocalOnly())
	}
}

func TestAPeerThatHasLostAnAttachmentNoLongerVouchesForIt(t *testing.T) {
	t.Parallel()
	for _, ownLetter := range []bool{true, false} {
		laptop, desktop := besideALostAttachment(t)
		laptop.importFiles(10)
		laptop.tellWithoutChunks(desktop)
		earlier := desktop.reopened()
		meet(laptop, desktop)
		if desktop.tellWithoutChunks(laptop); laptop.Acks.LocalOnly() != 0 {
			t.Fatalf("%d edits are local-only while both have the attachment", laptop.Acks.LocalOnly())
		}
		// The earlier disk has the same tips, and a gap.
		for earlier.Rollback.Counter() <= desktop.Rollback.Counter() {
			earlier.Restate()
		}
		if ownLetter {
			earlier.tellWithoutChunks(laptop)
		} else {
			earlier.send(laptop, &format.Letter{Statement: earlier.Statement().Raw})
		}
		if laptop.Acks.LocalOnly() == 0 || laptop.reopened().Acks.LocalOnly() == 0 {
			t.Errorf("with its wants known (%v), the attachment still counts as synced", ownLetter)
		}
	}
}

func TestACopysLetterSaysNothingOfAnotherStatementWithItsCounter(t *testing.T) {
	t.Parallel()
	_, all := newVault(t, 2)
	laptop, desktop := all[0], all[1]
	clone := desktop.reopened()
	laptop.importFiles(10)
	laptop.tellWithoutChunks(desktop)
	desktop.tellWithoutChunks(laptop)
	for clone.Rollback.Counter()+1 < desktop.Rollback.Counter() {
		clone.Restate()
	}
	if clone.tellWithoutChunks(laptop); clone.Rollback.Counter() != desktop.Rollback.Counter() {
		t.Fatal("the counters differ")
	}
	if laptop.Acks.LocalOnly() == 0 {
		t.Error("an attachment that neither copy has counts as synced")
	}
}

// A bundle is written by a new process, which has no letter of the peer's at hand.
func TestAPeerThatLacksOnlyALostAttachmentIsNotSentTheOthers(t *testing.T) {
	t.Parallel()
	laptop, desktop := besideALostAttachment(t)
	mayWant := func() int {
		again := desktop.reopened()
		return len(again.Offers.MayWantUnsaid(again.peer(laptop)))
	}
	laptop.Restate()
	if laptop.send(desktop, &format.Letter{Statement: laptop.Statement().Raw}); mayWant() == 0 {
		t.Error("a peer that has not said what it lacks is sent nothing")
	}
	if laptop.tellWithoutChunks(desktop); mayWant() != 0 {
		t.Errorf("it is sent %d chunks", mayWant())
	}
}
