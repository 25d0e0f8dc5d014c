package replica

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/records"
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
		if r.review(); r.records == nil && r.startsFromRot(r.active) {
			err = chunks.ErrRotted // To read it would fail the step, and keep the device from fetching it.
		} else if r.records == nil {
			work, err = r.beginRecords()
		}
	}
	return work, err
}

// beginRecords merges the active checkpoints, and the edits outside them.
func (r *Replica) beginRecords() (work func(), err error) {
	begun, err := r.beginReplay(r.active, r.outside(r.active), r.judgeNow())
	r.records, r.unreadable, r.old.merged = begun.state, begun.unreadable, begun.old
	if err != nil || r.holes.digest == nil && !r.showsAhead() && !r.mayRegain() {
		return begun.work, err
	}
	r.records.Complete()
	r.doWithoutHoles(r.records)
	if r.showGivenUp(); r.mayRegain() {
		r.regainOldValues(r.records)
	}
	return nil, r.tx.Err()
}

// outside returns the stored revisions that some checkpoints have not merged.
func (r *Replica) outside(checkpoints []*checkpoint) []*history.Node {
	return append(r.graph.Lacking(parentsOf(checkpoints), history.Proved), r.missedSeals(checkpoints...)...)
}

// replay merges checkpoints, and the edits and seals among nodes. It also counts those that it can still expect to read.
func (r *Replica) replay(checkpoints []*checkpoint, nodes []*history.Node, applies func(format.Ref) bool) (*records.State, int, error) {
	done, err := r.replayAs(checkpoints, nodes, judge{applies: applies, oldCuts: r.oldCuts()})
	return done.state, done.unreadable, err
}

func (r *Replica) replayAs(checkpoints []*checkpoint, nodes []*history.Node, by judge) (replaying, error) {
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

func (r *Replica) beginReplay(checkpoints []*checkpoint, nodes []*history.Node, by judge) (out replaying, err error) {
	edits := slices.DeleteFunc(slices.Clone(nodes), func(n *history.Node) bool { return n.Kind != format.Edit })
	var bases []records.Base
	for _, k := range checkpoints {
		snapshot, err := r.openSnapshot(k)
		if err != nil {
			return replaying{}, err
		}
		set := r.setOf(k)
		bases = append(bases, records.Base{
			Snapshot: snapshot,
			Saw:      func(o records.Origin) bool { return set.Has(refOf(o)) },
			Lifted:   func(o records.Origin) bool { return by.applies(refOf(o)) },
		})
	}
	bodies := make([]*content, len(edits))
	for i, n := range edits {
		bodies[i] = &content{key: posKey(n.Pos), context: r.contentContext("body", n.Author), size: n.Size}
	}
	if r.unseal(kv.Bodies, bodies); r.tx.Err() != nil {
		return replaying{}, r.tx.Err()
	}
	batches := make([]records.Batch, 0, len(edits))
	for i, n := range edits {
		if body := bodies[i]; body.err == nil {
			if !allApply(r.followed(n), by.applies) {
				records.Quarantine(body.data)
			}
			batches = append(batches, batch(n, !by.applies(n.Ref), body.data))
		} else if errors.Is(body.err, crypt.ErrNoKey) && r.mayComeToRead(n, body.data) {
			out.unreadable++
		}
	}
	begin := records.Begin
	if r.beganOld() {
		old, unreadable := r.mergeOld(checkpoints, bases, nodes, by)
		if r.tx.Err() != nil {
			return replaying{}, r.tx.Err()
		}
		out.old, out.unreadable, begin = old, out.unreadable+unreadable, old.Begin
	}
	out.state, out.work, err = begin(bases, batches)
	return out, err
}

// content is a stored body or chunk, and what came of opening it.
type content struct {
	key     []byte
	context format.Hash
	size    int

	data         []byte // still sealed if err is crypt.ErrNoKey
	err, readErr error
}

// unseal reads and decrypts contents on all processors.
func (r *Replica) unseal(t kv.Table, all []*content) {
	const leastShare = 128 << 10
	size := 0
	for _, x := range all {
		size += x.size
	}
	parallel.Share(all, size/leastShare, func(share iter.Seq2[int, *content]) {
		opener := r.keys.Opener()
		for _, x := range share {
			var plain []byte
			x.data, x.readErr = r.tx.Copy(t, x.key)
			if plain, x.err = opener.OpenInPlace(x.context, x.data); x.err == nil {
				x.data = plain
			}
		}
	})
	for _, x := range all {
		r.tx.Fail(x.readErr)
	}
}

func (r *Replica) openEdit(n *history.Node, body []byte, held bool) (records.Batch, error) {
	data, err := r.keys.Open(r.contentContext("body", n.Author), body)
	return batch(n, held, data), err
}

func batch(n *history.Node, held bool, plaintext []byte) records.Batch {
	b := records.Batch{Origin: origin(n), Held: held, Body: plaintext}
	if n.Original != nil {
		b.Original = *n.Original
	}
	return b
}

func origin(n *history.Node) records.Origin {
	return records.Origin{Author: n.Author, Seq: n.Seq, Rev: n.Hash, Time: n.Time}
}

func refOf(o records.Origin) format.Ref { return format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev} }

// merge brings the records up to date with a new edit, if they are in memory.
func (r *Replica) merge(n *history.Node, body []byte) {
	r.tx.Mark(txn.Records)
	r.state.Uncounted = r.state.Uncounted || !r.merged()
	switch {
	case r.records == nil:
	case n.Original != nil && (r.graph.Holds(*n.Original) || r.beganOld()):
		r.records, r.state.Uncounted = nil, true // Only a replay asks whether a snapshot has seen the original.
	case r.showsAhead():
		r.records, r.state.Uncounted = nil, true // Only a replay takes a given-up edit off the lacks.
	case r.holes.digest != nil:
		r.records, r.state.Uncounted = nil, true // What is salvaged depends on the edits that are there.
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

func (r *Replica) snapshotContext() format.Hash { return format.Sum("piece", r.self.Vault[:]) }

func (r *Replica) openSnapshot(k *checkpoint) ([]byte, error) {
	var chunks []*content
	for _, h := range k.pieces() {
		chunks = append(chunks, &content{key: h[:], context: r.snapshotContext(), size: r.chunks.Size(h)})
	}
	if r.unseal(kv.Chunks, chunks); r.tx.Err() != nil {
		return nil, r.tx.Err()
	}
	var pieces [][]byte
	for _, chunk := range chunks {
		if chunk.err != nil {
			return nil, fmt.Errorf("the vault's checkpoint cannot be read: %w", chunk.err)
		}
		pieces = append(pieces, chunk.data)
	}
	return bytes.Join(pieces, nil), nil
}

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
