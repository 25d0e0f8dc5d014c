package replica

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/legacy"
)

// purgesInferred counts the held purges for an earlier store whose snapshots were empty.
func (f *folder) purgesInferred(e *estate) int {
	store := format.DeviceID{1}
	h := handing{Replica: f.Replica, estates: map[format.DeviceID]*estate{store: e}, brought: map[format.DeviceID]*format.Brought{}}
	return len(h.erasedPurges(f.state(), &leftover{Store: &store, Estate: e}))
}

func TestKnownAnErasedPurgeOfAnEditTooOldToBeNamedIsDropped(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	phone.ok(phone.sealFor(laptop, edit))
	inferred := func(tip uint64) int {
		k := &format.Revision{Header: format.Header{Parents: []format.Ref{{Author: laptop.id, Seq: tip}}, Op: new(format.Op)}}
		e := &estate{Summarized: phone.graph.Frontier(), Summaries: [][]byte{legacy.Summarize(k).Marshal()}}
		return laptop.purgesInferred(e)
	}
	if got := inferred(edit.Seq - 1); got != 0 {
		t.Errorf("a snapshot from before the edit gives %d purges", got)
	}
	var wrong error
	if got := inferred(edit.Seq + 300); got != 1 {
		wrong = fmt.Errorf("a much later snapshot gives %d purges", got)
	}
	knownbug.Shows(t, "S3-pairing-again-drops-a-purge-that-it-cannot-prove", wrong)
}

func TestASnapshotThatGaveUpEditsShowsOnlyTheOtherPurges(t *testing.T) {
	laptop := firstFolder(t)
	givenUp := laptop.set("bank", "given up")
	laptop.set("mail", "purged")
	k := laptop.checkpoint(laptop.signCheckpoint(func(h *format.Header) {
		h.Op.Without, h.Op.Lacks = []format.Ref{givenUp.Ref}, runsOf([]format.Ref{givenUp.Ref})
	}).Hash)
	laptop.eraseTo(k)
	e := new(estate)
	if laptop.noteSummarized(e); laptop.purgesInferred(e) != 1 {
		t.Errorf("%d purges are inferred", laptop.purgesInferred(e))
	}
}
