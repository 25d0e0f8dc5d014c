package exchange

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// An absent peer's backlog needs to be in a mailbox only once. While a supplier's deposit has it there, this device leaves
// only what is newer. That is a saving and no promise: in any doubt it deposits all. See journal/one-keeper.md.

const (
	// keptFrom is the least backlog that is left to a supplier. A smaller one is worth its second copy.
	keptFrom = 32 << 10
	// leastLeft is how long a supplier's pages must yet last for a reader in a drawer. For others it is half of their week.
	leastLeft = time.Hour
	// confirmedFor is about as long as a sync.
	confirmedFor = 5 * time.Second
)

// mayKeep reports whether a peer's deposit can be relied on. One that is restored or copied may write over it, nobody reads
// a removed one's, and a browser may never come back to it. A device that is always on takes over from one that is not.
func (x *Exchange) mayKeep(p *replica.Peer) bool {
	r := x.replica
	if p == nil || p.Browser != nil || !r.Peers.Vouches(p) || r.Offers.RevisionsForCopyOf(p) != nil || len(p.Stated.Holes) > 0 {
		return false
	}
	wrongClock := p.KnownSkew() != 0 || x.timeTo(p.Stated.Time) > peers.SkewLimit // Its dates would be wrong too.
	return !wrongClock && (p.Stated.Beacon != 0 || !r.Statements.AlwaysOn())
}

// sureUntil returns a time by this device's clock before which no page of a peer's deposit expires, or 0. The head's dates are by its
// writer's clock, which may have been fast. But the head says how long the pages had left, and was written after the statement that it echoes.
func (x *Exchange) sureUntil(d *Deposit) int64 {
	row := d.Stated.Row(x.replica.ID())
	if d.until == 0 || row == nil || row.Echo == 0 {
		return 0
	}
	return d.until - max(d.Stated.Time-min(row.EchoTime, x.replica.Now()), 0)
}

// usable reports whether a supplier can be relied on here. Of two, the one whose pages expire first gives way, so never both.
func (b *Mailbox) usable(k *servers.Supplier) bool {
	r, memory := b.x.replica, b.memory()
	if k == nil || r.IsRestored() || !r.Self().Paired() || !b.x.mayKeep(b.x.Peer(k.ID)) {
		return false
	}
	return k.Incarnation == memory.Receipt.Incarnation && k.Until > memory.KeptUntil && b.x.timeTo(k.Until) <= wire.Retention+peers.SkewLimit
}

// isCurrent reports whether the supplier's slot is as it was when its head was read.
func (b *Mailbox) isCurrent(k *servers.Supplier) bool {
	return b.memory().Receipt.Find(k.Head.Slot).Counter == k.Head.Counter
}

// isConfirmed reports whether the mailbox's supplier was current a moment ago. It answers each edit with a new head, and
// reading all of those would cost more than the edit.
func (b *Mailbox) isConfirmed() bool {
	k := b.memory().Supplier
	if b.isCurrent(k) {
		b.confirmed, b.confirmedAt = k, b.memory().At
	}
	return b.isCurrent(k) || b.confirmed == k && !b.olderThan(confirmedFor, b.confirmedAt)
}

// serves reports whether a supplier's deposit is enough for a peer. It is not if that has spoken since the supplier planned it,
// or has heard from this device since it was relied on: what it then still lacks, all deposit.
func (b *Mailbox) serves(k *servers.Supplier, p *replica.Peer) bool {
	r := b.x.replica
	reader, planned := k.Readers[p.ID]
	if !planned || p.Stated.Counter > reader.Planned || p.Echoed >= reader.From {
		return false
	}
	if p.Stated.Restored || len(p.Hints) > 0 || len(p.Copies) > 0 || r.Offers.RevisionsForCopyOf(p) != nil {
		return false
	}
	left := b.x.timeTo(k.Sure)
	return left > wire.Retention/2 || left > leastLeft && b.x.isInDrawer(p)
}

// keptBy returns those of a plan's pages that a supplier has for all who lack them, unless they are too few.
func (b *Mailbox) keptBy(k *servers.Supplier, plan *Plan) (kept []*Part) {
	if !b.usable(k) {
		return nil
	}
	unserved := slices.DeleteFunc(slices.Clone(b.x.replica.Peers.All()), func(p *replica.Peer) bool { return b.serves(k, p) })
	newer := b.x.replica.Graph().Lacking(k.Frontier, history.Proved)
	for _, p := range plan.Parts {
		if len(p.nodes) > 0 && !p.hasAnyOf(newer) && !slices.ContainsFunc(p.For, func(reader *replica.Peer) bool { return slices.Contains(unserved, reader) }) {
			kept = append(kept, p)
		}
	}
	if sizeOfParts(kept) < keptFrom {
		return nil
	}
	return kept
}

