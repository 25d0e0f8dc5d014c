package exchange

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// Before a device uploads pages that a peer has too, it reads that peer's head. A head lists parts that may never have
// arrived, so it then asks the mailbox for the size of each.

const (
	// worthSeeking is the least upload that is worth those requests.
	worthSeeking = 4 << 10
	// maxFailedShows allows for a supplier that regroups its pages between the two.
	maxFailedShows = 3
)

// supplierSearch is how far one connection has got with that.
type supplierSearch struct {
	wanted []format.DeviceID      // whose heads the next requests ask for
	sought map[wire.SlotID]uint64 // the counters at which those were last asked for

	candidate   *servers.Supplier
	unshown     map[wire.PartID]uint32 // the sizes of its parts for which no answer has come
	failedAt    map[wire.SlotID]uint64 // the counters of heads whose parts were not shown
	failedShows int
	mustReread  bool

	confirmed   *servers.Supplier
	confirmedAt int64
}

// SeekSupplier says what to ask before a write: a read, or the sizes of some parts. whole is the plan before BesideSupplier.
func (b *Mailbox) SeekSupplier(w Write, whole *Plan) (read bool, show []*wire.FetchRange) {
	memory := b.memory()
	b.wanted = nil
	uploads := slices.Concat(b.lacked(pagesOf(w.Due)), b.dueAgain(w))
	// A device that has just read a peer's deposit of all that it holds looks at that now, and not while a password waits.
	ahead := len(w.Due) == 0 && b.isCovered() && sizeOfParts(b.lacked(pagesOf(w.Plan.Parts))) >= keptFrom
	if ahead {
		uploads = b.lacked(pagesOf(w.Plan.Parts))
	}
	if b.failedShows >= maxFailedShows || sizeOfParts(pagesOf(whole.Parts)) < keptFrom {
		uploads = nil
	}
	holders := b.holdersOf(uploads)
	// A check-in with a new page brings the supplier's head by itself.
	if w.Plan.HasSupplier() && len(w.Due) > 0 && len(w.Inline) == 0 && !b.isConfirmed() {
		b.wanted = append(b.wanted, memory.Supplier.ID)
	}
	for _, p := range holders {
		if !ahead && (b.mustReread || b.hasUnreadHead(p)) {
			b.wanted = append(b.wanted, p.ID)
		}
	}
	if b.mustReread = false; b.wanted != nil {
		return true, nil
	}
	if b.candidate = b.bestSupplier(holders, uploads, whole); b.candidate == nil {
		return false, nil
	}
	return false, b.askToShow()
}

func (b *Mailbox) lacked(parts []*Part) []*Part {
	return slices.DeleteFunc(slices.Clone(parts), b.Holds)
}

// holdersOf returns the peers that could have left enough of some pages.
func (b *Mailbox) holdersOf(pages []*Part) []*replica.Peer {
	return slices.DeleteFunc(slices.Clone(b.x.replica.Peers.All()), func(p *replica.Peer) bool {
		lacked := func(page *Part) bool { return len(page.nodes) == 0 || slices.Contains(page.For, p) }
		return sizeOfParts(slices.DeleteFunc(slices.Clone(pages), lacked)) < worthSeeking || !b.x.mayKeep(p)
	})
}

func (b *Mailbox) hasUnreadHead(p *replica.Peer) bool {
	memory, o := b.memory(), b.offers[p.ID]
	return slices.ContainsFunc(memory.Receipt.Marks, func(mark wire.Mark) bool {
		return memory.Owners[mark.Slot] == p.ID && b.sought[mark.Slot] != mark.Counter && (o == nil || o.Stated.Counter+b.offset(p.ID) < mark.Counter)
	})
}

// NoteSought follows the reading of an answer's heads. A supplier whose latest head was asked for, and could not be read, is none.
func (b *Mailbox) NoteSought(a Answer) {
	memory := b.memory()
	for _, mark := range memory.Receipt.Marks {
		if slices.Contains(a.sought, memory.Owners[mark.Slot]) {
			b.sought[mark.Slot] = mark.Counter
		}
	}
	if k := memory.Supplier; k != nil && slices.Contains(a.sought, k.ID) && !b.isCurrent(k) {
		memory.Supplier = nil
	}
	b.wanted = nil
}

