package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
)

// uploader has the one bulk transfer to a mailbox. A backlog goes to one mailbox after another, so that the
// first has it all as soon as the link allows.
type uploader struct {
	s *Scheduler
	attaching

	uploadTo    *link
	uploadSince time.Duration
	sent        gauge.Flight
	uploadPace  gauge.Pace
}

func (up *uploader) endUpload() { up.uploadTo, up.sent = nil, gauge.Flight{} }

// reviewUploads follows a change that may make an upload needless.
func (up *uploader) reviewUploads() {
	if up.s.anyLink(func(l *link) bool { return l.box != nil && len(l.box.pending) > 0 }) {
		up.s.boxes.reviewBoxes(0)
	}
}

func (up *uploader) uploadDeadline() time.Duration {
	if len(up.sent.Spans) == 0 {
		return 0
	}
	return up.sent.MovedAt + max(tuning.maxStall, 2*up.s.patience(), 3*up.uploadPace.Gap())
}

// upload keeps the window full. Peers that are here come first, since they can pass on what they get.
func (up *uploader) upload() {
	s := up.s
	if l := up.uploadTo; l != nil {
		drips := up.uploadPace.Rate() < tuning.dripRate && !s.within(up.uploadSince, tuning.holderWait)
		othersWait := s.anyLink(func(o *link) bool { return o != l && o.box != nil && o.works() && !o.standby && o.box.pause.gap == 0 })
		if s.passed(up.uploadDeadline()) || drips && othersWait {
			s.boxes.pauseBox(l)
		}
	}
	if l := up.uploadTo; l != nil && len(up.sent.Spans) == 0 {
		l.box.pending = slices.DeleteFunc(l.box.pending, l.box.Holds)
		// Attachments make way for revisions that another mailbox lacks.
		if best := up.nextUpload(); len(l.box.pending) == 0 || best != nil && l.box.onlyAttachments() && !best.box.onlyAttachments() {
			up.endUpload()
			s.sooner(&l.box.reviewAt, 0)
		}
	}
	if up.uploadTo == nil {
		if up.uploadTo = up.nextUpload(); up.uploadTo == nil {
			return
		}
		up.uploadSince, up.uploadPace = s.now, gauge.Upload(up.uploadTo.leastTrip)
	}
	// A check-in waits for a jam to end, which a long upload would never let happen. It may bring a password.
	waits := func(o *link) bool {
		b := o.box
		return b != nil && b.Answered() && !b.Outstanding() && s.passed(b.reviewAt) && b.Written() < s.boxes.newsCounter
	}
	if s.boxes.ownNews && s.jammed() && s.anyLink(waits) {
		return
	}
	if !s.within(s.serving.servedAt, gauge.TurnFor) && !s.round.leaving && (len(up.sent.Spans) > 0 || !s.jammed()) {
		up.sendRanges(up.uploadTo)
	}
}

func (b *box) onlyAttachments() bool {
	return !slices.ContainsFunc(b.pending, func(p *exchange.Part) bool { return !p.Attachment && !b.Holds(p) })
}

// nextUpload returns the mailbox that is nearest to having what it should. One that has failed goes last.
func (up *uploader) nextUpload() (best *link) {
	s := up.s
	var least []int
	for _, l := range s.links {
		b := l.box
		if b == nil || len(b.pending) == 0 || b.pause.at > s.now {
			continue
		}
		rank := []int{0, int(b.pause.gap / time.Second), 0}
		if b.onlyAttachments() {
			rank[0] = 1
		}
		for _, p := range b.pending {
			if !p.Attachment {
				rank[2] += int(p.Size) - b.Held(p)
			}
		}
		if best == nil || slices.Compare(rank, least) < 0 {
			best, least = l, rank
		}
	}
	unread := func(l *link) bool { return l.box != nil && !l.box.Answered() && s.within(l.box.sentAt, s.patience()) }
	if best != nil && s.anyLink(unread) {
		s.sooner(&best.box.reviewAt, s.patience()/2) // That one may have most of it from an earlier wake.
		return nil
	}
	return best
}

func (up *uploader) sendRanges(l *link) {
	s := up.s
	b := l.box
	for _, part := range b.pending {
		if part.Attachment && s.anyLink(func(o *link) bool { return o != l && o.box != nil && !o.box.onlyAttachments() }) {
			return
		}
		for {
			next, room := up.sent.Next(&up.uploadPace, part.Item, b.Held(part), s.now)
			if next.End <= next.Offset {
				break
			} else if !room {
				return
			}
			request := b.Upload(part, next.Offset, next.End)
			if request == nil {
				s.boxes.pauseBox(l) // History has been erased, so the plan is out of date.
				return
			}
			up.sent.Add(next)
			s.send(l, request)
		}
	}
}

func (up *uploader) takeUploaded(l *link, reply *wire.Uploaded) {
	s := up.s
	b := l.box
	b.TakeUploaded(reply)
	b.noteLimit(reply.Limit)
	l.failing = l.failing || b.full
	if up.uploadTo != l || len(up.sent.Spans) == 0 {
		return
	}
	oldest := up.sent.Spans[0]
	i := slices.IndexFunc(b.pending, func(p *exchange.Part) bool { return p.ID == oldest.ID })
	if reply.Limit != 0 || i >= 0 && b.Held(b.pending[i]) < oldest.End {
		s.boxes.pauseBox(l)
		return
	}
	s.own.Confirmed(oldest.At, s.now)
	up.sent.Answered(&up.uploadPace, s.ArrivedAt())
	b.unannounced = true
}
