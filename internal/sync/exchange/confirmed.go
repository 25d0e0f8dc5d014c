package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
)

// An edit that has been called left must outlast the restore or loss of every device that has confirmed it. So its page and its
// attachments stay in the slot until they expire, although no reader lacks them. That goes for other authors' edits too, since
// those may rest on this deposit. See journal/a-confirmed-page-stays.md.

// maxConfirmedChunks bounds what those attachments add to every head. It is more than the usual quota has room for in whole chunks.
const maxConfirmedChunks = 2 * format.MaxWant

// keepConfirmed adds such parts to a check-in and its letter, in whatever room nothing else may need: pages first, and the latest first.
func (b *Mailbox) keepConfirmed(w Write, request *wire.CheckIn, letter *format.Letter, s *format.SignedStatement) {
	if b.refused || b.noRoom && b.isTight() {
		return
	}
	left := b.spaceBeside(w.Plan, func(*Part) bool { return true })
	left.bytes -= sizeOfUploads(request) // Replies and word of removals are among those.
	for _, id := range request.Keep {
		if !b.listed[id] {
			left.bytes, left.parts = left.bytes-b.held[id], left.parts-1
		}
	}
	var pages, files []*leftPart
	for i := range slices.Backward(b.offered) {
		switch o := &b.offered[i]; {
		case slices.Contains(request.Keep, partID(o.key, o.ID)) || !b.stillHolds(o) || w.Plan.hasAllOf(o):
		case o.HoldsChunks():
			files = append(files, o)
		case b.isWorthKeeping(o):
			pages = append(pages, o)
		}
	}
	for _, o := range append(pages, b.filesToKeep(files)...) {
		if !left.take(o.Size) {
			return
		}
		request.Keep = append(request.Keep, partID(o.key, o.ID))
		b.offerUnder(o.key, b.itemOf(o, s), letter)
	}
}

func sizeOfUploads(request *wire.CheckIn) (size int) {
	for _, p := range request.Upload {
		size += len(p.Data)
	}
	return size
}

// willNeedHead reports whether a connection's first read should bring this device's own head, to save a round trip before its next edit is left.
func (b *Mailbox) willNeedHead() bool {
	memory, own := b.memory(), b.x.replica.Graph().Chain(b.x.replica.ID())
	return !b.Answered() && len(memory.Dates) > len(b.dismissed()) && len(own) > 0 && own[len(own)-1].Pos > memory.WrotePos
}

// isWorthKeeping reports whether a page may have an edit that has been called left. It goes once the owner has made final
// a purge that may have been of that edit's record, and the device has erased it.
func (b *Mailbox) isWorthKeeping(o *leftPart) bool {
	r := b.x.replica
	if o.Kind != format.RevisionsItem || o.tops == nil {
		return o.Kind == format.RevisionsItem
	}
	for author, top := range o.tops {
		if !r.Horizon.IsErasedForGood(author, top) {
			return true
		}
	}
	return false
}

// filesToKeep picks, from some chunks and packs, those that a restore has left this device without, and then the attachments
// that it has not erased. A mailbox that is short of room is spared the latter.
func (b *Mailbox) filesToKeep(parts []*leftPart) (kept []*leftPart) {
	lacked := func(o *leftPart) bool { return b.x.lacksRoomFor(&Offer{items: []format.Item{o.Item}}) }
	for _, o := range parts {
		if lacked(o) {
			kept = append(kept, o)
		}
	}
	if len(kept) == len(parts) || b.isTight() {
		return kept
	}
	attached := map[uint64]bool{}
	for _, h := range b.x.replica.Wanted.Attached() {
		attached[briefName(h)] = true
	}
	room := maxConfirmedChunks
	for _, o := range parts {
		names := o.Last
		if o.Kind == format.ChunkItem {
			names = []uint64{briefName(o.ID)}
		}
		if len(names) <= room && !lacked(o) && slices.ContainsFunc(names, func(name uint64) bool { return attached[name] }) {
			kept, room = append(kept, o), room-len(names)
		}
	}
	return kept
}

// hasAllOf reports whether a plan has the revisions of an earlier page. Only that page's ID proves it: the readers may have
// confirmed its start, and a restored author may have used its numbers again. What is left to a supplier does not count, since that one may drop it.
func (p *Plan) hasAllOf(o *leftPart) bool {
	var nodes []*history.Node
	for _, part := range p.Parts {
		if part.ID == o.ID {
			return true
		}
		for _, n := range part.nodes {
			if n.Seq <= o.tops[n.Author] {
				nodes = append(nodes, n)
			}
		}
	}
	from, size := len(nodes), int(newPage(nil, nil).Size)
	for ; from > 0 && size < int(o.Size); size += nodes[from].Size {
		from--
	}
	return size == int(o.Size) && newPage(nil, nodes[from:]).ID == o.ID
}
