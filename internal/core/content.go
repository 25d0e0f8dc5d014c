package core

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
func (c *Core) Records() (*records.State, error) {
	if _, err := c.BeginRecords(); err != nil {
		return nil, err
	}
	c.records.Complete()
	return c.records, nil
}

// BeginRecords returns most of the work that Records has to do, or nil if that is done or
// handed out. The work touches nothing of the core's, which may take input meanwhile.
func (c *Core) BeginRecords() (work func(), err error) {
	switch {
	case c.author == nil:
		err = ErrLocked
	case c.state.Joining != nil:
		err = ErrJoining
	case c.records == nil:
		c.records, work, c.unreadable, err = c.beginReplay(c.bases(), c.graph.Log())
	}
	return work, err
}

// replay merges checkpoints and the edits among nodes. It also counts the edits whose
// key it can still expect.
func (c *Core) replay(checkpoints []*act, nodes []*history.Node) (state *records.State, unreadable int, err error) {
	if state, _, unreadable, err = c.beginReplay(checkpoints, nodes); err == nil {
		state.Complete()
	}
	return state, unreadable, err
}

func (c *Core) beginReplay(checkpoints []*act, nodes []*history.Node) (state *records.State, work func(), unreadable int, err error) {
	var bases []records.Base
	var opened []*act
	for _, k := range checkpoints {
		if base, err := c.openBase(k, checkpoints); err == nil {
			bases, opened = append(bases, base), append(opened, k)
		} else if !c.worthless(k) {
			return nil, nil, 0, err
		}
	}
	edits := slices.DeleteFunc(slices.Clone(nodes), func(n *history.Node) bool { return n.Kind != format.Edit })
	bodies := make([]*content, len(edits))
	for i, n := range edits {
		bodies[i] = &content{key: posKey(n.Pos), author: n.Author, size: n.Size}
	}
	if c.unseal(kv.Bodies, "body", bodies); c.err != nil {
		return nil, nil, 0, c.err
	}
	applies, batches := c.applier(), make([]records.Batch, 0, len(edits))
	for i, n := range edits {
		if body := bodies[i]; body.err == nil {
			batches = append(batches, records.Batch{Origin: origin(n), Held: !applies(n), Repeat: needless(checkpoints, n.Carries), Body: body.data})
		} else if errors.Is(body.err, crypt.ErrNoKey) && (c.roster.Get(n.Author).Paired() || c.expectsKey(body.data)) {
			unreadable++
		}
	}
	if state, work, err = records.Begin(bases, batches); err != nil {
		var needed []records.Base
		for i, base := range bases {
			if base.Check() == nil || !c.worthless(opened[i]) {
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
func (c *Core) unseal(t kv.Table, label string, all []*content) {
	const leastShare = 128 << 10
	size := 0
	for _, x := range all {
		size += x.size
	}
	parallel.Share(all, size/leastShare, func(share iter.Seq2[int, *content]) {
		opener := c.keys.Opener()
		for _, x := range share {
			var plain []byte
			x.data, x.readErr = c.own(t, x.key)
			if plain, x.err = opener.OpenInPlace(c.contentContext(label, x.author), x.data); x.err == nil {
				x.data = plain
			}
		}
	})
	for _, x := range all {
		c.fail(x.readErr)
	}
}

// worthless reports whether an unreadable checkpoint is one that a thief has left, so
// that the vault must go on without it.
func (c *Core) worthless(k *act) bool {
	awaited := func(h format.Hash) bool { return c.expectsKey(c.get(kv.Chunks, h[:])) }
	return c.err == nil && !c.roster.Get(k.Author).Paired() && !slices.ContainsFunc(snapshotChunks(k), awaited)
}

// applier returns the test of whether an edit applies, or else is held.
func (c *Core) applier() func(*history.Node) bool {
	kept, roster := map[format.DeviceID]history.Cover{}, c.lastRoster()
	return func(n *history.Node) bool {
		author := roster.Get(n.Author)
		if author == nil || author.Paired() || n.Author == c.id {
			return true
		}
		cover, ok := kept[n.Author]
		if !ok {
			cover = c.graph.Cover(n.Author, author.Kept, history.Proved)
			kept[n.Author] = cover
		}
		return cover.Has(n)
	}
}

func (c *Core) openEdit(n *history.Node, body []byte, held bool) (records.Batch, error) {
	data, err := c.keys.Open(c.contentContext("body", n.Author), body)
	return records.Batch{Origin: origin(n), Held: held, Body: data}, err
}

func origin(n *history.Node) records.Origin {
	return records.Origin{Author: n.Author, Seq: n.Seq, Rev: n.Hash, Time: n.Time}
}

// merge brings the records up to date with a new edit, if they are in memory.
func (c *Core) merge(n *history.Node, body []byte) {
	c.out.Changed = true
	c.state.Uncounted = c.state.Uncounted || !c.merged()
	switch {
	case c.records == nil:
	case n.Carries != nil && needless(c.bases(), n.Carries):
		c.records = nil
	case c.saving != nil:
		c.records.Apply(records.Batch{Origin: origin(n), Body: c.saving})
	default:
		b, err := c.openEdit(n, body, false)
		if err == nil {
			c.records.Apply(b)
		} else if errors.Is(err, crypt.ErrNoKey) {
			c.unreadable++
		} else {
			c.reject(nil, errUnreadable)
		}
	}
}

// openBase decrypts k, one of all the checkpoints that are to be merged.
func (c *Core) openBase(k *act, all []*act) (records.Base, error) {
	base := records.Base{Lifted: c.lifter(k)}
	base.Saw = func(o records.Origin) bool {
		set, r := k.set(), format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev}
		// Of two long branches, neither base can tell which old changes they share. Keeping them loses nothing.
		departs := func(other *act) bool { return set.Departs(other.set(), o.Author) }
		return set.Has(r) && (set.Traces(r) || !slices.ContainsFunc(all, departs))
	}
	var chunks []*content
	for _, h := range snapshotChunks(k) {
		chunks = append(chunks, &content{key: h[:], author: k.Author, size: c.chunks[h]})
	}
	if c.unseal(kv.Chunks, "snapshot", chunks); c.err != nil {
		return base, c.err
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
func (c *Core) lifter(k *act) func(records.Origin) bool {
	roster, bases, roots := c.lastRoster(), append(c.bases(), k), map[format.DeviceID][]format.Ref{}
	return func(o records.Origin) bool {
		m := roster.Get(o.Author)
		if m == nil || m.Paired() {
			return m != nil
		}
		if _, ok := roots[m.ID]; !ok {
			// Only a tip that the checkpoint did not know of can apply what it held.
			applied := appliedIn(k, m.ID)
			roots[m.ID] = slices.DeleteFunc(c.graph.Roots(m.ID, m.Kept, k.set()), func(t format.Ref) bool { return slices.Contains(applied, t) })
		}
		return slices.ContainsFunc(roots[m.ID], func(t format.Ref) bool {
			return t.Hash == o.Rev || t.Seq > o.Seq && !slices.ContainsFunc(bases, func(b *act) bool { return b.apart(t, o.Rev) })
		})
	}
}

// merged reports whether the records can be read with no more work.
func (c *Core) merged() bool { return c.records != nil && !c.records.Loading() }

// countRecords remembers the counts that Status shows while locked.
func (c *Core) countRecords() {
	if !c.merged() {
		return
	}
	if _, conflicts, held := c.records.Counts(); conflicts != c.state.Conflicts || held != c.state.Held || c.state.Uncounted {
		c.state.Conflicts, c.state.Held, c.state.Uncounted = conflicts, held, false
		c.touch()
	}
}
