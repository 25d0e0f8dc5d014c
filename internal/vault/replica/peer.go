package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// Peer is another paired device. What it holds comes from its latest statement,
// never from memory of what was sent to it.
type Peer struct {
	*membership.Member
	*peerState
	Stated   *format.SignedStatement // never nil; zero until one arrives
	Frontier []format.Ref

	// Wants are the chunks that it asks for: see WantsOf. Hints name, for each chain whose tips mislead, a revision
	// that it holds or none. Both came in the letter whose counter is AsOf.
	Wants []format.Hash
	Hints []format.Ref
	AsOf  uint64
	// Stranger says that it has shown that it does not know this device.
	Stranger bool

	// confessed holds its own tips from an earlier statement that showed a second branch, until that is reported.
	confessed []format.Ref

	// deferred holds what its statements could not be compared with, for lack of the rows that they leave out.
	deferred []comparison

	lacks      chunks.Lacking
	listed     actList
	stored     storedStatement
	standing   standing
	apart      bool // its last statement diverged from this device's history
	refills    bool // it had heard from this restored device before a copy overtook it
	incomplete bool // its statement leaves out rows that cannot be filled in yet
	falseEcho  bool // it has echoed a statement that this device's key never made
}

// Asker stands for whoever made a statement, which may be one of several copies of a peer.
func Asker(s *format.SignedStatement, hints []format.Ref) *Peer {
	return &Peer{peerState: new(peerState), Stated: s, Frontier: s.Frontier(), Hints: hints}
}

// Peers returns the other paired devices, in order of ID. The caller must not change the slice.
func (r *Replica) Peers() []*Peer { return r.peers }

// listPeers brings the peers in line with the roster.
func (r *Replica) listPeers() {
	var peers, admitted []*Peer
	for _, m := range r.trust.Roster().Members {
		if !m.Paired() || m.Paper || m.ID == r.local.ID || !r.heeds(m) {
			continue
		}
		p := r.peer(m.ID)
		if p == nil {
			known := r.state.Peers[m.ID] != nil
			if p = r.newPeer(m.ID); !known {
				admitted = append(admitted, p)
			}
		}
		if p.Member = m; p.incomplete && r.trust.Complete(p.Stated) {
			p.Frontier, p.standing, p.incomplete = r.legibleTips(p.Stated), standing{}, false
		}
		peers = append(peers, p)
	}
	r.peers = peers
	maps.DeleteFunc(r.state.Peers, func(id format.DeviceID, _ *peerState) bool { return r.peer(id) == nil })
	r.cfg.Observer.RosterChanged(admitted)
	for _, p := range r.peers {
		r.finishComparisons(p)
	}
}

func (r *Replica) newPeer(id format.DeviceID) *Peer {
	p := &Peer{peerState: r.state.Peers[id], Stated: new(format.SignedStatement)}
	if p.peerState == nil {
		p.peerState = &peerState{Known: r.local.Wall, Arrived: r.local.Wall}
		r.state.Peers[id] = p.peerState
		for _, b := range r.state.Boxes {
			maps.DeleteFunc(b.Owners, func(_ wire.SlotID, owner format.DeviceID) bool { return owner == format.DeviceID{} })
		}
	}
	r.expandStored(p.peerState)
	if s, err := format.ParseStatement(r.self.Vault, p.Statement); err == nil {
		p.Stated, p.Frontier, p.incomplete = s, r.legibleTips(s), len(s.Retired) > 0
	}
	return p
}

func (r *Replica) peer(id format.DeviceID) *Peer {
	for _, p := range r.peers {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Two different sets of acts are reconciled by the smaller side fetching first.
func (r *Replica) lacksActsOf(p *Peer) bool {
	return p.Stated.Roster != r.trust.Roster().Digest && int(p.Stated.Acts) >= r.trust.Count()
}

func (r *Replica) hasActsFor(p *Peer) bool {
	return p.Stated.Roster != r.trust.Roster().Digest && int(p.Stated.Acts) <= r.trust.Count()
}

// standing is how a peer's history compares with this device's, as of a statement and a change here.
type standing struct {
	Stated        *format.SignedStatement
	changes       uint64
	lacks, excess bool
}

// compare is asked for many times in each Flush, so it remembers its answer.
func (r *Replica) compare(p *Peer) *standing {
	s := &p.standing
	if s.Stated != p.Stated || s.changes != r.changes {
		*s = standing{p.Stated, r.changes, !r.local.Graph.HoldsAll(p.Frontier), r.local.Graph.Lead(p.Frontier) > 0}
	}
	return s
}

// MustFetchFrom reports whether the peer holds revisions that this device lacks.
func (r *Replica) MustFetchFrom(p *Peer) bool {
	return r.compare(p).lacks || r.lacksActsOf(p)
}

// HasRevisionsFor reports whether this device holds revisions that the peer lacks.
func (r *Replica) HasRevisionsFor(p *Peer) bool {
	return r.compare(p).excess || r.hasActsFor(p) || p.Hints != nil && r.RevisionsFor(p) != nil
}

func (p *Peer) hasGap() bool {
	return slices.ContainsFunc(p.Stated.Rows, func(r format.Row) bool { return r.Gap != 0 })
}

func (p *Peer) lacksBaseChunks() bool {
	return slices.ContainsFunc(p.Stated.Rows, func(r format.Row) bool { return r.Gap == baseGap })
}

// HasAnythingFor reports whether the peer lacks revisions or chunks that this device may have.
func (r *Replica) HasAnythingFor(p *Peer) bool {
	return r.HasRevisionsFor(p) || slices.ContainsFunc(p.Wants, r.HoldsChunk) ||
		slices.ContainsFunc(p.Stated.Rows, func(row format.Row) bool { return row.Gap != 0 && row.Gap != r.gap(row.Device) })
}

// Confirmed reports whether the peer's statement shows that it holds an act.
func (r *Replica) Confirmed(p *Peer, a *format.Revision) bool {
	if p.Stated.Roster == r.trust.Roster().Digest {
		return true
	}
	if a.Version < format.Version {
		return r.trust.Get(a.Hash).Pos <= p.OldActs
	}
	return r.local.Graph.Cover(a.Author, p.Frontier, history.Likely).HasRef(a.Ref())
}

func (r *Replica) peersThat(pass func(*Peer) bool) (peers []*Peer) {
	for _, p := range r.peers {
		if pass(p) {
			peers = append(peers, p)
		}
	}
	return peers
}
