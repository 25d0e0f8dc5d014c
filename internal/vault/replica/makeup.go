// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Holes are given up when no paired device has their edits. A device may have one after all: from a backup, after a
// long absence, or from its attic. It merges the edit as its author signed it, and writes a checkpoint that lacks less.
// So the edit applies or is held as it always would have, and whatever has replaced or purged it since still does.

// recovered is what this device has of the edits that the records lack.
type recovered struct {
	// snapshots are superseded checkpoints that have some of them, and edits the others.
	snapshots []*checkpoint.Checkpoint
	edits     []*history.Node
	// awaitsKey says that one more is stored, whose key has yet to come.
	awaitsKey bool
}

func (g recovered) any() bool { return g.snapshots != nil || g.edits != nil }

// findGivenUp must be called while unlocked.
func (r *Replica) findGivenUp() (found recovered) {
	state, err := r.Records()
	if err != nil || r.checkpoints.StillWithout() == nil {
		return found
	}
	covered := r.checkpoints.SetOf(r.checkpoints.Active()...)
	lacked := slices.DeleteFunc(state.Lacks(), func(ref format.Ref) bool { return !covered.Has(ref) })
	for _, k := range slices.Backward(r.checkpoints.Usable()) {
		set := r.checkpoints.SetOf(k)
		if slices.Contains(r.checkpoints.Active(), k) || !slices.ContainsFunc(lacked, set.Has) {
			continue
		}
		earlier, _, err := r.replay([]*checkpoint.Checkpoint{k}, nil, r.checkpoints.Applier())
		if err != nil {
			continue
		}
		has := func(ref format.Ref) bool { return set.Has(ref) && !earlier.DoesWithout(ref) }
		if slices.ContainsFunc(lacked, has) {
			found.snapshots, lacked = append(found.snapshots, k), slices.DeleteFunc(lacked, has)
		}
	}
	for _, ref := range lacked {
		n := r.local.Graph.Get(ref.Hash)
		if n == nil || n.Kind != format.Edit {
			continue
		}
		body := r.local.Body(n)
		if _, err := r.openEdit(n, body, false); err == nil {
			found.edits = append(found.edits, n)
		} else if errors.Is(err, crypt.ErrNoKey) && r.mayComeToRead(n, body) {
			found.awaitsKey = true
		}
	}
	return found
}

// searchGivenUp works out whether this device owes the vault such a checkpoint. If not, it may erase.
func (r *Replica) searchGivenUp() {
	if r.owesGivenUp = false; r.checkpoints.StillWithout() == nil || !r.canCopy() {
		return
	}
	found := r.findGivenUp()
	if r.owesGivenUp = found.any(); r.owesGivenUp {
		r.checkpoints.ForgetSearches()
	} else if !found.awaitsKey {
		r.checkpoints.MarkSearched()
	}
}

func (r *Replica) canCopy() bool { return r.writable() == nil && !r.IsRestored() }

// scopeWith returns the whole history, with some edits that had been given up.
func (r *Replica) scopeWith(found recovered) *scope {
	merged, err := r.replayAs(slices.Concat(r.checkpoints.Active(), found.snapshots), slices.Concat(r.lineage.Outside(r.checkpoints.Active()), found.edits), r.lineage.JudgeNow())
	if err != nil {
		return nil
	}
	r.doWithoutHoles(merged.state)
	return &scope{frontier: r.local.Graph.Frontier(), replaying: merged, makesUp: true}
}

// showsAhead reports whether the records have the given-up edits that are stored, ahead of any checkpoint. A restored
// device signs none until a peer has refilled it, and that peer may never come.
func (r *Replica) showsAhead() bool { return r.IsRestored() && r.checkpoints.StillWithout() != nil }

// showGivenUp merges those edits into the records.
func (r *Replica) showGivenUp() {
	if !r.showsAhead() {
		return
	}
	if found := r.findGivenUp(); found.any() {
		if s := r.scopeWith(found); s != nil {
			r.records = s.state
		}
	}
}

// restoredChanged follows the start or the end of being restored.
func (r *Replica) restoredChanged() {
	if r.checkpoints.StillWithout() != nil {
		r.dropRecords()
		r.tx.Mark(txn.Records)
	}
}
