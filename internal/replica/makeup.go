package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

// Holes are given up when no paired device has their edits. A device that comes later, as from a backup, may have
// one after all. The checkpoint covers that edit, so erasing would drop it. The device writes a copy of it first.

// copyGivenUp writes copies of the edits that the active checkpoints have done without, and that this device has.
func (r *Replica) copyGivenUp() {
	if r.stillWithout() == nil && r.holes.digest == nil || !r.canCopy() {
		return
	}
	state, err := r.Records()
	if err != nil {
		return
	}
	h := handing{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
	// All are drafted before any is saved, since saving one may call for merging the records anew.
	var copies []copied
	agreed, applies := r.setOf(r.usedByAll()...), r.applier()
	batches, all := r.givenUp(state)
	// A removed device may have made up a checkpoint to get its late edits signed here. Its remover will not use
	// that. So the copy is held until every peer has agreed that the edit was given up, and is then written again.
	for i, b := range batches {
		batches[i].Held = b.Held || !allApply(b.follows, applies) || !agreed.Has(refOf(b.Origin)) || len(r.provisional) > 0
	}
	if len(r.provisional) == 0 {
		batches = append(batches, r.genuineValues(state)...)
	}
	purged := map[uint64]bool{}
	for _, b := range batches {
		state.NotePurged(b.Body, purged)
	}
	for _, b := range batches {
		o := leftover{Ref: refOf(b.Origin)}
		if b.Original.Seq != 0 {
			o.Original = &b.Original
		}
		if draft, held := state.Copy(b.Body, records.Copying{Hold: b.Held, Links: !b.Held, Purged: purged}); len(draft.Bodies) > 0 {
			h.count(&o, held)
			copies = append(copies, copied{draft, &format.Op{Original: new(o.original()), Follows: b.follows}})
		}
	}
	for _, c := range copies {
		if _, err := r.save(c.draft, c.op); err != nil {
			r.fail(err)
			return
		}
	}
	if copies != nil {
		r.fail(h.announce())
	}
	if all {
		r.markSearched()
	}
}

func (r *Replica) canCopy() bool { return r.writable() == nil && !r.IsRestored() }

// usedByAll returns the usable checkpoints that every peer uses, or has built on.
func (r *Replica) usedByAll() []*checkpoint {
	return slices.DeleteFunc(slices.Clone(r.usable), func(k *checkpoint) bool {
		return slices.ContainsFunc(r.peers, func(p *Peer) bool { return !r.startsFrom(p, k) })
	})
}

// givenUp returns what this device has of the edits that some records lack: whole, or in a superseded snapshot.
// all is false if the key of one has yet to come.
func (r *Replica) givenUp(state *records.State) (batches []find, all bool) {
	all = true
	applies, covered := r.applier(), r.setOf(r.active...)
	erased := map[format.Ref]bool{}
	for _, ref := range state.Lacks() {
		if n := r.graph.Get(ref.Hash); n == nil {
			erased[ref] = true
		} else if n.Kind == format.Edit && covered.Has(ref) {
			body := r.body(n)
			if b, err := r.openEdit(n, body, !applies(ref)); err == nil {
				batches = append(batches, r.found(b, applies, r.followed(n)...))
			} else if errors.Is(err, crypt.ErrNoKey) && r.mayComeToRead(n, body) {
				all = false
			}
		}
	}
	superseded := slices.DeleteFunc(slices.Clone(r.usable), func(k *checkpoint) bool { return slices.Contains(r.active, k) })
	for _, k := range r.latest(superseded) {
		set := r.setOf(k)
		if !slices.ContainsFunc(state.Lacks(), func(ref format.Ref) bool { return erased[ref] && set.Has(ref) }) {
			continue
		}
		if earlier, _, err := r.replay([]*checkpoint{k}, nil, applies); err == nil {
			// What it holds may be only salvaged, as the records' own is.
			known := func(b records.Batch) bool { return b.Held || !erased[refOf(b.Origin)] }
			batches = append(batches, r.foundIn(k, slices.DeleteFunc(earlier.Bare(), known))...)
		}
	}
	return batches, all
}
