// Package upload sends mailboxes the parts that are too large for a check-in, to one at a time, and decides
// which of them gets attachments next. What a mailbox should have is its caller's to say.
package upload

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica"
)

// Uploader has the one bulk transfer to a mailbox. A backlog goes to one mailbox after another, so that the
// first has it all as soon as the link allows.
type Uploader struct {
	clock   *clock.Clock
	links   *link.Table
	peers   *peer.Table
	replica *replica.Replica

	attaching
	renewing

	uploadTo    *link.Link
	uploadSince time.Duration
	sent        gauge.Flight
	uploadPace  gauge.Pace
}

// New returns an uploader that is idle.
func New(c *clock.Clock, links *link.Table, peers *peer.Table, r *replica.Replica) *Uploader {
	return &Uploader{clock: c, links: links, peers: peers, replica: r}
}

// Facts is what the uploader is told of the device's other work.
type Facts struct {
	Hurry     bool          // the device will not stay for what is put off
	ChangedAt time.Duration // when what it holds last changed, or its round began
	ServedAt  time.Duration // when a peer last fetched a range from it
	// OwnNews says that it wrote the latest of what it holds, and NewsCounter is the first statement to show that.
	OwnNews     bool
	NewsCounter uint64
}

func (up *Uploader) endUpload() { up.uploadTo, up.sent = nil, gauge.Flight{} }

// Deadline returns when an upload that has not moved is given up, or none.
func (up *Uploader) Deadline() time.Duration {
	if up.renewTo != nil {
		return up.renewBy()
	}
	if len(up.sent.Spans) == 0 {
		return 0
	}
	return up.sent.MovedAt + max(tuning.MaxStall, 2*up.links.Patience(), 3*up.uploadPace.Gap())
}

// Upload keeps the window full. Peers that are here come first, since they can pass on what they get.
func (up *Uploader) Upload(f Facts) {
	if up.awaitsRenewal() {
		return
	}
	if l := up.uploadTo; l != nil {
		drips := up.uploadPace.Rate() < tuning.DripRate && !up.clock.Within(up.uploadSince, tuning.HolderWait)
		othersWait := up.links.Any(func(o *link.Link) bool {
			return o != l && o.Box != nil && o.Works() && !o.Standby && o.Box.Pause.Gap == 0
		})
		if up.clock.Passed(up.Deadline()) || drips && othersWait {
			up.Pause(l, f)
		}
	}
	if l := up.uploadTo; l != nil && len(up.sent.Spans) == 0 {
		l.Box.Pending = slices.DeleteFunc(l.Box.Pending, l.Box.Holds)
		// Attachments make way for revisions that another mailbox lacks.
		if best := up.nextUpload(); len(l.Box.Pending) == 0 || best != nil && l.Box.OnlyAttachments() && !best.Box.OnlyAttachments() {
			up.endUpload()
			up.clock.Sooner(&l.Box.ReviewAt, 0)
		}
	}
	if up.uploadTo == nil {
		if up.uploadTo = up.nextUpload(); up.uploadTo == nil {
			up.renewNext(f)
			return
		}
		up.uploadSince, up.uploadPace = up.clock.Now, gauge.Upload(up.uploadTo.LeastTrip)
	}
	// A check-in waits for a jam to end, which a long upload would never let happen. It may bring a password.
	waits := func(o *link.Link) bool {
		b := o.Box
		return b != nil && b.Answered() && !b.Outstanding() && up.clock.Passed(b.ReviewAt) && b.Written() < f.NewsCounter
	}
	if f.OwnNews && up.links.Jammed() && up.links.Any(waits) {
		return
	}
	if !up.clock.Within(f.ServedAt, gauge.TurnFor) && !up.links.Leaving && (len(up.sent.Spans) > 0 || !up.links.Jammed()) {
		up.sendRanges(up.uploadTo, f)
	}
}

