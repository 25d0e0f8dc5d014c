package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

var errCheckpoint = errors.New("a checkpoint that does not match the history")

// adoptCheckpoints erases history to the newest checkpoint that is safe to rest on.
func (r *Replica) adoptCheckpoints() {
	for _, k := range slices.Backward(slices.Clone(r.checkpoints)) {
		if r.checkpoint(k.Hash) == nil || r.spent(k) || slices.Contains(r.state.Refuted, k.Hash) {
			continue
		}
		if !r.graph.Holds(k.Ref()) && r.graph.HoldsAll(k.Parents) && r.attach(k.Revision, false) != nil {
			continue // What can be checked against the history is never taken on trust.
		}
		n, adopters := r.graph.Get(k.Hash), r.adoptedBy(k.Hash)
		switch {
		case n == nil && adopters == nil:
			r.dropCheckpoint(k)
			r.takeStock()
		case !r.holdsChunks(snapshotChunks(k)):
		case adopters != nil && r.state.Joining == nil && !r.granted(r.id, r.get(kv.Chunks, snapshotChunks(k)[0][:])):
			// Resting on a snapshot that it cannot open would take away all its records.
		case n == nil && r.author != nil && r.state.Joining == nil && !r.opens(k):
		case n == nil:
			// The history that it stands for is gone, so there is nothing to check it against.
			r.adopt(k, false)
		case adopters != nil || r.correctsBase(k) || r.ripe(k, n):
			r.adoptIfSound(k, n, adopters)
		}
	}
	r.dispute()
}

// opens reports whether the records could still be read after resting on a checkpoint.
func (r *Replica) opens(k *act) bool {
	_, _, err := r.replay([]*act{k}, nil)
	return err == nil
}

// ripe reports whether every peer has confirmed a checkpoint, or has had its time.
func (r *Replica) ripe(k *act, n *history.Node) bool {
	unconfirmed := func(p *Peer) bool { return r.MustFetchFrom(p) || !r.graph.Covers(p.Frontier, n, history.Proved) }
	if !r.roster.Get(k.Author).Paired() {
		return false
	}
	// An edit that exists only here keeps its body, in case it has to be written again.
	if (r.Since(n.Stored) > checkpointGrace || !slices.ContainsFunc(r.peers, unconfirmed)) && (len(r.peers) == 0 || !r.aloneUnder(k)) {
		return true
	}
	r.waiting = true
	return false
}

// aloneUnder reports whether a checkpoint includes an edit of this device's that no peer has acknowledged.
func (r *Replica) aloneUnder(k *act) bool {
	acknowledged := r.acknowledger(r.id)
	return slices.ContainsFunc(r.orphans, func(o orphan) bool { return k.set().Has(o.Ref) }) || slices.ContainsFunc(r.graph.Chain(r.id), func(n *history.Node) bool {
		return n.Kind == format.Edit && !acknowledged(n) && k.set().Has(n.Ref)
	})
}

func (r *Replica) adoptIfSound(k *act, n *history.Node, adopters []*Peer) {
	// Where it swallows a branch, heads agree only once everyone has taken its author's word.
	branches := func() bool {
		return slices.ContainsFunc(r.graph.Log(), func(n *history.Node) bool { return r.swallowed([]*act{k}, n.Ref) })
	}
	switch {
	case n.Local && !slices.ContainsFunc(r.roster.Acts, func(a *format.Revision) bool { return r.acts[a.Hash].pos > k.pos }):
		// Only an act can change what the history under it amounts to.
		r.adopt(k, true)
	case !r.namesHistory(k):
		r.refute(k, n, true)
	case r.author != nil:
		verdict, resembles := r.verify(k)
		// Honest devices may differ in what they hold back.
		suspect := func() bool { return !resembles && !r.holdsBack(k) }
		switch {
		case verdict == equal:
			r.adopt(k, true)
		case verdict == fuller && k.Op.After != nil:
			if suspect() && !n.Local {
				// Either it or what it corrects is false.
				r.Report(Finding{Kind: Disputed, Devices: []format.DeviceID{k.Author}})
			}
			r.adopt(k, false)
		case verdict != unknown:
			r.refute(k, n, suspect())
		case adopters != nil && branches():
			r.adopt(k, false) // The keys to check it may come only in revisions that rest on it.
		}
	case r.correctsBase(k) || slices.ContainsFunc(adopters, func(p *Peer) bool { return p.ID != k.Author || len(r.peers) == 1 || branches() }):
		// A locked device takes a second member's word, if there is a second.
		r.adopt(k, false)
	}
}

