package core

import (
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

const (
	// seekAfter is how long the servers have to bring a peer into agreement.
	seekAfter = 2 * time.Second
	// seekFor is how long after a change the search goes on for a peer that lacks it.
	seekFor = 10 * time.Minute
)

// Seeker decides with which peers a direct link is worth its cost. It only reads the core.
//
// If two devices differ, one holds something that the other has not signed for, and
// no server can forge that signature. So that one seeks the other, whatever servers do.
type Seeker struct {
	due map[format.DeviceID]time.Duration // when each peer that is in doubt is sought
}

// Search divides the peers into those to link with and those that the servers suffice for.
type Search struct {
	Sought, Spared []format.DeviceID
	// Unsettled says that a peer which is sought is silent or differs, and does not just lack a relay.
	Unsettled bool
	// Pressing says that one has lately come to differ, and is not just silent.
	Pressing bool
	// Heard says that one has just spoken, so that some path carries its packets.
	Heard bool
	// Again is when to look again if nothing happens before, or zero.
	Again time.Duration
}

// Look follows each Flush of an online core. With now, the servers have had their turn.
func (s *Seeker) Look(c *Core, now bool) (search Search) {
	if s.due == nil {
		s.due = map[format.DeviceID]time.Duration{}
	}
	relayed := c.relayUp()
	now = now || c.Joining() || !c.anyLink(func(l *link) bool { return l.Role == wire.Relay && l.wanted && !l.failing })
	for _, p := range c.peers {
		// One copy's word says nothing of the others.
		differs := c.outstanding(p) || c.copied(p)
		settled, due := c.answered(p) && !differs, s.due[p.ID]
		switch {
		case relayed && settled:
			due = 0
		case now || len(c.MissingChunks()) > 1 && c.HasChunksFor(p.Peer):
			due = c.now
		case due == 0:
			due = c.now + seekAfter + min(c.leisure(), seekAfter)
		}
		if s.due[p.ID] = due; due != 0 && due <= c.now {
			search.Sought = append(search.Sought, p.ID)
			search.Unsettled = search.Unsettled || !settled
			search.Pressing = search.Pressing || differs && c.now-c.changed() < seekFor
			search.Heard = search.Heard || p.liveAt != 0 && c.now < p.liveAt+liveFor
			continue
		}
		search.Spared = append(search.Spared, p.ID)
		if due != 0 && (search.Again == 0 || due-c.now < search.Again) {
			search.Again = due - c.now
		}
	}
	return search
}
