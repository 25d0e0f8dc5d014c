// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package repair

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
)

// Holes are given up when no paired device has their edits. A device may have one after all: from a backup, after a
// long absence, or from its attic. It merges the edit as its author signed it, and writes a checkpoint that lacks less.
// So the edit applies or is held as it always would have, and whatever has replaced or purged it since still does.

// Recovered is what this device has of the edits that the records lack.
type Recovered struct {
	// Snapshots are superseded checkpoints that have some of them, and edits the others.
	Snapshots []*checkpoint.Checkpoint
	Edits     []*history.Node
	// awaitsKey says that one more is stored, whose key has yet to come.
	awaitsKey bool
}

func (g Recovered) Any() bool { return g.Snapshots != nil || g.Edits != nil }

// FindGivenUp must be called while unlocked.
func (rp *Repairer) FindGivenUp() (found Recovered) {
	state, err := rp.replica.Records()
	if err != nil || rp.checkpoints.StillWithout() == nil {
		return found
	}
	covered := rp.checkpoints.SetOf(rp.checkpoints.Active()...)
	lacked := slices.DeleteFunc(state.Lacks(), func(ref format.Ref) bool { return !covered.Has(ref) })
	for _, k := range slices.Backward(rp.checkpoints.Usable()) {
		set := rp.checkpoints.SetOf(k)
		if slices.Contains(rp.checkpoints.Active(), k) || !slices.ContainsFunc(lacked, set.Has) {
			continue
		}
		earlier, _, err := rp.reader.Replay([]*checkpoint.Checkpoint{k}, nil, rp.checkpoints.Applier())
		if err != nil {
			continue
		}
		has := func(ref format.Ref) bool { return set.Has(ref) && !earlier.DoesWithout(ref) }
		if slices.ContainsFunc(lacked, has) {
			found.Snapshots, lacked = append(found.Snapshots, k), slices.DeleteFunc(lacked, has)
		}
	}
	for _, ref := range lacked {
		n := rp.local.Graph.Get(ref.Hash)
		if n == nil || n.Kind != format.Edit {
			continue
		}
		body := rp.local.Body(n)
		if _, err := rp.reader.OpenEdit(n, body, false); err == nil {
			found.Edits = append(found.Edits, n)
		} else if errors.Is(err, crypt.ErrNoKey) && rp.access.MayComeToRead(n, body) {
			found.awaitsKey = true
		}
	}
	return found
}

// SearchGivenUp works out whether this device owes the vault such a checkpoint. If not, it may erase.
func (rp *Repairer) SearchGivenUp() {
	if rp.basis.OweGivenUp(false); rp.checkpoints.StillWithout() == nil || !rp.canCopy() {
		return
	}
	found := rp.FindGivenUp()
	if rp.basis.OweGivenUp(found.Any()); rp.basis.OwesGivenUp() {
		rp.checkpoints.ForgetSearches()
	} else if !found.awaitsKey {
		rp.checkpoints.MarkSearched()
	}
}

func (rp *Repairer) canCopy() bool { return rp.replica.Writable() == nil && !rp.local.IsRestored() }

// RecordsWith merges the whole history, with some edits that had been given up.
func (rp *Repairer) RecordsWith(found Recovered) *content.Replayed {
	merged, err := rp.reader.ReplayAs(slices.Concat(rp.checkpoints.Active(), found.Snapshots), slices.Concat(rp.lineage.Outside(rp.checkpoints.Active()), found.Edits), rp.lineage.JudgeNow())
	if err != nil {
		return nil
	}
	rp.reader.DoWithoutHoles(merged.State)
	return &merged
}

// ShowGivenUp merges those edits into the records.
func (rp *Repairer) ShowGivenUp() {
	if !rp.basis.ShowsAhead() {
		return
	}
	if found := rp.FindGivenUp(); found.Any() {
		if s := rp.RecordsWith(found); s != nil {
			rp.current.Replace(s.State)
		}
	}
}
