package core

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

var errCheckpoint = errors.New("a checkpoint that does not match the history")

// adoptCheckpoints erases history to the newest checkpoint that is safe to rest on.
func (c *Core) adoptCheckpoints() {
	for _, k := range slices.Backward(slices.Clone(c.checkpoints)) {
		if c.checkpoint(k.Hash) == nil || c.spent(k) || slices.Contains(c.state.Refuted, k.Hash) {
			continue
		}
		if !c.graph.Holds(k.Ref()) && c.graph.HoldsAll(k.Parents) && c.attach(k.Revision, false) != nil {
			continue // What can be checked against the history is never taken on trust.
		}
		n, adopters := c.graph.Get(k.Hash), c.adoptedBy(k.Hash)
		switch {
		case n == nil && adopters == nil:
			c.dropCheckpoint(k)
			c.takeStock()
		case !c.holdsChunks(snapshotChunks(k)):
		case adopters != nil && c.state.Joining == nil && !c.granted(c.id, c.get(kv.Chunks, snapshotChunks(k)[0][:])):
			// Resting on a snapshot that it cannot open would take away all its records.
		case n == nil && c.author != nil && c.state.Joining == nil && !c.opens(k):
		case n == nil:
			// The history that it stands for is gone, so there is nothing to check it against.
			c.adopt(k, false)
		case adopters != nil || c.correctsBase(k) || c.ripe(k, n):
			c.adoptIfSound(k, n, adopters)
		}
	}
	c.dispute()
}

// opens reports whether the records could still be read after resting on a checkpoint.
func (c *Core) opens(k *act) bool {
	_, _, err := c.replay([]*act{k}, nil)
	return err == nil
}

// ripe reports whether every peer has confirmed a checkpoint, or has had its time.
func (c *Core) ripe(k *act, n *history.Node) bool {
	unconfirmed := func(p *peer) bool { return c.behind(p) || !c.graph.Covers(p.frontier, n, history.Proved) }
	if !c.roster.Get(k.Author).Paired() {
		return false
	}
	// An edit that exists only here keeps its body, in case it has to be written again.
	if (c.since(n.Stored) > checkpointGrace || !slices.ContainsFunc(c.peers, unconfirmed)) && (len(c.peers) == 0 || !c.aloneUnder(k)) {
		return true
	}
	c.sooner(&c.choresAt, time.Hour)
	return false
}

// aloneUnder reports whether a checkpoint includes an edit of this device's that no peer has acknowledged.
func (c *Core) aloneUnder(k *act) bool {
	acknowledged := c.acknowledger(c.id)
	return slices.ContainsFunc(c.orphans, func(o orphan) bool { return k.set().Has(o.Ref) }) || slices.ContainsFunc(c.graph.Chain(c.id), func(n *history.Node) bool {
		return n.Kind == format.Edit && !acknowledged(n) && k.set().Has(n.Ref)
	})
}

func (c *Core) adoptIfSound(k *act, n *history.Node, adopters []*peer) {
	// Where it swallows a branch, heads agree only once everyone has taken its author's word.
	branches := func() bool {
		return slices.ContainsFunc(c.graph.Log(), func(n *history.Node) bool { return c.swallowed([]*act{k}, n.Ref) })
	}
	switch {
	case n.Local && !slices.ContainsFunc(c.roster.Acts, func(a *format.Revision) bool { return c.acts[a.Hash].pos > k.pos }):
		// Only an act can change what the history under it amounts to.
		c.adopt(k, true)
	case !c.namesHistory(k):
		c.refute(k, n, true)
	case c.author != nil:
		verdict, resembles := c.verify(k)
		// Honest devices may differ in what they hold back.
		suspect := func() bool { return !resembles && !c.holdsBack(k) }
		switch {
		case verdict == equal:
			c.adopt(k, true)
		case verdict == fuller && k.Op.After != nil:
			if suspect() && !n.Local {
				// Either it or what it corrects is false.
				c.find(Finding{Kind: Disputed, Devices: []format.DeviceID{k.Author}})
			}
			c.adopt(k, false)
		case verdict != unknown:
			c.refute(k, n, suspect())
		case adopters != nil && branches():
			c.adopt(k, false) // The keys to check it may come only in revisions that rest on it.
		}
	case c.correctsBase(k) || slices.ContainsFunc(adopters, func(p *peer) bool { return p.ID != k.Author || len(c.peers) == 1 || branches() }):
		// A locked device takes a second member's word, if there is a second.
		c.adopt(k, false)
	}
}

