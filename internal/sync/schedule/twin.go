package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A running copy of this device, its twin, usually gets its edits from a peer. When no peer is here, the two
// exchange by themselves. One opens with a Tell. Each Ask and Answer then brings what the other lacks, and
// whoever has gained from a letter asks again. In a mailbox each leaves its latest such letter.

// twinning is what a device has to settle with a twin.
type twinning struct {
	signAt time.Duration // when there was last a sign of one
	hinted bool          // something has come under this device's key, which may be a replay
	hint   clock.Retry
	lane   uint8 // of the open mailboxes' slots

	// version rises whenever the twin should hear anew, and opened is the last for which an exchange was opened.
	version, opened uint64
	changes         uint64
	roundAt         time.Duration
	open            clock.Retry
	reopen          bool          // once the exchange has ended, since a third copy may have missed out
	leaveAt         time.Duration // before which no new letter goes to the mailboxes

	// From its last letter: its counter, the chunks that it wants, and a digest of all that it needs.
	counter    uint64
	wants      []format.Hash
	needs      format.Hash
	marks      []format.Ref // for the next letter, where this device's tips have misled it
	indulgedAt time.Duration
}

// deadline returns the earliest that is still to come, or none.
func (t *twinning) deadline(now time.Duration) (first time.Duration) {
	for _, at := range []time.Duration{t.hint.At, t.open.At, t.leaveAt} {
		if at > now && (first == 0 || at < first) {
			first = at
		}
	}
	return first
}

// noteTwinSign acts only on the first of a run of signs, since a twin takes what this device then sends as one.
func (rv *rivalry) noteTwinSign() {
	t := &rv.twin
	if !rv.s.peers.RecentSign(t.signAt) {
		t.version++
	}
	t.signAt = rv.s.clock.Now
}

// takeFromTwin takes a letter under this device's own key. answer is nil if it came by a mailbox.
func (rv *rivalry) takeFromTwin(m peer.Delivery, answer func(envelope []byte)) {
	s := rv.s
	t := &rv.twin
	genuine := s.replica.TakeFromTwin(m.Mail)
	if s.links.Reject(m.Link, m.Refused...); !genuine {
		return
	}
	s.replica.Branches.NoteRepeats(m.Mail)
	gained := rv.keepMarks() || m.Progress
	if needs := format.Sum("needs", format.Encode([]any{m.Stated.Frontier(), m.Stated.Roster, m.Want, m.Marks, m.Copied})); needs != t.needs || gained {
		t.needs, t.wants = needs, m.Want
		t.version++
	}
	if answer == nil {
		return
	}
	fresh := m.Stated.Counter > t.counter
	t.counter = max(t.counter, m.Stated.Counter)
	purpose := format.Answer
	t.reopen = t.reopen || m.Progress
	switch {
	case gained:
		purpose = format.Ask
	case m.Purpose == format.Answer:
		t.opened = t.version
		return
	case !fresh && !s.clock.Throttle(&t.indulgedAt, time.Second):
		t.reopen = true
		s.clock.Sooner(&t.open.At, tuning.LiveFor)
		return
	case m.Purpose == format.Tell:
		purpose = format.Ask
	}
	envelope := s.x.SealForTwin(s.x.EncloseForTwin(s.x.TwinLetter(purpose, t.marks), t.wants))
	answer(envelope)
	t.opened, t.changes = t.version, s.replica.Changes()
	t.open = clock.Retry{At: s.clock.Now + tuning.LiveFor + gauge.SlowestTime(link.SizeOf(&wire.Packet{Data: envelope}))}
}

// keepMarks takes over the replica's hints, which last only while a peer is ahead. It reports whether they say more.
func (rv *rivalry) keepMarks() (more bool) {
	s := rv.s
	t := &rv.twin
	if twin := s.replica.Rollback.Twin(); twin == nil || !s.replica.Contact.MustFetchFrom(twin) {
		t.marks = nil
		return false
	}
	for _, hint := range s.replica.Branches.Hints() {
		switch i := slices.IndexFunc(t.marks, func(m format.Ref) bool { return m.Author == hint.Author }); {
		case i < 0:
			t.marks, more = append(t.marks, hint), true
		case t.marks[i].Seq < hint.Seq:
			t.marks[i], more = hint, true
		}
	}
	return more
}

// tendTwin opens an exchange with a twin, and leaves it a letter, if no peer is here to do the job.
func (rv *rivalry) tendTwin() {
	s := rv.s
	t := &rv.twin
	rv.followLane()
	if t.hinted && t.hint.At <= s.clock.Now {
		t.hinted = false
		t.hint.BackOff(s.clock.Now, tuning.LiveFor, tuning.RecheckEvery)
		rv.noteTwinSign()
	}
	if t.changes != s.replica.Changes() || t.roundAt != s.round.roundAt {
		t.changes, t.roundAt = s.replica.Changes(), s.round.roundAt
		t.version++
	}
	if s.peers.Any(func(p *peer.Peer) bool { return !s.absent(p) }) || !s.replica.Rollback.MayHaveTwin() || s.links.Jammed() && !s.links.Leaving {
		return
	}
	likely := s.peers.RecentSign(t.signAt) || s.replica.Rollback.Twin() != nil
	// A device without peers sends nothing else by which a copy could notice it, and one that has met a copy may again.
	if likely || len(s.peers.All) == 0 || s.replica.Rollback.MetCopy() {
		rv.openWithTwin(likely)
	}
	if likely && (t.leaveAt <= s.clock.Now || s.round.hurry) {
		rv.leaveForTwin()
	}
}

// followLane connects to the mailboxes anew once this device has moved to another slot. In one slot, it and
// its twin would replace each other's deposits for as long as a peer is away.
func (rv *rivalry) followLane() {
	s := rv.s
	if rv.twin.lane == s.replica.Rollback.Lane() {
		return
	}
	rv.twin.lane = s.replica.Rollback.Lane()
	for _, l := range s.links.All {
		if l.Box != nil {
			s.out.Drop = append(s.out.Drop, l.Path)
			s.lose(l)
		}
	}
}

func (rv *rivalry) openWithTwin(likely bool) {
	s := rv.s
	t := &rv.twin
	links := s.peers.Carriers()
	switch {
	case len(links) == 0:
		return
	case t.opened != t.version:
		t.opened, t.open.Gap = t.version, 0
	case !s.clock.Passed(t.open.At):
		return
	case !t.reopen && !s.x.DiffersFromTwin() && (t.counter != 0 || !s.clock.Within(t.signAt, tuning.CallSilent)):
		t.open = clock.Retry{}
		return
	default:
		links = slices.DeleteFunc(slices.Clone(s.links.All), func(l *link.Link) bool { return !l.Open }) // The relays may be at fault.
	}
	t.reopen = false
	s.links.Broadcast(links, s.x.SealForTwin(s.x.TwinLetter(format.Tell, t.marks)))
	if likely {
		t.open.BackOff(s.clock.Now, tuning.LiveFor, s.links.LongestGap(s.changedAt(), tuning.AwayGap))
	}
}

func (rv *rivalry) leaveForTwin() {
	s := rv.s
	t := &rv.twin
	for _, l := range s.links.All {
		if b := l.Box; b != nil && b.Answered() && !b.AwaitsReply() && b.TwinVersion != t.version {
			b.TwinVersion, t.leaveAt = t.version, s.clock.Now+tuning.LiveFor
			b.LeaveForTwin(s.x.EncloseForTwin(s.x.TwinLetter(format.Answer, t.marks), t.wants))
			s.clock.Sooner(&b.ReviewAt, 0)
		}
	}
}
