package exchange

import (
	"slices"

	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// everywhereLimit bounds the parts that go to every mailbox, and not only to those in use. With a larger
// deposit the others get the statement alone, from which a reader knows that it is behind.
const everywhereLimit = 32 << 10

// ForEveryMailbox returns those of the due parts that are few enough for every mailbox. It takes all that a reader
// lacks or nothing, so that the backlog of one which stays away keeps out no other's password. Attachments come last.
func ForEveryMailbox(due []*Part, readers []*replica.Peer) []*Part {
	taken, room := map[*Part]bool{}, everywhereLimit
	for _, attachments := range []bool{false, true} {
		for _, reader := range readers {
			var more []*Part
			size := 0
			for _, p := range due {
				if !taken[p] && (attachments || !p.Attachment) && slices.Contains(p.For, reader) {
					more, size = append(more, p), size+int(p.Size)
				}
			}
			if size > room {
				continue
			}
			room -= size
			for _, p := range more {
				taken[p] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(due), func(p *Part) bool { return !taken[p] })
}

// HasSlot reports whether a mailbox's latest receipt lists a slot of a peer's.
func (x *Exchange) HasSlot(box wire.Name, p *replica.Peer) bool {
	memory := x.Box(box)
	return slices.ContainsFunc(memory.Receipt.Marks, func(mark wire.Mark) bool { return memory.Owners[mark.Slot] == p.ID })
}
