package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

// orphan is an edit that a base seems to have and does not: its author was restored or
// cloned, and used the same sequence numbers again, further back than the base's trail goes.
type orphan struct {
	Ref    format.Ref    `cbor:"1,keyasint"`
	Time   int64         `cbor:"2,keyasint"`
	Body   []byte        `cbor:"3,keyasint"`
	Chunks []format.Hash `cbor:"4,keyasint,omitempty"`
	Held   bool          `cbor:"5,keyasint,omitempty"`
	// Doubtful says that the checkpoint may have seen the edit and forgotten it.
	Doubtful bool `cbor:"6,keyasint,omitempty"`
	// Inherited marks an edit of the folder's earlier device, and Delivered one that a peer had acknowledged.
	Inherited bool `cbor:"7,keyasint,omitempty"`
	Delivered bool `cbor:"8,keyasint,omitempty"`
}

// delivered reports whether a peer has stored a local edit. One that has this identity's
// revisions may have taken those of the folder's earlier one for erased.
func (r *Replica) delivered(n *history.Node) bool { return n.Author == r.id && n.Pos <= r.state.Acked }

func (r *Replica) rescueOrphans(k *act) {
	applies, set := r.applier(), k.set()
	for _, author := range r.graph.Authors() {
		exact := !slices.ContainsFunc(k.Parents, func(t format.Ref) bool { return t.Author == author && !r.graph.Holds(t) })
		included := r.graph.Cover(author, k.Parents, history.Proved)
		for _, n := range r.graph.Chain(author) {
			if n.Kind != format.Edit || !set.Has(n.Ref) || included.Has(n) || !exact && set.Traces(n.Ref) {
				continue
			}
			doubtful := false
			if !exact {
				// Across a gap, only the edits that never left this device are in danger.
				acked, older := r.delivered(n), n.Time <= k.Time
				if doubtful = acked || older; !n.Local || acked && older {
					continue
				}
			}
			o := orphan{Ref: n.Ref, Time: n.Time, Body: r.body(n), Chunks: n.Chunks, Held: !applies(n), Doubtful: doubtful}
			r.orphans = append(r.orphans, o)
			r.put(kv.Orphans, n.Hash[:], format.Encode(&o))
		}
	}
}

// reissueOrphans writes the orphans again: as edits, or if doubtful as held edits.
func (r *Replica) reissueOrphans() {
	if len(r.orphans) == 0 || r.state.Restored != 0 {
		return
	}
	for _, o := range r.orphans {
		if _, err := r.openOrphan(&o); errors.Is(err, crypt.ErrNoKey) {
			return
		}
	}
	trial, _, err := r.replay(r.bases(), r.graph.Log())
	if err != nil {
		return
	}
	for _, o := range r.orphans {
		// What has been purged here may be forgotten elsewhere, where a copy would bring it back.
		if b, err := r.openOrphan(&o); err == nil && !o.Inherited {
			before := trial.LiveDigest()
			if trial.Apply(b); trial.LiveDigest() == before {
				continue
			}
		}
		if r.reissue(&o) != nil {
			return
		}
	}
	for _, o := range r.orphans {
		r.put(kv.Orphans, o.Ref.Hash[:], nil)
	}
	r.orphans, r.state.Reissued, r.out.StatusChanged = nil, r.state.Pos, true
}

func (r *Replica) reissue(o *orphan) error {
	var op *format.Op
	if !o.Inherited {
		op = &format.Op{Carries: new(o.Ref)}
	}
	state, err := r.Records()
	if err != nil || op != nil && needless(r.bases(), op.Carries) {
		return err
	}
	if b, unreadable := r.openOrphan(o); unreadable == nil && o.Doubtful {
		_, err = r.save(state.Quarantine([]records.Batch{b}), op)
	} else if unreadable == nil {
		_, err = r.save(state.Reissue([]records.Batch{b}), op)
	}
	return err
}

// needless reports whether a checkpoint includes an orphan after all. It may have seen
// the orphan's values purged, so a copy of them must not apply. orphan may be nil.
func needless(bases []*act, orphan *format.Ref) bool {
	names := func(k *act) bool { return k.set().Names(*orphan) }
	// A base that only seems to have it would take it away from the one that does.
	seems := func(k *act) bool { return k.set().Has(*orphan) && !names(k) }
	return orphan != nil && slices.ContainsFunc(bases, names) && !slices.ContainsFunc(bases, seems)
}
