package exchange

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// A mailbox's word on the parts that it has is not signed. One that takes a part and then lacks it would be sent that
// part again without end. So what it has taken is remembered across connections, and each loss is counted.

// taken returns the sizes of the parts that the mailbox has taken, and that this device has not given up.
func (b *Mailbox) taken() map[wire.PartID]int {
	if b.x.taken[b.path.Channel] == nil {
		b.x.taken[b.path.Channel] = map[wire.PartID]int{}
	}
	return b.x.taken[b.path.Channel]
}

// giveUp forgets the parts that a check-in drops or replaces.
func (b *Mailbox) giveUp(request *wire.CheckIn) {
	maps.DeleteFunc(b.taken(), func(id wire.PartID, _ int) bool { return !slices.Contains(request.Keep, id) })
	for _, part := range request.Upload {
		delete(b.taken(), part.ID)
	}
}

// noteTaken follows a check-in that the mailbox has accepted whole.
func (b *Mailbox) noteTaken(parts []wire.Part) {
	for _, part := range parts {
		b.taken()[part.ID] = len(part.Data)
	}
}

// countLosses follows any change to what the mailbox says that it holds.
func (b *Mailbox) countLosses() {
	taken := b.taken()
	for id, size := range taken {
		b.lost += max(size-b.held[id], 0)
	}
	clear(taken)
	maps.Copy(taken, b.held)
}

// TakeLost returns how many bytes the mailbox has lost since the last call.
func (b *Mailbox) TakeLost() (lost int) {
	lost, b.lost = b.lost, 0
	return lost
}
