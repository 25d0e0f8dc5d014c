package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// What has been called left stays for its week, whatever its readers come to lack later. So it is called that only while
// it leaves some of the quota spare, through which later things pass by turns. See journal/a-promise-has-room.md.

// spareOf returns what must be left beside pages: room for the largest. Attachments leave twice that, for later edits.
func spareOf(quota int) space {
	return space{min(quota/8, format.MaxRevision), planParts / 32}
}

// leaves reports whether some parts fit in a quota with a number of such spares.
func leaves(parts []*Part, quota, spares int) bool {
	spare := spareOf(quota)
	return sizeOfParts(parts)+spares*spare.bytes <= quota && len(parts)+spares*spare.parts <= planParts
}

// promise returns what this device has called left here in the last week.
func (b *Mailbox) promise() servers.Promise {
	if p := b.memory().Promise; b.x.timeTo(p.At).Abs() < wire.Retention {
		return p
	}
	return servers.Promise{}
}

// Honour returns a plan that leaves out nothing which has been called left here.
func (b *Mailbox) Honour(plan *Plan) *Plan {
	d, promise := plan.demand, b.promise()
	if !plan.overflows || promise.At == 0 {
		return plan
	}
	if d.honouring[promise] == nil {
		d.honouring[promise] = b.x.fit(d, b.x.promised(d, promise))
	}
	return d.honouring[promise]
}

// promised returns the parts that have some of what a promise covers. A reader that has come since was promised nothing.
// One that has gone back lacks more than it did, so only the pages count that were needed then.
func (x *Exchange) promised(d *demand, promise servers.Promise) (parts []*Part) {
	later := map[format.Hash]bool{}
	log := x.replica.Graph().Log()
	from, _ := slices.BinarySearchFunc(log, &history.Node{Pos: promise.FilesPos + 1}, history.ByPos)
	for _, n := range log[from:] {
		for _, h := range n.Chunks {
			later[h] = true
		}
	}
	covers := func(p *Part) bool {
		switch {
		case !p.Attachment:
			return len(p.nodes) == 0 || p.nodes[0].Pos <= promise.Pos
		case p.Kind == format.PackItem:
			return promise.FilesPos != 0 && slices.ContainsFunc(p.chunks, func(h format.Hash) bool { return !later[h] })
		}
		return promise.FilesPos != 0 && !later[p.ID]
	}
	wasNeeded := func(p *Part) bool {
		return promise.From != 0 && len(p.nodes) > 0 && p.nodes[len(p.nodes)-1].Pos >= promise.From
	}
	for _, w := range d.wants {
		for _, p := range w.needs {
			if w.reader.Known <= promise.At && (!w.reader.Stated.Restored || wasNeeded(p)) && covers(p) && !slices.Contains(parts, p) {
				parts = append(parts, p)
			}
		}
	}
	return parts
}

// needed returns what a plan's readers are known to lack, whether or not it fits.
func (p *Plan) needed() (parts []*Part) {
	if p.demand == nil {
		return nil
	}
	for _, w := range p.demand.wants {
		for _, part := range w.needs {
			if !slices.Contains(parts, part) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// NoteWhole goes by the mailbox's own list of parts. A head is written before its pages, and an upload may never end.
func (b *Mailbox) NoteWhole(w Write) {
	r, memory, promise := b.x.replica, b.memory(), b.promise()
	needed, quota := w.Plan.needed(), b.Room()
	pages := pagesOf(needed)
	files := slices.DeleteFunc(slices.Clone(needed), func(p *Part) bool { return !p.Attachment })
	filesFit := len(needed) == 0 || leaves(needed, quota, 2)
	if !filesFit {
		earlier := b.x.promised(w.Plan.demand, promise)
		pages = append(pages, slices.DeleteFunc(earlier, func(p *Part) bool { return !p.Attachment })...)
	}
	memory.Whole = servers.Whole{OverQuota: !filesFit}
	if !filesFit && !leaves(pages, quota, 1) || !b.hasPages(w) {
		return
	}
	memory.Whole.Pos, memory.Whole.Until = r.Position(), b.lastsUntil(Write{Plan: w.Plan})
	if memory.Supplier != nil && !w.Plan.HasSupplier() && len(w.Due) > 0 {
		memory.Supplier.Since = r.Now()
	}
	if b.isCovered() && len(b.lacked(pagesOf(w.Plan.Parts))) > 0 {
		memory.Whole.Until = min(memory.Whole.Until, memory.CoveredUntil)
	}
	promise.At, promise.Pos, promise.From = r.Now(), r.Position(), firstPos(pages)
	if len(files) == 0 || filesFit && len(b.lacked(files)) == 0 {
		promise.FilesPos, memory.Whole.FilesUntil = r.Position(), b.filesLastUntil(files)
	}
	if memory.Promise = promise; len(needed) == 0 {
		memory.Promise = servers.Promise{}
	}
}

// firstPos returns the lowest position in some pages, or 0.
func firstPos(pages []*Part) (pos uint64) {
	for _, p := range pages {
		if len(p.nodes) > 0 && (pos == 0 || p.nodes[0].Pos < pos) {
			pos = p.nodes[0].Pos
		}
	}
	return pos
}

// filesLastUntil returns when the first of some attachments expires, or 0 if that is not known.
func (b *Mailbox) filesLastUntil(files []*Part) int64 {
	if len(b.undated(files)) > 0 || b.x.missesOwnFiles() {
		return 0
	}
	until := expiry(b.x.replica.Now())
	for _, p := range files {
		until = min(until, expiry(b.dateOf(p)))
	}
	return until
}

// missesOwnFiles reports whether a peer lacks a chunk that this device has attached, and no longer has. No plan has such a chunk.
func (x *Exchange) missesOwnFiles() bool {
	r := x.replica
	return len(r.Chunks.Missing()) > 0 && slices.ContainsFunc(r.Graph().Chain(r.ID()), func(n *history.Node) bool {
		return slices.ContainsFunc(n.Chunks, func(h format.Hash) bool {
			lacks := func(p *replica.Peer) bool {
				return slices.Contains(p.Wants, h) || history.TopOf(p.Frontier, r.ID()) < n.Seq
			}
			return r.Chunks.Misses(h) && slices.ContainsFunc(r.Peers.All(), lacks)
		})
	})
}

// hasPages reports whether the mailbox has the pages of a write, in this device's slot or in one that it rests on.
func (b *Mailbox) hasPages(w Write) bool {
	uncovered := func(p *replica.Peer) bool { return !b.Covers(p) }
	lacksOwn := slices.ContainsFunc(w.Plan.Own, func(p *Part) bool { return !b.Holds(p) && slices.ContainsFunc(p.For, uncovered) })
	unconfirmed := w.Plan.HasSupplier() && !b.isConfirmed() && !b.isCovered()
	return !lacksOwn && !unconfirmed && len(b.lacked(pagesOf(w.Due))) == 0
}
