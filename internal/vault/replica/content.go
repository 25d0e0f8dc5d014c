package replica

import (
	"errors"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/lineage"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/snapshot"
	"keystead.example/keystead/internal/vault/txn"
)

var errUnreadable = errors.New("an edit that does not decrypt")

// Records returns the merged records. They are valid until the next input.
func (r *Replica) Records() (*records.State, error) {
	if _, err := r.BeginRecords(); err != nil {
		return nil, err
	}
	if r.records.Complete(); r.records.Unordered() {
		r.records = nil
		return r.Records()
	}
	r.adoptPurges()
	return r.records, nil
}

// BeginRecords returns most of the work that Records has to do, or nil if that is done or
// handed out. The work touches nothing of the core's, which may take input meanwhile.
func (r *Replica) BeginRecords() (work func(), err error) {
	switch {
	case r.author == nil:
		err = ErrLocked
	case r.state.Joining != nil:
		err = ErrJoining
	default:
		if r.FinishChecks(); r.records == nil && r.lineage.StartsFromRot(r.checkpoints.Active()) {
			err = chunks.ErrRotted // To read it would fail the step, and keep the device from fetching it.
		} else if r.records == nil {
			work, err = r.beginRecords()
		}
	}
	return work, err
}

// beginRecords merges the active checkpoints, and the edits outside them.
func (r *Replica) beginRecords() (work func(), err error) {
	begun, err := r.beginReplay(r.checkpoints.Active(), r.lineage.Outside(r.checkpoints.Active()), r.lineage.JudgeNow())
	r.records, r.unreadable, r.old.merged = begun.state, begun.unreadable, begun.old
	if err != nil || r.checkpoints.Holes().Digest == nil && !r.showsAhead() && !r.checkpoints.MayRegain() {
		return begun.work, err
	}
	r.records.Complete()
	r.doWithoutHoles(r.records)
	if r.showGivenUp(); r.checkpoints.MayRegain() {
		r.regainOldValues(r.records)
	}
	return nil, r.tx.Err()
}

// replay merges checkpoints, and the edits and seals among nodes. It also counts those that it can still expect to read.
func (r *Replica) replay(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, applies func(format.Ref) bool) (*records.State, int, error) {
	done, err := r.replayAs(checkpoints, nodes, lineage.Judge{Applies: applies, OldCuts: r.lineage.OldCuts()})
	return done.state, done.unreadable, err
}

func (r *Replica) replayAs(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, by lineage.Judge) (replaying, error) {
	begun, err := r.beginReplay(checkpoints, nodes, by)
	if err == nil {
		begun.state.Complete()
	}
	return begun, err
}

// replaying is a replay that lacks only its work.
type replaying struct {
	state      *records.State
	work       func()
	unreadable int
	old        *legacy.Merged // nil in a vault that version 2 made
}

func (r *Replica) beginReplay(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, by lineage.Judge) (out replaying, err error) {
	from, err := r.readAtOnce(by.Applies).inputs(checkpoints, nodes)
	if err != nil {
		return replaying{}, err
	}
	bases, batches := from.bases, from.batches
	out.unreadable = from.unreadable
	begin := records.Begin
	if r.trust.BeganOld() {
		old, unreadable := r.mergeOld(checkpoints, bases, nodes, by)
		if r.tx.Err() != nil {
			return replaying{}, r.tx.Err()
		}
		out.old, out.unreadable, begin = old, out.unreadable+unreadable, old.Begin
	}
	out.state, out.work, err = begin(bases, batches)
	return out, err
}

func (r *Replica) openEdit(n *history.Node, body []byte, held bool) (records.Batch, error) {
	data, err := r.keys.Open(r.local.ContentContext("body", n.Author), body)
	return batch(n, held, data), err
}

func batch(n *history.Node, held bool, plaintext []byte) records.Batch {
	b := records.Batch{Origin: local.OriginOf(n), Held: held, Body: plaintext}
	if n.Original != nil {
		b.Original = *n.Original
	}
	return b
}

// merge brings the records up to date with a new edit, if they are in memory.
func (r *Replica) merge(n *history.Node, body []byte) {
	r.glance.state = nil // The edit may be a purge.
	r.tx.Mark(txn.Records)
	r.state.Uncounted = r.state.Uncounted || !r.merged()
	switch {
	case r.records == nil:
	case n.Original != nil && (r.local.Graph.Holds(*n.Original) || r.trust.BeganOld()):
		r.dropRecords() // Only a replay asks whether a snapshot has seen the original.
	case r.showsAhead():
		r.dropRecords() // Only a replay takes a given-up edit off the lacks.
	case r.checkpoints.Holes().Digest != nil:
		r.dropRecords() // What is salvaged depends on the edits that are there.
	case r.saving != nil:
		r.records.Apply(batch(n, false, r.saving))
	default:
		b, err := r.openEdit(n, body, false)
		if err == nil {
			r.records.Apply(b)
		} else if errors.Is(err, crypt.ErrNoKey) {
			r.unreadable++
		} else {
			r.tx.Reject(errUnreadable)
		}
	}
}

func (r *Replica) snapshotContext() format.Hash { return snapshot.Context(r.self.Vault) }

// merged reports whether the records can be read with no more work.
func (r *Replica) merged() bool {
	return r.records != nil && !r.records.Loading() && !r.records.Unordered()
}

// countRecords remembers the counts that Status shows while locked.
func (r *Replica) countRecords() {
	if !r.merged() {
		return
	}
	r.adoptPurges()
	if newer := r.records.NewerCount(); newer != r.state.Newer {
		r.state.Newer = newer
		r.Touch()
	}
	if _, conflicts, held := r.records.Counts(); conflicts != r.state.Conflicts || held != r.state.Held || r.state.Uncounted {
		r.state.Conflicts, r.state.Held, r.state.Uncounted = conflicts, held, false
		r.Touch()
	}
}

// dropRecords follows a change after which they must be merged anew.
func (r *Replica) dropRecords() {
	r.records, r.state.Uncounted = nil, true
	r.aside.outdate()
}
