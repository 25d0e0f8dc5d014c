package core_test

import (
	"testing"

	"keystead.example/keystead/internal/sync/core"
)

// Once an edit is erased and its author lacks chunks too, only what a peer asks for shows what it lacks.
func TestAPeerWithNoRoomIsNotTakenToHoldAnAttachment(t *testing.T) {
	r, d := newRig(t, 3)
	author, full, lost := d[0], d[1], d[2]
	room, config := int64(0), r.config(full.disk)
	config.Room = func() int64 { return room }
	var err error
	full.Core, err = core.Open(config)
	r.ok(err)
	full.Replica.Unlock(full.keys.Author)

	lost.put("file")
	lost.attach("file", "lost")
	meetWithoutAttachments(d...)
	r.ok(author.Remove(lost.Replica.ID()))
	edit, chunk := author.attach("file", "scan")
	author.purge("other")
	meet(author, full)
	if author.Replica.Graph().Get(edit) != nil || !full.Replica.Wanted.WaitsForRoom() || full.Replica.Wanted.HoldsChunk(chunk) {
		t.Fatalf("erased: %t, waits: %t, held: %t", author.Replica.Graph().Get(edit) == nil, full.Replica.Wanted.WaitsForRoom(), full.Replica.Wanted.HoldsChunk(chunk))
	}
	if author.Replica.Acks.Synced(edit) {
		t.Fatal("an attachment that only its author holds is shown as synced")
	}

	room = 1 << 30
	if meet(author, full); !full.Replica.Wanted.HoldsChunk(chunk) || !author.Replica.Acks.Synced(edit) {
		t.Fatal("the attachment is not synced once there is room")
	}
}
