package core

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/records"
)

// orphan is an edit that fell under a checkpoint's floor without being in it: its
// author was restored from a backup, and used the same sequence numbers again.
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

func (c *Core) rescueOrphans(k *act) {
	applies := c.applier()
	for _, author := range c.graph.Authors() {
		floor := history.TopOf(k.Parents, author)
		exact := !slices.ContainsFunc(k.Parents, func(t format.Ref) bool { return t.Author == author && !c.graph.Holds(t) })
		included := c.graph.Cover(author, k.Parents, history.Proved)
		for _, n := range c.graph.Chain(author) {
			orphaned, doubtful := !included.Has(n), false
			if k.traces(n.Ref) {
				orphaned = k.misses(n.Ref)
			} else if orphaned && !exact {
				// Across a gap, only the edits that never left this device are in danger.
				acked, older := n.Pos <= c.state.Acked, n.Time <= k.Time
				orphaned, doubtful = n.Local && (!acked || !older), acked || older
			}
			if n.Kind != format.Edit || n.Seq > floor || !orphaned {
				continue
			}
			o := orphan{Ref: n.Ref, Time: n.Time, Body: c.body(n), Chunks: n.Chunks, Held: !applies(n), Doubtful: doubtful}
			c.orphans = append(c.orphans, o)
			c.put(Orphans, n.Hash[:], format.Encode(&o))
		}
	}
}

// reissueOrphans writes the orphans again: as edits, or if doubtful as held edits.
func (c *Core) reissueOrphans() {
	if len(c.orphans) == 0 || c.state.Restored != 0 {
		return
	}
	var batches [2][]records.Batch
	for _, o := range c.orphans {
		b, err := c.openOrphan(&o)
		if errors.Is(err, crypt.ErrNoKey) {
			return
		}
		if err == nil && o.Doubtful {
			batches[1] = append(batches[1], b)
		} else if err == nil {
			batches[0] = append(batches[0], b)
		}
	}
	for i, draft := range []func(*records.State, []records.Batch) records.Draft{(*records.State).Reissue, (*records.State).Quarantine} {
		state, err := c.Records()
		if err != nil {
			return
		}
		if _, err = c.save(draft(state, batches[i])); err != nil {
			return
		}
	}
	for _, o := range c.orphans {
		c.put(Orphans, o.Ref.Hash[:], nil)
	}
	c.orphans, c.state.Reissued, c.out.StatusChanged = nil, c.state.Pos, true
}
