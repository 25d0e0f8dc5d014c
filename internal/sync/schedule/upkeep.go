package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

const removed = membership.Removed

// upkeep is the timers of the replica's own work.
type upkeep struct {
	saveAt                 time.Duration // when changes to state that nothing waits for are written
	upkeepAt, checkpointAt time.Duration
	roomAt                 time.Duration // when to look again at a disk that has no room for attachments
	wasAside               bool          // work was set aside at the last Flush

	// leaversRead has the requests to retire that wait only for the mailboxes.
	leaversRead map[format.Hash]leaverRead
}

func (s *Scheduler) doUpkeep() {
	if s.replica.Basis.RestsOnRot() {
		s.upkeepAt, s.checkpointAt = 0, 0 // The repair makes it due again.
		return
	}
	if s.clock.Passed(s.upkeepAt) {
		s.replica.RequestUpkeep()
	}
	if s.replica.UpkeepDue() {
		s.upkeepAt = 0
		fetching := s.downloads.Promising(link.PageLane)
		if waiting := s.replica.Upkeep(fetching); s.replica.Author() != nil && fetching {
			s.upkeepAt = s.clock.Now + tuning.LiveFor
		} else if waiting {
			s.upkeepAt = s.clock.Now + time.Hour
		}
	}
	s.answerRetirements()
	// Each upkeep starts the hour above afresh, whereas the sponsor's counts from its last word.
	if left := s.replica.Newcomers.SponsorWaitLeft(); left > 0 {
		s.clock.Sooner(&s.upkeepAt, left+time.Second)
	}
	if s.replica.Summaries.AwaitsPurgeCheckpoint() {
		s.clock.Sooner(&s.upkeepAt, peers.PurgePatience+time.Second)
	}
	if s.clock.Passed(s.checkpointAt) {
		s.checkpointAt = 0
		s.replica.Background.BeginCheckpoint()
	}
}

// hearConfessions raises the alarm without waiting longer for the revisions that would prove it,
// since a server can withhold those.
func (s *Scheduler) hearConfessions() {
	for _, p := range s.peers.All {
		// The statement may have come before the first branch did, or before a restart.
		if s.replica.Alarms.UnreportedBranch(p.Known) {
			s.clock.Sooner(&p.ConfessedAt, tuning.ProofWait)
		}
		if s.clock.Passed(p.ConfessedAt) {
			p.ConfessedAt = 0
			s.replica.Alarms.ReportBranch(p.Known)
		}
	}
}

// watchRot asks every peer for the chunks that have been found rotted, if need be by mailbox.
func (s *Scheduler) watchRot() {
	if s.replica.Chunks.TakeRotNews() {
		s.round.newRound = true
		s.speaker.newsForAll()
	}
}

// watchAside follows the work that a large vault sets aside. A snapshot is offered only once that has checked it.
func (s *Scheduler) watchAside() {
	was := s.wasAside
	if s.wasAside = s.replica.Background.Busy(); was && !s.wasAside {
		s.links.ReviewBoxes(0)
	}
}

// watchRoom asks for attachments again once there is room for them.
func (s *Scheduler) watchRoom() {
	lacked, lacks := s.roomAt != 0, s.replica.Wanted.WaitsForRoom()
	if s.roomAt = 0; lacks {
		s.roomAt = s.clock.Now + tuning.RoomCheck
	}
	s.out.StatusChanged = s.out.StatusChanged || lacks != lacked
	if lacked && !lacks {
		s.round.newRound = true
		s.speaker.newsForAll()
	}
}
