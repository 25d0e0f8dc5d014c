package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// Seeker decides with which peers a direct link is worth its cost. It only reads the scheduler.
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
	// Pressing says that one differs, and is not just silent.
	Pressing bool
	// Heard says that one has just spoken, so that some path carries its packets.
	Heard bool
	// Again is when to look again if nothing happens before, or zero.
	Again time.Duration
}

// Look follows each Flush of an online device. With now, the servers have had their turn.
func (k *Seeker) Look(s *Scheduler, now bool) (search Search) {
	if k.due == nil {
		k.due = map[format.DeviceID]time.Duration{}
	}
	relayed := s.links.RelayOpen()
	now = now || s.replica.Joining() || !s.links.RelayHoped()
	for _, p := range s.peers.All {
		// One copy's word says nothing of the others.
		differs := s.peers.Outstanding(p) || s.peers.Copied(p)
		settled, due := s.answered(p) && !differs, k.due[p.Known.ID]
		switch {
		case relayed && settled:
			due = 0
		case now || len(s.replica.Wanted.MissingChunks()) > 1 && s.replica.Wanted.HasChunksFor(p.Known):
			due = s.clock.Now
		case due == 0:
			due = s.clock.Now + tuning.SeekAfter + min(tuning.Gather+s.links.Patience()/2, tuning.SeekAfter)
		}
		if k.due[p.Known.ID] = due; due != 0 && due <= s.clock.Now {
			search.Sought = append(search.Sought, p.Known.ID)
			search.Unsettled = search.Unsettled || !settled
			search.Pressing = search.Pressing || differs
			search.Heard = search.Heard || s.clock.Within(p.SpokeAt, tuning.LiveFor)
			continue
		}
		search.Spared = append(search.Spared, p.Known.ID)
		if due != 0 && (search.Again == 0 || due-s.clock.Now < search.Again) {
			search.Again = due - s.clock.Now
		}
	}
	return search
}
