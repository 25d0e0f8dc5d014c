package erase

import (
	"bytes"
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/txn"
)

// EmptyAttic makes all purges so far final on this device, also those whose history it has yet to erase.
// A locked device can do so only if it has no edit outside its checkpoint. The caller names the attic's files, and
// deletes them after the commit.
func (er *Eraser) EmptyAttic(files ...string) error {
	er.replica.WriteCheckpoint() // The one for a purge that was just made spares a floor.
	er.replica.Review()
	purges, unread, err := er.reader.ReadAll(er.lineage.Outside(er.checkpoints.Active()))
	if err != nil {
		return err
	}
	line := StoredHorizon{Tips: checkpoint.ParentsOf(er.checkpoints.Active())}
	var floor *checkpoint.Erasure
	if purges || len(er.checkpoints.Active()) > 1 || er.checkpoints.UnusableBases() != nil {
		state, err := er.replica.Records()
		if err != nil {
			return err
		}
		line, floor = StoredHorizon{Tips: er.local.Graph.Frontier(), Unread: unread}, er.horizon.FloorOf(state)
		if er.current.OldMerged() != nil {
			line.Old = er.current.OldMerged().MarshalSummary()
		}
		er.local.Purge = er.local.Pos // Only a checkpoint lets this history be erased.
		er.tx.Mark(txn.Upkeep)
	} else if len(er.checkpoints.Active()) == 1 {
		line.Old = bytes.Join(slices.Collect(checkpoint.ContentsOf(er.checkpoints.Active()[0].SummaryChunks(), er.local.ReadChunk)), nil)
	}
	line.Ended = files
	er.horizon.SaveLine(line)
	er.tx.Put(kv.Meta, PurgesKey, nil)
	er.dropFromAttic(func(checkpoint.AtticFile) bool { return true })
	if floor != nil {
		er.attic.StoreFrom(floor, checkpoint.NotYet)
	}
	return er.tx.Err()
}

// The history under the line outlasts a store: it is in a backup, and a peer sends it again to a folder that is
// paired anew. So the line goes along, and gets a new floor. That is also how release 0.4.0's line is taken over.

// UpgradeLine redraws release 0.4.0's line, once that can be done.
func (er *Eraser) UpgradeLine() {
	if !er.local.Locked && er.horizon.OldLine() != nil {
		er.RedrawLine()
	}
}

// RedrawLine gives a floor to a line that has come without one.
func (er *Eraser) RedrawLine() {
	er.replica.Review()
	line := er.horizon.Finality().StoredHorizon
	upTo := er.horizon.OldLine()
	if upTo == nil && line.Tips == nil {
		return
	}
	line.Tips = slices.Clone(line.Tips)
	for _, n := range er.local.Graph.Log() {
		if n.Kind.HasValues() && checkpoint.StoredBy(n.Pos, upTo) {
			line.Tips = append(line.Tips, n.Ref)
		}
	}
	slices.SortFunc(line.Tips, format.Ref.Compare)
	line.Tips = er.local.Graph.Ends(slices.Compact(line.Tips))
	if er.horizon.SaveLine(line); !er.horizon.StoresFinalHistory() {
		return
	}
	// The records as they were at the line, since some may have been purged after it.
	under := er.horizon.Finality()
	inputs := er.checkpoints.Latest(slices.DeleteFunc(slices.Clone(er.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return !k.Base && !history.HasAll(under.Set, k.Parents) }))
	edits := slices.DeleteFunc(er.lineage.Outside(inputs), func(n *history.Node) bool { return !under.Set.Has(n.Ref) })
	merged, err := er.reader.ReplayAs(inputs, edits, er.lineage.JudgeNow())
	_, unread, locked := er.reader.ReadAll(edits)
	if err != nil || locked != nil || merged.Unreadable > len(unread) {
		er.horizon.SaveLine(StoredHorizon{Ended: line.Ended}) // To keep too much is better than to lose a living record.
		return
	}
	line.Unread = slices.Concat(line.Unread, unread)
	er.horizon.SaveLine(line)
	er.attic.StoreFrom(er.horizon.FloorOf(merged.State), checkpoint.NotYet)
}

// Purges lists the purges in the store and the attic that are not final, newest first.
func (er *Eraser) Purges() ([]PurgeNote, error) {
	if er.local.Locked {
		return nil, local.ErrLocked
	}
	er.replica.Review()
	all := append(er.horizon.erasedPurges(), er.horizon.storedPurges(er.local.Graph.Under(er.local.Graph.Frontier()), er.checkpoints.Usable())...)
	slices.SortFunc(all, func(a, b PurgeNote) int { return cmp.Or(cmp.Compare(b.Time, a.Time), a.Rev.Compare(b.Rev)) })
	// One that came with the folder may be in this store's history too.
	return slices.CompactFunc(all, func(a, b PurgeNote) bool { return a.Rev == b.Rev }), er.tx.Err()
}
