package replica

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/records"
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
	case r.records == nil:
		r.records, work, r.unreadable, err = r.beginReplay(r.bases(), r.graph.Log())
	}
	return work, err
}

// replay merges checkpoints and the edits among nodes. It also counts the edits whose
// key it can still expect.
func (r *Replica) replay(checkpoints []*act, nodes []*history.Node) (state *records.State, unreadable int, err error) {
	if state, _, unreadable, err = r.beginReplay(checkpoints, nodes); err == nil {
		state.Complete()
	}
	return state, unreadable, err
}

func (r *Replica) beginReplay(checkpoints []*act, nodes []*history.Node) (state *records.State, work func(), unreadable int, err error) {
	var bases []records.Base
	var opened []*act
	for _, k := range checkpoints {
		if base, err := r.openBase(k, checkpoints); err == nil {
			bases, opened = append(bases, base), append(opened, k)
		} else if !r.worthless(k) {
			return nil, nil, 0, err
		}
	}
	edits := slices.DeleteFunc(slices.Clone(nodes), func(n *history.Node) bool { return n.Kind != format.Edit })
	bodies := make([]*content, len(edits))
	for i, n := range edits {
		bodies[i] = &content{key: posKey(n.Pos), author: n.Author, size: n.Size}
	}
	if r.unseal(kv.Bodies, "body", bodies); r.err != nil {
		return nil, nil, 0, r.err
	}
	applies, batches := r.applier(), make([]records.Batch, 0, len(edits))
	for i, n := range edits {
		if body := bodies[i]; body.err == nil {
			b := batch(n, !applies(n), body.data)
			b.Repeat = needless(checkpoints, n.Carries)
			batches = append(batches, b)
		} else if errors.Is(body.err, crypt.ErrNoKey) && (r.roster.Get(n.Author).Paired() || r.expectsKey(body.data)) {
			unreadable++
		}
	}
	if state, work, err = records.Begin(bases, batches); err != nil {
		var needed []records.Base
		for i, base := range bases {
			if base.Check() == nil || !r.worthless(opened[i]) {
				needed = append(needed, base)
			}
		}
		state, work, err = records.Begin(needed, batches)
	}
	return state, work, unreadable, err
}

// content is a stored body or chunk, and what came of opening it.
type content struct {
	key    []byte
	author format.DeviceID
	size   int

	data         []byte // still sealed if err is crypt.ErrNoKey
	err, readErr error
}

// unseal reads and decrypts contents on all processors.
func (r *Replica) unseal(t kv.Table, label string, all []*content) {
	const leastShare = 128 << 10
	size := 0
	for _, x := range all {
		size += x.size
	}
	parallel.Share(all, size/leastShare, func(share iter.Seq2[int, *content]) {
		opener := r.keys.Opener()
		for _, x := range share {
			var plain []byte
			x.data, x.readErr = r.own(t, x.key)
			if plain, x.err = opener.OpenInPlace(r.contentContext(label, x.author), x.data); x.err == nil {
				x.data = plain
			}
		}
	})
	for _, x := range all {
		r.fail(x.readErr)
	}
}

// worthless reports whether an unreadable checkpoint is one that a thief has left, so
// that the vault must go on without it.
func (r *Replica) worthless(k *act) bool {
	awaited := func(h format.Hash) bool { return r.expectsKey(r.get(kv.Chunks, h[:])) }
	return r.err == nil && !r.roster.Get(k.Author).Paired() && !slices.ContainsFunc(snapshotChunks(k), awaited)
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

// merge brings the records up to date with a new edit, if they are in memory.
func (r *Replica) merge(n *history.Node, body []byte) {
	r.out.Changed = true
	r.state.Uncounted = r.state.Uncounted || !r.merged()
	switch {
	case r.records == nil:
	case n.Carries != nil && needless(r.bases(), n.Carries):
		r.records = nil
	case n.Original != nil && r.graph.Holds(*n.Original):
		r.records = nil // Only a replay asks whether a snapshot has seen the original.
	case r.saving != nil:
		r.records.Apply(batch(n, false, r.saving))
	default:
		b, err := r.openEdit(n, body, false)
		if err == nil {
			r.records.Apply(b)
		} else if errors.Is(err, crypt.ErrNoKey) {
			r.unreadable++
		} else {
			r.reject(errUnreadable)
		}
	}
}

// openBase decrypts k, one of all the checkpoints that are to be merged.
func (r *Replica) openBase(k *act, all []*act) (records.Base, error) {
	base := records.Base{Lifted: r.lifter(k)}
	base.Saw = func(o records.Origin) bool {
		set, ref := k.set(), format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev}
		// Of two long branches, neither base can tell which old changes they share. Keeping them loses nothing.
		departs := func(other *act) bool { return set.Departs(other.set(), o.Author) }
		return set.Has(ref) && (set.Traces(ref) || !slices.ContainsFunc(all, departs))
	}
	var chunks []*content
	for _, h := range snapshotChunks(k) {
		chunks = append(chunks, &content{key: h[:], author: k.Author, size: r.chunks[h]})
	}
	if r.unseal(kv.Chunks, "snapshot", chunks); r.err != nil {
		return base, r.err
	}
	var pieces [][]byte
	for _, chunk := range chunks {
		if chunk.err != nil {
			return base, fmt.Errorf("the vault's checkpoint cannot be read: %w", chunk.err)
		}
		pieces = append(pieces, chunk.data)
	}
	base.Snapshot = bytes.Join(pieces, nil)
	return base, nil
}

// lifter returns the test of whether an edit that a checkpoint held has come to apply. Its
// answer is that which applier gave before the edit was erased.
func (r *Replica) lifter(k *act) func(records.Origin) bool {
	roster, bases, roots := r.lastRoster(), append(r.bases(), k), map[format.DeviceID][]format.Ref{}
	return func(o records.Origin) bool {
		m := roster.Get(o.Author)
		if m == nil || m.Paired() {
			return m != nil
		}
		if _, ok := roots[m.ID]; !ok {
			// Only a tip that the checkpoint did not know of can apply what it held.
			applied := appliedIn(k, m.ID)
			roots[m.ID] = slices.DeleteFunc(r.graph.Roots(m.ID, m.Kept, k.set()), func(t format.Ref) bool { return slices.Contains(applied, t) })
		}
		return slices.ContainsFunc(roots[m.ID], func(t format.Ref) bool {
			return t.Hash == o.Rev || t.Seq > o.Seq && !slices.ContainsFunc(bases, func(b *act) bool { return b.apart(t, o.Rev) })
		})
	}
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
	if newer := r.records.NewerCount(); newer != r.state.Newer {
		r.state.Newer = newer
		r.Touch()
	}
	if _, conflicts, held := r.records.Counts(); conflicts != r.state.Conflicts || held != r.state.Held || r.state.Uncounted {
		r.state.Conflicts, r.state.Held, r.state.Uncounted = conflicts, held, false
		r.Touch()
	}
}
