package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
)

// The history under the line outlasts a store: it is in a backup, and a peer sends it again to a folder that is
// paired anew. So the line goes along, and gets a new floor. That is also how the second release's line is taken over.

// settleLine keeps the line from rising above the checkpoint that has just taken the floor's place.
func (r *Replica) settleLine() {
	if line := r.line(); !r.local.Graph.HoldsAll(line.Tips) {
		line.Tips = r.local.Graph.HeldPart(line.Tips)
		r.saveLine(line)
	}
}

// inheritLine takes over the line of this folder's earlier store, which must be unlocked.
func (r *Replica) inheritLine(old *Replica) {
	line := old.finality().finalLine
	if line.Tips == nil && line.Ended == nil {
		return
	}
	// Without a floor, it would hide the living records from a later undo.
	if state, err := old.Records(); err == nil {
		r.saveLine(line)
		r.attic.StoreFrom(old.floorOf(state), attic.NotYet)
	}
}

// upgradeLine redraws the second release's line, once that can be done.
func (r *Replica) upgradeLine() {
	if r.author != nil && r.oldLine != nil {
		r.redrawLine()
	}
}

// redrawLine gives a floor to a line that has come without one.
func (r *Replica) redrawLine() {
	r.review()
	line := r.finality().finalLine
	upTo := r.oldLine
	if upTo == nil && line.Tips == nil {
		return
	}
	line.Tips = slices.Clone(line.Tips)
	for _, n := range r.local.Graph.Log() {
		if n.Kind.HasValues() && checkpoint.StoredBy(n.Pos, upTo) {
			line.Tips = append(line.Tips, n.Ref)
		}
	}
	slices.SortFunc(line.Tips, format.Ref.Compare)
	line.Tips = r.local.Graph.Ends(slices.Compact(line.Tips))
	if r.saveLine(line); !r.StoresFinalHistory() {
		return
	}
	// The records as they were at the line, since some may have been purged after it.
	final := r.finality()
	inputs := r.checkpoints.Latest(slices.DeleteFunc(slices.Clone(r.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return !k.Base && !history.HasAll(final.set, k.Parents) }))
	edits := slices.DeleteFunc(r.lineage.Outside(inputs), func(n *history.Node) bool { return !final.set.Has(n.Ref) })
	merged, err := r.replayAs(inputs, edits, r.lineage.JudgeNow())
	_, unread, locked := r.readAll(edits)
	if err != nil || locked != nil || merged.unreadable > len(unread) {
		r.saveLine(finalLine{Ended: line.Ended}) // To keep too much is better than to lose a living record.
		return
	}
	line.Unread = slices.Concat(line.Unread, unread)
	r.saveLine(line)
	r.attic.StoreFrom(r.floorOf(merged.state), attic.NotYet)
}
