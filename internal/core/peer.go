package core

import (
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/membership"
)

// peer is another paired device. What it holds comes from its latest statement,
// never from memory of what was sent to it.
type peer struct {
	*membership.Member
	*peerState
	stmt     *format.SignedStatement // never nil; zero until one arrives
	frontier []format.Ref
	standing standing

	want     []format.Hash
	marks    []format.Ref
	asOf     uint64 // the counter of the letter that want and marks came in
	passedOn uint64 // its News, as of this device's last roundup
	apart    bool   // its last statement diverged from this device's history
	stranger bool   // it has shown that it does not know this device
	refills  bool   // it had heard from this restored device before a copy overtook it
	// askedBack says that its greeting has been answered with one in this round.
	askedBack   bool
	liveAt      time.Duration
	copiedAt    time.Duration // when it last said that a copy of it is running
	restoredAt  time.Duration // or that it was restored, as a copy does at first
	confessedAt time.Duration // when a second branch in its statement raises the alarm
	sources     []*source
	// It is waiting for our statement, on the usual paths and on waitingOn.
	waiting         bool
	waitingOn       []*link
	pokeAt, pokeGap time.Duration
	// When it last poked and last echoed, and the other paths by which that poke came.
	pokedAt, repliedAt time.Duration
	pokedOn            []source
	// requests is the latest request served of each purpose, and indulged when an older one last was.
	requests [3][2]uint64
	indulged time.Duration
}

// listPeers brings the peers in line with the roster.
func (c *Core) listPeers() {
	var peers []*peer
	for _, m := range c.roster.Members {
		if !m.Paired() || m.Paper || m.ID == c.id {
			continue
		}
		p := c.peer(m.ID)
		if p == nil {
			p = c.newPeer(m.ID)
		}
		p.Member = m
		peers = append(peers, p)
	}
	c.peers = peers
	maps.DeleteFunc(c.state.Peers, func(id format.DeviceID, _ *peerState) bool { return c.peer(id) == nil })
}

func (c *Core) newPeer(id format.DeviceID) *peer {
	p := &peer{peerState: c.state.Peers[id], stmt: new(format.SignedStatement)}
	if p.peerState == nil {
		// A device that was just admitted is about to fetch for itself.
		p.peerState, p.liveAt = &peerState{Known: c.wall, Arrived: c.wall}, c.now
		c.state.Peers[id] = p.peerState
		for _, b := range c.state.Boxes {
			maps.DeleteFunc(b.Owners, func(_ slotID, owner format.DeviceID) bool { return owner == format.DeviceID{} })
		}
	}
	if s, err := format.ParseStatement(c.self.Vault, p.Statement); err == nil {
		p.stmt, p.frontier = s, s.Frontier()
		p.requests = [3][2]uint64{{s.Counter}, {s.Counter}, {s.Counter}}
	}
	return p
}

func (c *Core) peer(id format.DeviceID) *peer {
	for _, p := range c.peers {
		if p.ID == id {
			return p
		}
	}
	return nil
}

func (c *Core) peersThat(pass func(*peer) bool) (peers []*peer) {
	for _, p := range c.peers {
		if pass(p) {
			peers = append(peers, p)
		}
	}
	return peers
}

func (c *Core) live(p *peer) bool { return p.liveAt != 0 && !c.due(p.liveAt+liveFor) }

// Two different sets of acts are reconciled by the smaller side fetching first.
func (c *Core) lacksActsOf(p *peer) bool {
	return p.stmt.Roster != c.roster.Digest && int(p.stmt.Acts) >= len(c.acts)
}

func (c *Core) hasActsFor(p *peer) bool {
	return p.stmt.Roster != c.roster.Digest && int(p.stmt.Acts) <= len(c.acts)
}

// standing is how a peer's history compares with this device's, as of a statement and a change here.
type standing struct {
	stmt          *format.SignedStatement
	changes       uint64
	lacks, excess bool
}

// compare is asked for many times in each Flush, so it remembers its answer.
func (c *Core) compare(p *peer) *standing {
	s := &p.standing
	if s.stmt != p.stmt || s.changes != c.changes {
		*s = standing{p.stmt, c.changes, !c.graph.HoldsAll(p.frontier), c.graph.Lead(p.frontier) > 0}
	}
	return s
}

// behind reports whether the peer holds revisions that this device lacks.
func (c *Core) behind(p *peer) bool {
	return c.compare(p).lacks || c.lacksActsOf(p) || c.lacksBaseOf(p)
}

// ahead reports whether this device holds revisions that the peer lacks.
func (c *Core) ahead(p *peer) bool {
	return c.compare(p).excess || c.hasActsFor(p) || p.marks != nil && c.lacking(p) != nil
}

func (p *peer) hasGap() bool {
	return slices.ContainsFunc(p.stmt.Rows, func(r format.Row) bool { return r.Gap != 0 })
}

func (p *peer) lacksBaseChunks() bool {
	return slices.ContainsFunc(p.stmt.Rows, func(r format.Row) bool { return r.Gap == baseGap })
}

// lagging reports whether the peer lacks revisions or chunks that this device may have.
func (c *Core) lagging(p *peer) bool {
	return c.ahead(p) || slices.ContainsFunc(p.want, c.holdsChunk) ||
		slices.ContainsFunc(p.stmt.Rows, func(r format.Row) bool { return r.Gap != 0 && r.Gap != c.gap(r.Device) })
}

