package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/records"
)

// A device that rests on a checkpoint which another has refuted shows the same head and
// other records. The one that refuted it writes a correction: a checkpoint of its own
// records, with all else that the refuted one has as held values. A device takes any
// correction that accounts for its values, and otherwise corrects it in turn. Each round
// adds values, so this ends.

// refute notes that a checkpoint does not match this device's history.
func (r *Replica) refute(k *act, n *history.Node, accuse bool) {
	if accuse && !n.Local && !slices.Contains(r.state.Accused, k.Hash) {
		r.state.Accused = append(r.state.Accused, k.Hash)
	}
	r.state.Refuted = append(r.state.Refuted, k.Hash)
	if r.Touch(); !n.Local {
		r.reject(errCheckpoint)
	} else if k == r.checkpoints[len(r.checkpoints)-1] {
		r.state.Purge = r.state.Pos // It may have been for a purge.
	}
}

// holdsBack reports whether this device holds back an edit that a checkpoint may have applied.
func (r *Replica) holdsBack(k *act) bool {
	applies := r.applier()
	return slices.ContainsFunc(r.graph.Log(), func(n *history.Node) bool { return n.Kind == format.Edit && !applies(n) && k.set().Has(n.Ref) })
}

// disputed returns the refuted checkpoints that a peer rests on.
func (r *Replica) disputed() []*act {
	return slices.DeleteFunc(slices.Clone(r.checkpoints), func(k *act) bool {
		return !slices.Contains(r.state.Refuted, k.Hash) || r.adoptedBy(k.Hash) == nil || r.spent(k)
	})
}

// correctsBase reports whether a paired device has written k in place of a base of this one's.
func (r *Replica) correctsBase(k *act) bool {
	return r.roster.Get(k.Author).Paired() && slices.ContainsFunc(k.Op.After, func(h format.Hash) bool { return slices.Contains(r.state.Bases, h) })
}

// corrected returns the records to put in a checkpoint, and the disputed ones that it corrects.
func (r *Replica) corrected() (state *records.State, after []format.Hash, err error) {
	if state, err = r.Records(); err != nil {
		return nil, nil, err
	}
	for _, k := range r.disputed() {
		r.records, after = nil, append(after, k.Hash)
		if !r.holdsChunks(snapshotChunks(k)) {
			continue
		}
		if theirs, _, unreadable := r.replay([]*act{k}, nil); unreadable == nil {
			state.Hold(theirs)
		}
	}
	return state, after, nil
}

// dispute raises the alarm for disputed checkpoints, and calls for their correction.
func (r *Replica) dispute() {
	for _, k := range r.disputed() {
		if i := slices.Index(r.state.Accused, k.Hash); i >= 0 {
			r.state.Accused = slices.Delete(r.state.Accused, i, i+1)
			r.Report(Finding{Kind: Disputed, Devices: []format.DeviceID{k.Author}})
		}
		// Another device's correction may never come whole.
		corrects := func(o *act) bool {
			return o.Author == r.id && slices.Contains(o.Op.After, k.Hash) && !slices.Contains(r.state.Refuted, o.Hash)
		}
		if !slices.ContainsFunc(r.checkpoints, corrects) {
			r.state.Purge = r.state.Pos
		}
	}
}