// namesHistory reports whether a checkpoint's trails leave out none of its ancestors.
func (c *Core) namesHistory(k *act) bool {
	set := k.set()
	leavesOut := func(author format.DeviceID) bool {
		cover := c.graph.Cover(author, k.Parents, history.Proved)
		return slices.ContainsFunc(c.graph.Chain(author), func(n *history.Node) bool { return cover.Has(n) && !set.Has(n.Ref) })
	}
	if k.named = k.named || !slices.ContainsFunc(c.graph.Authors(), leavesOut); !k.named {
		return false
	}
	// A correction need not repeat the trails of what it corrects.
	return k.Op.After != nil || !slices.ContainsFunc(c.bases(), func(b *act) bool {
		return c.leadsTo(k.Parents, b.Ref()) && !set.Lists(b.set())
	})
}

// verdict says how a checkpoint compares with this device's own merge of the history under it.
type verdict int

const (
	unknown verdict = iota
	equal
	fuller // it differs, but accounts for every value here
	poorer
)

// verify also reports whether the two differ only in what they hold back, as honest devices may.
func (c *Core) verify(k *act) (v verdict, resembles bool) {
	outside := map[*history.Node]bool{}
	for _, n := range c.graph.Lacking(k.Parents, history.Proved) {
		outside[n] = true
	}
	ours, unreadable, err := c.replay(c.bases(), slices.DeleteFunc(slices.Clone(c.graph.Log()), func(n *history.Node) bool { return outside[n] || !k.set().Has(n.Ref) }))
	if err != nil || unreadable > 0 || ours.Newer() {
		return unknown, false
	}
	// Bases made at the same time as k stay, so it is their union that must match.
	bases := append(slices.DeleteFunc(c.bases(), k.replaces), k)
	theirs, _, err := c.replay(bases, nil)
	if errors.Is(err, crypt.ErrNoKey) || errors.Is(err, records.ErrNewer) {
		return unknown, false
	} else if err != nil {
		return poorer, false
	}
	_, attachments := theirs.Snapshot()
	named := map[format.Hash]bool{}
	for _, b := range bases {
		for _, h := range b.Chunks {
			named[h] = true
		}
	}
	switch {
	case slices.ContainsFunc(attachments, func(h format.Hash) bool { return !named[h] }) || !theirs.Accounts(ours):
		return poorer, theirs.Resembles(ours)
	case theirs.LiveDigest() != ours.LiveDigest():
		return fuller, theirs.Resembles(ours)
	}
	return equal, true
}

func (c *Core) dropCheckpoint(k *act) {
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(o *act) bool { return o == k })
	c.state.Refuted = slices.DeleteFunc(c.state.Refuted, func(h format.Hash) bool { return h == k.Hash })
	c.state.Accused = slices.DeleteFunc(c.state.Accused, func(h format.Hash) bool { return h == k.Hash })
	c.put(kv.Acts, posKey(k.pos), nil)
}

// adopt erases the history under a checkpoint.
func (c *Core) adopt(k *act, verified bool) {
	kept := slices.DeleteFunc(slices.Clone(c.state.Bases), func(h format.Hash) bool { return k.replaces(c.checkpoint(h)) })
	if len(kept) >= format.MaxBases {
		return
	}
	c.rescueOrphans(k)
	old, own := c.graph, c.trail(c.id)
	if top := history.TopOf(k.Parents, c.id); top > old.Top(c.id) {
		c.state.Hearsay = top
	}
	c.nextPos() // The head may change, and the mark must not show two at one position.
	c.state.Bases = slices.Concat(kept, []format.Hash{k.Hash})
	slices.SortFunc(c.state.Bases, format.Hash.Compare)
	c.graph = c.emptyGraph()
	c.changes++
	for _, n := range old.Log() {
		if !c.graph.InBase(n.Ref) {
			_, err := c.graph.Add(n)
			if c.fail(err); n.Seq <= c.graph.Floor(n.Author) && c.addsToAlarm(n) {
				c.equivocated(nil, n) // The checkpoint has another revision with this number.
			}
			continue
		}
		c.put(kv.Log, posKey(n.Pos), nil)
		if !n.Kind.IsAct() {
			c.put(kv.Bodies, posKey(n.Pos), nil)
		}
		if n.Author == c.id && n.Kind != format.Edit {
			c.state.Upkeep[n.Author]++
		}
	}
	if c.guardTrail(own); c.state.Joining == nil {
		c.out.Scrub, c.out.Unverified = true, c.out.Unverified || !verified
	}
	for _, o := range slices.Clone(c.checkpoints) {
		if c.graph.Get(o.Hash) == nil && c.spent(o) && !slices.Contains(c.state.Bases, o.Hash) {
			c.dropCheckpoint(o)
		}
	}
	if !c.graph.Holds(k.Ref()) {
		c.fail(c.attach(k.Revision, false))
	}
	c.fresh = slices.DeleteFunc(c.fresh, func(n *history.Node) bool { return c.graph.Get(n.Hash) == nil })
	c.records, c.out.Changed, c.state.Uncounted = nil, true, c.state.Uncounted || !verified
	c.dropChunks()
	c.takeStock()
	c.retryAll()
	c.advanced()
}