// nextUpload returns the mailbox that is nearest to having what it should. One that has failed goes last.
func (up *Uploader) nextUpload() (best *link.Link) {
	var least []int
	for _, l := range up.links.All {
		b := l.Box
		if b == nil || len(b.Pending) == 0 || b.Pause.At > up.clock.Now {
			continue
		}
		rank := []int{0, int(b.Pause.Gap / time.Second), 0}
		if b.OnlyAttachments() {
			rank[0] = 1
		}
		for _, p := range b.Pending {
			if !p.Attachment {
				rank[2] += int(p.Size) - b.Held(p)
			}
		}
		if best == nil || slices.Compare(rank, least) < 0 {
			best, least = l, rank
		}
	}
	unread := func(l *link.Link) bool {
		return l.Box != nil && !l.Box.Answered() && up.clock.Within(l.Box.SentAt, up.links.Patience())
	}
	if best != nil && up.links.Any(unread) {
		up.clock.Sooner(&best.Box.ReviewAt, up.links.Patience()/2) // That one may have most of it from an earlier wake.
		return nil
	}
	return best
}

func (up *Uploader) sendRanges(l *link.Link, f Facts) {
	b := l.Box
	for _, part := range b.Pending {
		if part.Attachment && up.links.Any(func(o *link.Link) bool { return o != l && o.Box != nil && !o.Box.OnlyAttachments() }) {
			return
		}
		for {
			next, room := up.sent.Next(&up.uploadPace, part.Item, b.Held(part), up.clock.Now)
			if next.End <= next.Offset {
				break
			} else if !room {
				return
			}
			request := b.Upload(part, next.Offset, next.End)
			if request == nil {
				up.Pause(l, f) // History has been erased, so the plan is out of date.
				return
			}
			up.sent.Add(next)
			up.links.Send(l, request)
		}
	}
}

// TakeUploaded follows a mailbox's answer to a range.
func (up *Uploader) TakeUploaded(l *link.Link, reply *wire.Uploaded, f Facts) {
	b := l.Box
	b.TakeUploaded(reply)
	b.NoteLimit(reply.Limit)
	l.Failing = l.Failing || b.Full
	if b.TakeResent(reply) {
		up.noteRenewed(l)
		if b.NextAged() == nil { // The head still names the old date.
			b.Unannounced = true
			up.clock.Sooner(&b.ReviewAt, 0)
		}
		return
	}
	if up.uploadTo != l || len(up.sent.Spans) == 0 {
		return
	}
	oldest := up.sent.Spans[0]
	i := slices.IndexFunc(b.Pending, func(p *exchange.Part) bool { return p.ID == oldest.ID })
	if reply.Limit != 0 || i >= 0 && b.Held(b.Pending[i]) < oldest.End {
		up.Pause(l, f)
		return
	}
	up.links.Own.Confirmed(oldest.At, up.clock.Now)
	up.sent.Answered(&up.uploadPace, up.clock.ArrivedAt())
	b.Unannounced = true
}

// Pause leaves a mailbox alone for a while, since it takes nothing. One that is short of room is first asked for less.
func (up *Uploader) Pause(l *link.Link, f Facts) {
	b := l.Box
	if b.AsksLess() {
		b.Pending = nil
		up.Stop(l)
		up.clock.Sooner(&b.ReviewAt, 0)
		return
	}
	b.Pause.BackOff(up.clock.Now, tuning.LiveFor, up.longestPause(f))
	b.Pause.At, b.Pending = max(b.Pause.At, l.Losses.At), nil
	up.Stop(l)
}

func (up *Uploader) longestPause(f Facts) time.Duration {
	since := f.ChangedAt
	if up.replica.Acks.LocalOnly() > 0 {
		since = up.clock.Now // It may be the only way for an edit that no peer holds.
	}
	return up.links.LongestGap(since, tuning.AwayGap)
}

// Stop ends what was going to a mailbox, so that another can have its turn.
func (up *Uploader) Stop(l *link.Link) {
	if up.uploadTo == l {
		up.endUpload()
	}
	if up.renewTo == l {
		up.renewTo = nil
	}
	up.PassTurn(l)
}

// Target returns the mailbox that is being uploaded to, or nil.
func (up *Uploader) Target() *link.Link { return cmp.Or(up.uploadTo, up.renewTo) }
