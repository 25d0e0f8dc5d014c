package core

import (
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
)

// peer is another paired device, with this device's timers for it.
type peer struct {
	*replica.Peer

	passedOn uint64 // its News, as of this device's last roundup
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

func (c *Core) peer(id format.DeviceID) *peer {
	for _, p := range c.peers {
		if p.ID == id {
			return p
		}
	}
	return nil
}

func facts(peers []*peer) []*replica.Peer {
	all := make([]*replica.Peer, len(peers))
	for i, p := range peers {
		all[i] = p.Peer
	}
	return all
}

func (c *Core) behind(p *peer) bool  { return c.MustFetchFrom(p.Peer) }
func (c *Core) ahead(p *peer) bool   { return c.HasRevisionsFor(p.Peer) }
func (c *Core) lagging(p *peer) bool { return c.HasAnythingFor(p.Peer) }

func (c *Core) live(p *peer) bool { return p.liveAt != 0 && !c.due(p.liveAt+liveFor) }

func (c *Core) peersThat(pass func(*peer) bool) (peers []*peer) {
	for _, p := range c.peers {
		if pass(p) {
			peers = append(peers, p)
		}
	}
	return peers
}
