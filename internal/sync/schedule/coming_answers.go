package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A mailbox's answer is one message, which cannot be resumed. Several long ones share a narrow link so evenly that none
// comes whole before a sync ends. So a device looks at the bytes that have come. While those flow it does not give up,
// and lets one answer have the link.

// watchAnswers looks, now and then, at the answers that are outstanding.
func (dp *depositor) watchAnswers() {
	s := dp.s
	if s.cfg.Received == nil || !s.links.Any(link.OwesAnswer) {
		dp.lookAt = 0
		return
	}
	if s.clock.Sooner(&dp.lookAt, tuning.LookEvery); !s.clock.Passed(dp.lookAt) {
		return
	}
	dp.lookAt = s.clock.Now + tuning.LookEvery
	var coming []*link.Link
	var gained int64
	for _, l := range s.links.All {
		if !link.OwesAnswer(l) {
			continue
		}
		if gain := l.Box.Look(s.cfg.Received(l.Path), max(l.HeardAt, l.Box.SentAt), s.clock.Now); gain > 0 {
			coming, gained = append(coming, l), gained+gain
		}
	}
	if gained < tuning.LeastRate*int64(tuning.LookEvery/time.Second) {
		return
	}
	for _, l := range coming {
		b := l.Box
		b.ComingUntil = min(s.clock.Now+tuning.MaxStall, b.SentAt+tuning.MailboxDeadest)
		b.DeadAt = max(b.DeadAt, b.ComingUntil)
	}
	if len(coming) > 1 && !s.clock.Within(max(dp.answeredAt, slices.MinFunc(coming, bySending).Box.SentAt), tuning.MailboxLate) {
		dp.makeWay(coming)
	}
}

func bySending(a, b *link.Link) int { return cmp.Compare(a.Box.SentAt, b.Box.SentAt) }

// makeWay ends all answers but the one that has come furthest, and any beside a transfer. Their mailboxes are asked
// again in turn. Each makes way only once for an answer, or a liar with an endless one could keep the others from being read.
func (dp *depositor) makeWay(coming []*link.Link) {
	s := dp.s
	s.links.Own.Contended(s.clock.Now)
	furthest := slices.MaxFunc(coming, func(a, b *link.Link) int { return cmp.Compare(a.Box.Arrived, b.Box.Arrived) })
	for _, l := range coming {
		if l != furthest && !l.MadeWay && !s.downloads.FetchingBy(l) {
			l.MadeWay = true
			s.reconnect(l)
		}
	}
}
