package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

var errUnreadable = errors.New("an edit that does not decrypt")

// Records returns the merged records. They are valid until the next input.
func (r *Replica) Records() (*records.State, error) {
	if _, err := r.BeginRecords(); err != nil {
		return nil, err
	}
	if r.current.State().Complete(); r.current.State().Unordered() {
		r.current.Replace(nil)
		return r.Records()
	}
	r.summaries.AdoptPurges()
	return r.current.State(), nil
}

// BeginRecords returns most of the work that Records has to do, or nil if that is done or
// handed out. The work touches nothing of the core's, which may take input meanwhile.
func (r *Replica) BeginRecords() (work func(), err error) {
	switch {
	case r.local.Locked:
		err = local.ErrLocked
	case r.state.Joining != nil:
		err = local.ErrJoining
	default:
		if r.background.FinishChecks(); r.current.State() == nil && r.lineage.StartsFromRot(r.checkpoints.Active()) {
			err = local.ErrRotted // To read it would fail the step, and keep the device from fetching it.
		} else if r.current.State() == nil {
			work, err = r.beginRecords()
		}
	}
	return work, err
}

// beginRecords merges the active checkpoints, and the edits outside them.
func (r *Replica) beginRecords() (work func(), err error) {
	begun, err := r.reader.BeginReplay(r.checkpoints.Active(), r.lineage.Outside(r.checkpoints.Active()), r.lineage.JudgeNow())
	r.current.Use(begun.State, begun.Unreadable)
	r.current.UseOld(begun.Old)
	if err != nil || r.checkpoints.Holes().Digest == nil && !r.basis.ShowsAhead() && !r.checkpoints.MayRegain() {
		return begun.Work, err
	}
	r.current.State().Complete()
	r.reader.DoWithoutHoles(r.current.State())
	if r.repairer.ShowGivenUp(); r.checkpoints.MayRegain() {
		r.reader.RegainOldValues(r.current.State())
	}
	return nil, r.tx.Err()
}

// merge brings the records up to date with a new edit, if they are in memory.
func (r *Replica) merge(n *history.Node, body []byte) {
	r.background.ForgetGlance() // The edit may be a purge.
	r.tx.Mark(txn.Records)
	r.current.DoubtCounts(!r.current.Merged())
	switch {
	case r.current.State() == nil:
	case n.Original != nil && (r.local.Graph.Holds(*n.Original) || r.trust.BeganOld()):
		r.current.Drop() // Only a replay asks whether a snapshot has seen the original.
	case r.basis.ShowsAhead():
		r.current.Drop() // Only a replay takes a given-up edit off the lacks.
	case r.checkpoints.Holes().Digest != nil:
		r.current.Drop() // What is salvaged depends on the edits that are there.
	case r.saving != nil:
		r.current.State().Apply(content.BatchOf(n, false, r.saving))
	default:
		b, err := r.reader.OpenEdit(n, body, false)
		if err == nil {
			r.current.State().Apply(b)
		} else if errors.Is(err, crypt.ErrNoKey) {
			r.current.NoteUnreadable()
		} else {
			r.tx.Reject(errUnreadable)
		}
	}
}

// countRecords remembers the counts that Status shows while locked.
func (r *Replica) countRecords() {
	if !r.current.Merged() {
		return
	}
	r.summaries.AdoptPurges()
	r.current.TakeCounts()
}

// Shown is Records as the owner is to read and edit them: with all of each edit, or none, and with those that damage has stranded.
func (r *Replica) Shown() (*records.State, error) {
	if _, err := r.Records(); err != nil {
		return nil, err
	}
	parts, _ := r.unfinished.Hidden()
	stranded := r.carried.Stranded()
	return r.current.ShowOther(len(parts)+len(stranded), func() (*records.State, error) { return r.mergeShown(parts, stranded) })
}

// ShownForMove is Shown for a vault that is being left. It also has, as held, the edits that came without their parents.
// They would wait here for a peer's answer, and the next vault has no other way to get them.
func (r *Replica) ShownForMove() (*records.State, error) {
	shown, err := r.Shown()
	orphans := r.carried.Orphans()
	if err != nil || len(orphans) == 0 {
		return shown, err
	}
	parts, _ := r.unfinished.Hidden()
	orphans = slices.DeleteFunc(orphans, func(o carried.Entry) bool { return !o.IsEdit() || r.local.Graph.Holds(o.Ref) })
	return r.mergeShown(parts, append(r.carried.Stranded(), orphans...))
}

// mergeShown merges the history without the parts of unfinished edits, and with some carried edits.
func (r *Replica) mergeShown(parts []*history.Node, more []carried.Entry) (*records.State, error) {
	before := r.checkpoints.Latest(slices.DeleteFunc(slices.Clone(r.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return r.basis.CoversAny(parts, k) }))
	nodes := slices.DeleteFunc(r.lineage.Outside(before), func(n *history.Node) bool { return slices.Contains(parts, n) })
	if snapshots := r.carried.SnapshotsAmong(more); snapshots != nil {
		return r.reader.ReplaySound(before, nodes, snapshots, r.batchesOf(more))
	}
	whole, err := r.reader.ReplayAs(before, nodes, r.lineage.JudgeNow(), r.batchesOf(more)...)
	if err != nil {
		return nil, err
	}
	if r.checkpoints.Holes().Digest != nil {
		r.reader.DoWithoutHoles(whole.State)
	}
	return whole.State, nil
}

// ShownDespiteRot stands in for Shown while that fails with local.ErrRotted. It lacks the records of the rotted pieces, and is only to be read.
func (r *Replica) ShownDespiteRot() (*records.State, error) {
	return r.current.ShowSound(func() (*records.State, error) {
		parts, _ := r.unfinished.Hidden()
		active, stranded := r.checkpoints.Active(), r.carried.Stranded()
		nodes := slices.DeleteFunc(r.lineage.Outside(active), func(n *history.Node) bool { return slices.Contains(parts, n) })
		return r.reader.ReplaySound(active, nodes, r.carried.SnapshotsAmong(stranded), r.batchesOf(stranded))
	})
}

// batchesOf decrypts those of some carried edits that it has the keys for.
func (r *Replica) batchesOf(edits []carried.Entry) (batches []records.Batch) {
	for _, o := range edits {
		n := &history.Node{Link: format.Link{Ref: o.Ref}, Time: o.Time, Original: o.Original}
		if b, err := r.reader.OpenEdit(n, o.Body, o.Held); err == nil {
			batches = append(batches, b)
		}
	}
	return batches
}