// hasAnyOf reports whether some revisions, in the log's order, have one within the stretch of the log that a page spans.
func (p *Part) hasAnyOf(nodes []*history.Node) bool {
	i, _ := slices.BinarySearchFunc(nodes, p.nodes[0], history.ByPos)
	return i < len(nodes) && nodes[i].Pos <= p.nodes[len(p.nodes)-1].Pos
}

// BesideSupplier returns a plan without the pages that this mailbox's supplier has.
func (b *Mailbox) BesideSupplier(plan *Plan) *Plan {
	kept := b.keptBy(b.memory().Supplier, plan)
	if kept == nil {
		return plan
	}
	without := func(parts []*Part) []*Part {
		return slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return slices.Contains(kept, p) })
	}
	return &Plan{Parts: without(plan.Parts), Own: without(plan.Own), Cut: plan.Cut, kept: kept, demand: plan.demand}
}

// HasSupplier reports whether that has left out any.
func (p *Plan) HasSupplier() bool { return p.kept != nil }

// outlastsSupplier reports whether a part of this device's must stay beside the supplier's pages. It was left without them,
// so a sync may have named a later date than theirs.
func (b *Mailbox) outlastsSupplier(id wire.PartID, plan *Plan) bool {
	k, at := b.memory().Supplier, b.memory().Dates[id]
	return plan.HasSupplier() && at <= k.Since && expiry(at) > k.Sure
}

// keeps reports whether a deposit's writer stands by the whole backlog that it has once left complete.
func (d *Deposit) keeps() bool { return d.until != 0 && d.supplier == nil }

// IsAdding reports whether a peer keeps a backlog here, and has more to add to it.
func (b *Mailbox) IsAdding(p *replica.Peer) bool {
	o := b.offers[p.ID]
	return o != nil && o.keeps() && !o.Complete && b.x.mayKeep(p)
}

// followSupplier goes by a peer's latest head.
func (b *Mailbox) followSupplier(id format.DeviceID) {
	memory, o := b.memory(), b.offers[id]
	switch k := memory.Supplier; {
	case k == nil || k.ID != id:
	case o != nil && o.keeps() && o.Slot == k.Head.Slot:
		if k.Until != o.until || k.Sure < o.sure { // An earlier head may have dated the same pages more closely.
			k.Sure = o.sure
		}
		k.Head.Counter, k.Until = o.Stated.Counter+b.offset(id), o.until
	default:
		memory.Supplier = nil
	}
}

// declare has a head say how long its deposit lasts, and on whose it rests.
func (b *Mailbox) declare(w Write, letter *format.Letter) {
	memory := b.memory()
	leans := w.Plan.HasSupplier()
	absent := func(p *Part) bool { return !p.Attachment && !b.Holds(p) && !slices.Contains(w.Inline, p) }
	letter.Complete = !w.Plan.Cut && !slices.ContainsFunc(w.Plan.Parts, absent) && (!leans || b.isConfirmed())
	// A device that is out plans nothing, and a sweep must not take that to mean that it had nothing to leave.
	letter.Complete = letter.Complete && b.x.replica.Self().Paired()
	if leans || w.Plan.Cut || sizeOfParts(pagesOf(w.Plan.Parts)) < keptFrom {
		memory.KeptUntil = 0
	} else if letter.Complete {
		memory.KeptUntil = b.lastsUntil(w)
	}
	if letter.Until = memory.KeptUntil; letter.Complete {
		letter.Until = b.lastsUntil(w)
	}
	if leans {
		letter.Supplier = new(memory.Supplier.ID)
		if len(w.Due) > 0 && !b.isConfirmed() {
			b.wanted = []format.DeviceID{memory.Supplier.ID} // The answer then says whether it still keeps them.
		}
	}
}

// lastsUntil returns when the first page expires of those that a write leaves, or rests on.
func (b *Mailbox) lastsUntil(w Write) int64 {
	until := expiry(b.x.replica.Now())
	for _, p := range pagesOf(w.Plan.Parts) {
		if b.Holds(p) && !slices.Contains(w.Inline, p) {
			until = min(until, expiry(b.dateOf(p)))
		}
	}
	if w.Plan.HasSupplier() {
		until = min(until, b.memory().Supplier.Sure)
	}
	return until
}

// pagesOf returns the parts that a password may wait for.
func pagesOf(parts []*Part) []*Part {
	return slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return p.Attachment })
}
