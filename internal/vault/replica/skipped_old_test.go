package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records/edit"
)

// besideAHeldFile returns a laptop that has a removed phone's edit, and a NAS that has its attachment too.
func besideAHeldFile(t *testing.T) (laptop, nas *folder, edit *history.Node) {
	laptop = firstFolder(t)
	nas, phone := laptop.pair("nas", nil), laptop.pair("phone", nil)
	phone.attachFile("bank")
	tip := phone.local.Graph.Tips(phone.local.ID)[0]
	laptop.ok(laptop.Remove(phone.local.ID))
	laptop.take(phone)
	nas.take(laptop)
	edit = nas.local.Graph.Get(tip.Hash)
	nas.checkpoints.StoreChunk(edit.Chunks[0], phone.local.ReadChunk(edit.Chunks[0]))
	nas.wanted.TakeStock()
	return laptop, nas, edit
}

// withoutAttachments leaves a checkpoint's attachments out, which that did with held ones that seemed lost.
func withoutAttachments(h *format.Header) {
	h.Chunks, h.Op.NamesAll, h.Op.Unawaited = h.Chunks[:h.Op.Snapshot+h.Op.Spine], false, nil
}

func TestAHeldAttachmentThatRelease040LeftOutIsBroughtBack(t *testing.T) {
	laptop, nas, edit := besideAHeldFile(t)
	laptop.eraser.EraseTo(laptop.checkpoints.Get(laptop.signCheckpoint(withoutAttachments).Hash))
	if laptop.wanted.TakeStock(); laptop.joining.Missing() != 0 {
		t.Fatal("the laptop was meant to have stopped asking")
	}
	nas.catchUp(laptop)
	nas.state()
	nas.countRecords()
	if len(nas.acks.StillNeeded(edit)) != 1 {
		t.Error("the only copy of a held attachment does not count")
	}
	if !nas.summaries.MustReviveAttachment() {
		t.Error("the attachment calls for no checkpoint")
	}
	nas.background.WriteCheckpoint()
	laptop.catchUp(nas)
	if laptop.catchUp(nas); !laptop.chunks.Has(edit.Chunks[0]) {
		t.Error("the laptop has not fetched the attachment")
	}
}

func TestADiscardedAttachmentIsNotNeeded(t *testing.T) {
	for _, oldRelease := range []bool{false, true} {
		laptop, nas, made := besideAHeldFile(t)
		var ids []string
		for _, v := range laptop.state().Held() {
			ids = append(ids, v.ID)
		}
		draft, err := edit.Discard(laptop.state(), laptop.local.Wall, laptop.cfg.Rand, ids...)
		laptop.ok(err)
		_, err = laptop.Save(draft)
		laptop.ok(err)
		laptop.signCheckpoint(func(h *format.Header) { h.Op.NamesAll = !oldRelease })
		nas.catchUp(laptop)
		// After a checkpoint of release 0.4.0's, only the records can tell.
		if nas.state(); !oldRelease {
			nas.Lock()
		}
		if len(nas.acks.StillNeeded(made)) != 0 {
			t.Errorf("it is still needed, with a checkpoint of release 0.4.0's: %t", oldRelease)
		}
	}
}