// bestSupplier returns a peer whose head spares enough of some uploads, or nil. One that is always on goes first.
func (b *Mailbox) bestSupplier(holders []*replica.Peer, uploads []*Part, whole *Plan) (best *servers.Supplier) {
	alwaysOn := func(k *servers.Supplier) uint32 { return min(b.x.Peer(k.ID).Stated.Beacon, 1) }
	for _, p := range holders {
		o := b.offers[p.ID]
		if o == nil || !o.Complete || !o.keeps() || o.Stated.Restored || b.failedAt[o.Slot] == o.Stated.Counter+b.offset(p.ID) {
			continue
		}
		k := b.supplierOf(p, o.Deposit)
		spared := slices.DeleteFunc(b.keptBy(k, whole), func(page *Part) bool { return !slices.Contains(uploads, page) })
		if b.isCurrent(k) && sizeOfParts(spared) >= worthSeeking && (best == nil || cmp.Or(cmp.Compare(alwaysOn(k), alwaysOn(best)), cmp.Compare(k.Until, best.Until)) > 0) {
			best = k
		}
	}
	return best
}

// supplierOf returns what would be remembered of a deposit. A reader that the last supplier has failed stays so until it catches up.
func (b *Mailbox) supplierOf(p *replica.Peer, d *Deposit) *servers.Supplier {
	r, last := b.x.replica, b.memory().Supplier
	k := &servers.Supplier{
		ID: p.ID, Head: wire.Position{Slot: d.Slot, Counter: d.Stated.Counter + b.offset(p.ID)}, Until: d.until, Sure: d.sure,
		Frontier: d.Stated.Frontier(), Incarnation: b.memory().Receipt.Incarnation, Readers: map[format.DeviceID]servers.BoxReader{}, Since: r.Now(),
	}
	if last != nil && last.Until <= k.Until {
		k.Since = last.Since
	}
	for _, reader := range r.Peers.All() {
		row := d.Stated.Row(reader.ID)
		if row == nil || !r.Offers.HasRevisionsFor(reader) {
			continue
		}
		from := r.Rollback.Counter() + 1
		lacks := func(tip format.Ref) bool { return history.TopOf(reader.Frontier, tip.Author) < tip.Seq }
		if last != nil && last.Readers[reader.ID].From != 0 && slices.ContainsFunc(last.Frontier, lacks) {
			from = last.Readers[reader.ID].From
		}
		planned := row.Echo
		if reader.Arrived <= d.madeAt { // What it said before that deposit was made is no complaint about it.
			planned = max(planned, reader.Stated.Counter)
		}
		k.Readers[reader.ID] = servers.BoxReader{Planned: planned, From: from}
	}
	return k
}

// askToShow returns the requests for the sizes of the candidate's pages, but for those with nothing that has not been shown.
func (b *Mailbox) askToShow() (requests []*wire.FetchRange) {
	k, last := b.candidate, b.memory().Supplier
	o := b.offers[k.ID]
	sameReaders := func(a, b servers.BoxReader) bool { return a.Planned == b.Planned }
	goesOn := b.usable(last) && last.ID == k.ID && maps.EqualFunc(last.Readers, k.Readers, sameReaders)
	b.unshown = map[wire.PartID]uint32{}
	for _, item := range o.items {
		shown := goesOn && item.Kind == format.RevisionsItem
		for author, top := range topsOf(item, o.Stated) {
			shown = shown && top <= history.TopOf(last.Frontier, author)
		}
		if !item.HoldsChunks() && !shown {
			request := o.Fetch(item.ID, 0, 0)
			requests, b.unshown[request.Part] = append(requests, request), uint32(sealedSize(int(item.Size)))
		}
	}
	if requests == nil {
		b.FailShow()
	}
	return requests
}

// AwaitsShow reports whether those have yet to be answered.
func (b *Mailbox) AwaitsShow() bool { return b.candidate != nil }

// TakeShown reports whether a range answers one of them.
func (b *Mailbox) TakeShown(r *wire.Range) bool {
	size, asked := b.unshown[r.Part]
	if !asked || len(r.Data) > 0 {
		return false
	}
	delete(b.unshown, r.Part)
	switch k := b.candidate; {
	case k == nil:
	case r.Slot != k.Head.Slot || r.Size != size:
		b.FailShow()
	case len(b.unshown) == 0:
		b.memory().Supplier, b.candidate = k, nil
		b.followSupplier(k.ID)
		b.x.replica.Touch()
	}
	return true
}

// FailShow gives up the candidate, and all that the mailbox has shown of its deposit before.
func (b *Mailbox) FailShow() {
	k, memory := b.candidate, b.memory()
	if memory.Supplier != nil && memory.Supplier.ID == k.ID {
		memory.Supplier = nil
	}
	b.failedAt[k.Head.Slot], b.candidate, b.mustReread = k.Head.Counter, nil, true
	b.failedShows++
}