// confirmed reports whether the peer's statement shows that it holds an act.
func (c *Core) confirmed(p *peer, a *format.Revision) bool {
	if p.stmt.Roster == c.roster.Digest {
		return true
	}
	if n := c.graph.Get(a.Hash); n != nil {
		return c.graph.Covers(p.frontier, n, history.Likely)
	}
	return a.Seq <= min(c.graph.Floor(a.Author), history.TopOf(p.frontier, a.Author))
}

// acknowledged reports whether a paired peer has signed that it holds n, attachments included.
func (c *Core) acknowledged(n *history.Node) bool { return c.acknowledger(n.Author)(n) }

func (c *Core) acknowledger(author format.DeviceID) func(*history.Node) bool {
	type ack struct {
		cover history.Cover
		gap   uint64
		bases []*act
		// partial says that it lacks chunks under its floor, which may be those of any edit there.
		partial bool
	}
	var acks []ack
	for _, p := range c.peers {
		row := p.stmt.Row(author)
		if row == nil || p.stmt.Restored {
			continue
		}
		// A peer's tips do not vouch for what its bases have swallowed.
		bases := c.basesOf(p)
		unknown := func(t format.Ref) bool { return t.Author == author && !c.graph.Holds(t) }
		if len(bases) == len(p.stmt.Bases) || !c.graph.Branched(author) && !slices.ContainsFunc(p.frontier, unknown) {
			acks = append(acks, ack{c.graph.Cover(author, p.frontier, history.Proved), row.Gap, bases, p.lacksBaseChunks()})
		}
	}
	return func(n *history.Node) bool {
		return slices.ContainsFunc(acks, func(a ack) bool {
			erased := func(k *act) bool { return k.set().Has(n.Ref) }
			lacksChunks := a.gap != 0 && n.Seq >= a.gap || a.partial && (len(a.bases) == 0 || slices.ContainsFunc(a.bases, erased))
			return a.cover.Has(n) && (len(n.Chunks) == 0 || !lacksChunks) && !c.swallowed(a.bases, n.Ref)
		})
	}
}

// erasedAlone counts an author's erased revisions that no paired peer has reached.
func (c *Core) erasedAlone(author format.DeviceID) int {
	count := c.graph.Erased(author, nil)
	if count == 0 {
		return 0
	}
	for _, p := range c.peers {
		if p.stmt.Restored {
			continue
		}
		lacks := c.graph.Erased(author, p.frontier)
		unproved := func(t format.Ref) bool { return !c.leadsTo(p.frontier, t) || c.swallowed(c.basesOf(p), t) }
		if slices.ContainsFunc(c.graph.ErasedTips(author), unproved) || author == c.id && c.lacksErasedChunks(p) {
			lacks = max(lacks, 1)
		}
		count = min(count, lacks)
	}
	return count
}

// lacksErasedChunks reports whether a peer may lack an attachment that this device holds
// for an edit which it has erased.
func (c *Core) lacksErasedChunks(p *peer) bool {
	row := p.stmt.Row(c.id)
	gap := p.lacksBaseChunks() || row != nil && row.Gap != 0 && row.Gap <= c.graph.Floor(c.id)
	// Where chunks are missing here too, only what the peer asks for tells them apart.
	return gap && (!c.lacksBaseChunks() || p.Sated < p.News)
}

// LocalOnly counts the edits that no paired peer is known to hold. Besides this
// device's own, those are the edits of devices that are no longer paired.
func (c *Core) LocalOnly() int {
	count := len(c.orphans)
	for _, author := range c.graph.Authors() {
		if c.peer(author) != nil {
			continue
		}
		erased := c.erasedAlone(author)
		if erased > 0 && erased == c.graph.Erased(author, nil) {
			erased = max(erased-c.state.Upkeep[author], 1)
		}
		count += erased
		acknowledged := c.acknowledger(author)
		for _, n := range c.graph.Chain(author) {
			if n.Kind == format.Edit && !acknowledged(n) {
				count++
			}
		}
	}
	return count
}

// Synced reports whether a paired peer has signed that it holds an edit saved on
// this device, with the revisions saved together with it.
func (c *Core) Synced(edit format.Hash) bool {
	n := c.graph.Get(edit)
	if n == nil {
		// It has been erased, and may live on only in an edit that wrote it again.
		carrier := func(n *history.Node) bool {
			return n.Kind == format.Edit && n.Pos <= c.state.Reissued && !c.acknowledged(n)
		}
		return c.graph.Floor(c.id) > 0 && c.erasedAlone(c.id) == 0 && c.state.Restored == 0 &&
			len(c.orphans) == 0 && !slices.ContainsFunc(c.graph.Chain(c.id), carrier) && c.mayHaveErased(edit)
	}
	chain := c.graph.Chain(n.Author)
	i, _ := slices.BinarySearchFunc(chain, n, history.ByPos)
	for ; i >= 0 && chain[i].Kind == format.Edit && chain[i].Time == n.Time; i-- {
		if !c.acknowledged(chain[i]) {
			return false
		}
	}
	return i < 0 || chain[i] != n
}