// namesHistory reports whether a checkpoint's trails leave out none of its ancestors.
func (r *Replica) namesHistory(k *act) bool {
	set := k.set()
	leavesOut := func(author format.DeviceID) bool {
		cover := r.graph.Cover(author, k.Parents, history.Proved)
		return slices.ContainsFunc(r.graph.Chain(author), func(n *history.Node) bool { return cover.Has(n) && !set.Has(n.Ref) })
	}
	if k.named = k.named || !slices.ContainsFunc(r.graph.Authors(), leavesOut); !k.named {
		return false
	}
	// A correction need not repeat the trails of what it corrects.
	return k.Op.After != nil || !slices.ContainsFunc(r.bases(), func(b *act) bool {
		return r.leadsTo(k.Parents, b.Ref()) && !set.Lists(b.set())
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
func (r *Replica) verify(k *act) (v verdict, resembles bool) {
	outside := map[*history.Node]bool{}
	for _, n := range r.graph.Lacking(k.Parents, history.Proved) {
		outside[n] = true
	}
	ours, unreadable, err := r.replay(r.bases(), slices.DeleteFunc(slices.Clone(r.graph.Log()), func(n *history.Node) bool { return outside[n] || !k.set().Has(n.Ref) }))
	if err != nil || unreadable > 0 || ours.Newer() {
		return unknown, false
	}
	// Bases made at the same time as k stay, so it is their union that must match.
	bases := append(slices.DeleteFunc(r.bases(), k.replaces), k)
	theirs, _, err := r.replay(bases, nil)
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

func (r *Replica) dropCheckpoint(k *act) {
	r.checkpoints = slices.DeleteFunc(r.checkpoints, func(o *act) bool { return o == k })
	r.state.Refuted = slices.DeleteFunc(r.state.Refuted, func(h format.Hash) bool { return h == k.Hash })
	r.state.Accused = slices.DeleteFunc(r.state.Accused, func(h format.Hash) bool { return h == k.Hash })
	r.put(kv.Acts, posKey(k.pos), nil)
}

// adopt erases the history under a checkpoint.
func (r *Replica) adopt(k *act, verified bool) {
	kept := slices.DeleteFunc(slices.Clone(r.state.Bases), func(h format.Hash) bool { return k.replaces(r.checkpoint(h)) })
	if len(kept) >= format.MaxBases {
		return
	}
	r.rescueOrphans(k)
	old, own := r.graph, r.trail(r.id)
	if top := history.TopOf(k.Parents, r.id); top > old.Top(r.id) {
		r.state.Hearsay = top
	}
	r.nextPos() // The head may change, and the mark must not show two at one position.
	r.state.Bases = slices.Concat(kept, []format.Hash{k.Hash})
	slices.SortFunc(r.state.Bases, format.Hash.Compare)
	r.graph = r.emptyGraph()
	r.changes++
	for _, n := range old.Log() {
		if !r.graph.InBase(n.Ref) {
			_, err := r.graph.Add(n)
			if r.fail(err); n.Seq <= r.graph.Floor(n.Author) && r.addsToAlarm(n) {
				r.equivocated(nil, n) // The checkpoint has another revision with this number.
			}
			continue
		}
		r.put(kv.Log, posKey(n.Pos), nil)
		if !n.Kind.IsAct() {
			r.put(kv.Bodies, posKey(n.Pos), nil)
		}
		if n.Author == r.id && n.Kind != format.Edit {
			r.state.Upkeep[n.Author]++
		}
	}
	if r.guardTrail(own); r.state.Joining == nil {
		r.out.Scrub, r.out.Unverified = true, r.out.Unverified || !verified
	}
	for _, o := range slices.Clone(r.checkpoints) {
		if r.graph.Get(o.Hash) == nil && r.spent(o) && !slices.Contains(r.state.Bases, o.Hash) {
			r.dropCheckpoint(o)
		}
	}
	if !r.graph.Holds(k.Ref()) {
		r.fail(r.attach(k.Revision, false))
	}
	r.records, r.out.Changed, r.state.Uncounted = nil, true, r.state.Uncounted || !verified
	r.dropChunks()
	r.takeStock()
	r.cfg.Observer.Rebased()
	r.advanced()
}
