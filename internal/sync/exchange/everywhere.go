package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// everywhereLimit bounds the parts that go to every mailbox, and not only to those in use. With a larger
// deposit the others get the statement alone, from which a reader knows that it is behind.
const everywhereLimit = 32 << 10

// The classes of parts, in the order in which the owner waits for them.
const (
	pageClass = iota
	snapshotClass
	attachmentClass
	classes
)

func (p *Part) class() int {
	switch {
	case p.Attachment:
		return attachmentClass
	case p.HoldsChunks():
		return snapshotClass
	}
	return pageClass
}

// ForEveryMailbox returns those of the due parts that are few enough for every mailbox. Of each class it takes all
// that a reader lacks or nothing, so that the backlog of one which stays away keeps out no other's password.
func ForEveryMailbox(due []*Part, readers []*replica.Peer) []*Part {
	taken, room := map[*Part]bool{}, everywhereLimit
	for class := range classes {
		for _, reader := range readers {
			var more []*Part
			size := 0
			for _, p := range due {
				if !taken[p] && p.class() <= class && slices.Contains(p.For, reader) {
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
	memory := x.replica.Boxes.Box(box)
	return slices.ContainsFunc(memory.Receipt.Marks, func(mark wire.Mark) bool { return memory.Owners[mark.Slot] == p.ID })
}

// MayHaveLost reports whether a mailbox is known to have gone back, to withhold or to have let a deposit expire, and that may hide a peer's news.
func (x *Exchange) MayHaveLost(box wire.Name, p *replica.Peer) bool {
	memory := x.replica.Boxes.Box(box)
	return memory.MayHaveLost(p) || memory.ExpiredUnread(p) || len(memory.Withheld) > 0 && !x.HasSlot(box, p)
}
