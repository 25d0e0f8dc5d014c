package peering_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// besideALostAttachment returns two devices that have a removed one's edit, and not its chunks.
func besideALostAttachment(t *testing.T) (laptop, desktop *replicatest.Device) {
	v, all := replicatest.NewVault(t, 3)
	laptop, desktop, phone := all[0], all[1], all[2]
	laptop.Put("junk")
	replicatest.Meet(all...)
	phone.ImportFiles(10)
	phone.TellWithoutChunks(laptop)
	replicatest.Meet(laptop, desktop)
	desktop.Put("bank")
	replicatest.Meet(laptop, desktop)
	v.OK(laptop.Remove(phone.ID()))
	laptop.Step()
	laptop.Purge("junk")
	laptop.Background.WriteCheckpoint()
	laptop.Step()
	replicatest.Meet(laptop, desktop)
	if laptop.Attic.Lasts() == 0 || desktop.Attic.Lasts() != 0 || laptop.Newcomers.Missing() == 0 {
		t.Fatal("the laptop alone should have erased, and lack the attachment")
	}
	return laptop, desktop
}

func TestALostAttachmentIsNotLocalOnlyBesideAPeerThatHasErasedItsEdit(t *testing.T) {
	t.Parallel()
	laptop, desktop := besideALostAttachment(t)
	if laptop.TellWithoutChunks(desktop); desktop.Acks.LocalOnly() != 0 {
		t.Errorf("%d edits are local-only", desktop.Acks.LocalOnly())
	}
}

func TestAPeerThatHasLostAnAttachmentNoLongerVouchesForIt(t *testing.T) {
	t.Parallel()
	for _, ownLetter := range []bool{true, false} {
		laptop, desktop := besideALostAttachment(t)
		laptop.ImportFiles(10)
		laptop.TellWithoutChunks(desktop)
		earlier := desktop.Reopened()
		replicatest.Meet(laptop, desktop)
		if desktop.TellWithoutChunks(laptop); laptop.Acks.LocalOnly() != 0 {
			t.Fatalf("%d edits are local-only while both have the attachment", laptop.Acks.LocalOnly())
		}
		// The earlier disk has the same tips, and a gap.
		for earlier.Rollback.Counter() <= desktop.Rollback.Counter() {
			earlier.Restate()
		}
		if ownLetter {
			earlier.TellWithoutChunks(laptop)
		} else {
			earlier.Send(laptop, &format.Letter{Statement: earlier.Statement().Raw})
		}
		if laptop.Acks.LocalOnly() == 0 || laptop.Reopened().Acks.LocalOnly() == 0 {
			t.Errorf("with its wants known (%v), the attachment still counts as synced", ownLetter)
		}
	}
}

func TestACopysLetterSaysNothingOfAnotherStatementWithItsCounter(t *testing.T) {
	t.Parallel()
	_, all := replicatest.NewVault(t, 2)
	laptop, desktop := all[0], all[1]
	clone := desktop.Reopened()
	laptop.ImportFiles(10)
	laptop.TellWithoutChunks(desktop)
	desktop.TellWithoutChunks(laptop)
	for clone.Rollback.Counter()+1 < desktop.Rollback.Counter() {
		clone.Restate()
	}
	if clone.TellWithoutChunks(laptop); clone.Rollback.Counter() != desktop.Rollback.Counter() {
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
		again := desktop.Reopened()
		return len(again.Offers.MayWantUnsaid(again.Peer(laptop)))
	}
	laptop.Restate()
	if laptop.Send(desktop, &format.Letter{Statement: laptop.Statement().Raw}); mayWant() == 0 {
		t.Error("a peer that has not said what it lacks is sent nothing")
	}
	if laptop.TellWithoutChunks(desktop); mayWant() != 0 {
		t.Errorf("it is sent %d chunks", mayWant())
	}
}
