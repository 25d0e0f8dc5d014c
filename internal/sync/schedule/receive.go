package schedule

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/replica"
)

// mail is a letter and the way by which it came. The link is nil for a bundle.
type mail struct {
	*replica.Mail
	contact
}

// Receive takes in a message from a path.
func (s *Scheduler) Receive(path wire.Path, message wire.Message) {
	s.replica.Tick()
	l := s.byPath[path]
	if l == nil || !l.open {
		return
	}
	l.heardAt = s.now
	s.noteReceived(message)
	packet, isPacket := message.(*wire.Packet)
	_, isRefusal := message.(*wire.Refusal)
	if isPacket {
		l.aloneAt = 0
	}
	switch {
	case isPacket && exchange.IsToken(packet.Data):
		s.takeToken(contact{l, packet.Peer}, packet.Data)
	case isPacket:
		s.takeEnvelope(contact{l, packet.Peer}, packet.Data)
	case l.box != nil:
		s.boxes.takeFromMailbox(l, message)
	case !isRefusal: // A relay that refuses hangs up.
		s.reject(l, exchange.ErrUnasked)
	}
}

// vet decides whether to listen to the sender of a letter.
func (s *Scheduler) vet(m mail) bool {
	if m.link == nil {
		return s.vetInTurn(m, new(time.Duration))
	}
	return s.vetInTurn(m, &m.link.strangersAfter)
}

// vetInTurn is vet, and checks a stranger's admissions only from a time that a costly failure puts off.
func (s *Scheduler) vetInTurn(m mail, strangersAfter *time.Duration) bool {
	unknown := m.Sender == nil
	heard := s.replica.Vet(m.Mail, s.now >= *strangersAfter)
	if heard && unknown && m.link != nil && m.Purpose == format.Tell && m.Statement == nil && m.Short == nil {
		s.round.newRound = true // It has answered this device's credentials, and waits to be greeted.
	}
	if m.NewOutsider {
		s.speaker.announce = true
		for _, p := range s.peers {
			s.boxes.waitsForNews(p)
		}
	}
	// Anyone who was ever a member can make up keys, so after a costly failure a path must wait.
	const cheapTrial, waitPerAct = 8, 10 * time.Millisecond
	if m.Wasted > cheapTrial {
		*strangersAfter = s.now + time.Duration(m.Wasted)*waitPerAct
	}
	s.reject(m.link, m.Refused...)
	m.Refused = nil
	return heard
}

// read takes in a vetted letter, and returns its sender if that is still a peer.
func (s *Scheduler) read(m mail) *peer {
	x, p := s.x, s.peer(m.Sender.ID)
	if p != nil && m.Copied && m.Stated != nil && m.Stated.Counter > p.known.Stated.Counter {
		p.copiedAt = s.now
		x.SetSpellOut(p.known, true)
	}
	m.Ignore = s.rival.shadows
	s.replica.Take(m.Mail)
	s.reject(m.link, m.Refused...)
	if p = s.peer(m.Sender.ID); p == nil {
		return nil
	}
	if m.Purpose == format.Dismissal {
		s.introduceSelf(p) // If this device is still paired, it has only been mistaken for a stranger.
		return nil
	}
	if m.Stated != nil && m.Stated.Counter == p.known.Stated.Counter && s.replica.Offers.TakeWants(p.known, m.Mail) {
		s.calls.peerMoved(p)
	}
	for _, r := range m.Receipts {
		s.boxes.takeReceipt(p, m.link, r)
	}
	if m.Progress {
		s.downloads.progressed(p)
	}
	return p
}

// readStored takes in a letter from a mailbox or a bundle, which shows nothing of where its sender is now.
func (s *Scheduler) readStored(m mail, route string) *peer {
	p := s.read(m)
	if p == nil || m.Stated == nil || m.Stated.Counter != p.known.Stated.Counter {
		return p
	}
	if p.known.TakeList(m.Letter, m.Stated); !s.within(p.spokeAt, tuning.liveFor) {
		p.known.Route = route
	}
	return p
}

// sighting is an envelope that has been opened. Most come by two paths, and the second copy is not opened again.
type sighting struct {
	sum       [sha256.Size]byte
	sender    format.DeviceID // zero unless it is known, and wrote to this device
	revisions bool
	at        time.Duration
}

func (s *Scheduler) sight(sum [sha256.Size]byte, m mail) {
	seen := sighting{sum: sum, at: s.now}
	if m.Letter != nil && m.Sender != nil {
		seen.sender, seen.revisions = m.Sender.ID, len(m.Revisions) > 0
	}
	s.speaker.seen[s.speaker.seenNext], s.speaker.seenNext = seen, (s.speaker.seenNext+1)%len(s.speaker.seen)
}

// takeCopy follows an envelope that has come before, which only shows that its path works.
func (s *Scheduler) takeCopy(from contact, first sighting) {
	p := s.peer(first.sender)
	if s.quiet = true; p == nil {
		return
	}
	s.timeCopy(from.link, first.at)
	src := p.source(from.link, false)
	known := src.heard && src.conn == from.conn
	s.speaker.noteCarried(s.heardOn(p, from))
	moved := s.preferRelay(p, from)
	p.owedAck, s.quiet = moved && first.revisions || p.owedAck, known && !moved
}

// takeEnvelope takes in what another device has sent through a channel or a direct link.
func (s *Scheduler) takeEnvelope(from contact, envelope []byte) {
	sum := sha256.Sum256(envelope)
	if i := slices.IndexFunc(s.speaker.seen[:], func(o sighting) bool { return o.sum == sum }); i >= 0 {
		s.takeCopy(from, s.speaker.seen[i])
		return
	}
	opened, unexpanded, err := s.x.OpenLive(envelope)
	if err != nil {
		s.reject(from.link, err)
		return
	}
	m := mail{opened, from}
	var p *peer
	var before uint64
	if m.Sender != nil {
		if p = s.peer(m.Sender.ID); p != nil {
			before = p.known.Stated.Counter
		}
	}
	if s.strangers.takeAside(m, true, func(envelope []byte) { s.sendTo(from, envelope) }) {
		s.sight(sum, m)
		return
	}
	heard := s.vet(m)
	s.sight(sum, m)
	if !heard {
		s.answerStranger(m, p)
		return
	}
	if p != nil && m.Purpose == format.Dismissal {
		p.strangeAt = s.now
	}
	if p = s.read(m); p == nil {
		return
	}
	if src := p.source(from.link, false); p.showsRestart(m) && !s.mayBeCopied(p) {
		s.restarted(p)
	} else if src.heard && src.conn != from.conn && p.known.Stated.Counter > before && !s.mayBeCopied(p) {
		p.repeats, p.briefing = repeats{}, briefing{} // It may have missed them. heardOn does the rest.
	} else if !src.heard && m.Purpose == format.Ask {
		s.downloads.askAgain(src)
	}
	s.heardOn(p, from).revive(m.Purpose)
	s.timePush(p, m, before)
	if m.Stated != nil && m.Stated.Hash == p.known.Stated.Hash {
		s.speaker.noteCarried(p.source(from.link, false))
	}
	if s.round.mustering != nil {
		s.round.mustering.heard(p, m)
	}
	if m.SpellOut {
		s.x.SetSpellOut(p.known, true)
	}
	if p.known.Stated.Counter > before || m.Progress {
		s.calls.replied(p, m)
		s.speaker.mindCopies(p, m)
	} else if m.Stated != nil && m.Stated.Counter == before {
		s.preferRelay(p, from)
	}
	// An old statement may be a copy's, but on a full link it has more likely lain in a queue.
	if unexpanded && (m.Short.Rest.Counter > p.known.Stated.Counter || !s.full() || s.copied(p)) {
		p.unread = m.Short.Rest.Counter
		if s.throttle(&p.spellAskedAt, max(tuning.gather, s.patience()/2)) {
			s.speaker.askToSpellOut(p, from)
		}
	}
	switch {
	case m.Purpose >= format.Ask && m.Purpose <= format.PullRange:
		s.takeRequest(p, m)
	case m.Piece != nil:
		if s.downloads.takePiece(s.heardOn(p, from), m.Piece) {
			s.noteFull(p, m)
		}
	case m.Purpose == format.Tell && m.Stated != nil && m.Stated.Hash != p.known.Stated.Hash:
		s.rival.takeOvertaken(p, m)
	}
	if m.Purpose == format.Answer || m.Offer != nil {
		s.downloads.takeOffer(p, m)
	}
}

// answerStranger handles a letter that was not listened to. p is its sender, if that is a peer.
func (s *Scheduler) answerStranger(m mail, p *peer) {
	switch {
	case m.IsFromStranger() && m.Unaddressed:
		s.strangers.showCredentials(m)
	case m.IsFromStranger(), m.Sender == nil && m.Acts == nil && m.Purpose != format.Dismissal:
		s.speaker.askWho(m.contact)
	case !m.Sender.Paired() && (m.Letter == nil || m.Purpose != format.Dismissal):
		s.dismiss(m)
	case m.Sender != nil && !m.Sender.Paired() && m.Sender.ID != s.replica.ID():
		s.dismissedBy[m.Sender.ID] = s.now
	case m.Unaddressed && p != nil:
		s.speaker.takeWho(p, m.contact)
	case p != nil:
		s.calls.overhear(p)
		s.quiet = isHere(p) && m.Letter == nil
	case m.Sender != nil && m.Sender.ID == s.replica.ID():
		s.rival.hinted = true
	}
}

// dismiss answers a letter from a device that is not paired, now and then.
func (s *Scheduler) dismiss(m mail) {
	if s.mayDismiss(m) {
		s.sendTo(m.contact, s.replica.Letters.DismissalOf(m.Mail))
	}
}

// mayDismiss reports whether the sender of a letter is due another dismissal, and counts that as sent.
func (s *Scheduler) mayDismiss(m mail) bool {
	// Strangers can make up keys, so they share one allowance. It is for several at once, or of two that
	// always speak together the second would never be told.
	told, gap, most := s.dismissed, 5*time.Second, format.MaxMembers
	if m.Sender == nil {
		told, gap, most = s.turnedAway, 3*time.Second, 3
	}
	maps.DeleteFunc(told, func(_ format.PublicKey, at time.Duration) bool { return !s.within(at, gap) })
	due := told[m.Key] == 0 && len(told) < most
	if due {
		told[m.Key] = s.now
	}
	return due
}

// Dismiss tells a device that this one has just removed it.
func (s *Scheduler) Dismiss(id format.DeviceID) {
	m := s.replica.Roster().Get(id)
	s.broadcast(s.carriers(), s.replica.Letters.Dismissal(m.LinkDH, m.Removals))
}

// introduceSelf sends this device's admission to a peer that has turned out not to know it.
func (s *Scheduler) introduceSelf(p *peer) {
	waits := s.replica.Strangers.AwaitsApproval()
	if p.known.Stranger || !s.replica.Self().Paired() && !waits {
		return
	}
	p.known.Stranger = true
	if waits || p.known.Stated.Row(s.replica.ID()) != nil {
		s.round.newRound = true
		s.boxes.waitsForNews(p)
	}
}

// takeRequest queues an answer. An old request may be a replay, or come from a
// device that was rolled back and must be told so; it is answered sparingly.
func (s *Scheduler) takeRequest(p *peer, m mail) {
	var at [2]uint64
	switch {
	case m.Purpose == format.PullRange && m.Range != nil:
		at = [2]uint64{m.Range.Counter, m.Serial}
	case m.Purpose != format.PullRange && m.Stated != nil:
		at = [2]uint64{m.Stated.Counter, m.Serial}
	default:
		return
	}
	// On a slow path a request is often overtaken by its sender's next statement.
	switch last := &p.requests[m.Purpose]; {
	case slices.Compare(at[:], last[:]) > 0:
		*last = at
		s.spoke(p, m.contact)
	case at == *last && !s.copied(p) && s.within(p.spokeAt, tuning.liveFor):
		return // One greeting has come by two relays.
	case m.Stated == nil || !s.throttle(&p.indulgedAt, time.Second):
		return
	default:
		m.Purpose = format.Ask
	}
	p.known.TakeList(m.Letter, m.Stated)
	r := request{mail: m, peer: p, superseded: m.Stated != nil && m.Stated.Hash != p.known.Stated.Hash}
	// The peer may instead have come just too late for that greeting. A call mends that, but a round in a hurry ends sooner.
	r.crossed = !s.round.hurry && s.within(s.speaker.greeting.at, s.patience()/2)
	s.queue(r)
}

func (s *Scheduler) queue(r request) {
	if r.Purpose == format.Ask {
		s.speaker.greetings = append(slices.DeleteFunc(s.speaker.greetings, func(o request) bool { return o.peer == r.peer && o.contact == r.contact }), r)
	} else {
		s.serving.pulls = append(s.serving.pulls, r)
	}
}

func (s *Scheduler) takeToken(from contact, data []byte) {
	t, err := s.x.OpenToken(from.link.Channel, data)
	if err != nil {
		s.reject(from.link, err)
		return
	}
	var p *peer
	if t.From != nil {
		p = s.peer(t.From.ID)
	}
	switch t.Kind {
	case exchange.Call:
		s.calls.takeCall(p, from, t)
	case exchange.UpToDate:
		if s.x.TakeUpToDate(t) {
			s.calls.timeReply(p)
			s.spoke(p, from)
			s.out.StatusChanged = true
		}
	case exchange.Word:
		for _, holder := range s.x.TakeWord(t) {
			s.calls.peerMoved(s.peer(holder.ID))
			s.out.StatusChanged = true
		}
	}
}

// Bundle seals, in envelopes for every peer, this device's statement and all that some peer lacks, or
// with all everything. Flush before any of them leaves the device, so that the statement's counter is durable.
func (s *Scheduler) Bundle(all bool, emit func(envelope []byte) error) error {
	later, err := s.BeginBundle(all, emit)
	for i := 0; i < len(later) && err == nil; i++ {
		var envelope []byte
		if envelope, err = s.BundleChunk(later[i]); err == nil {
			err = emit(envelope)
		}
	}
	return err
}

// BeginBundle is Bundle, but for the chunks that it returns. Input may be taken between those.
func (s *Scheduler) BeginBundle(all bool, emit func(envelope []byte) error) (later []format.Hash, err error) {
	return s.x.BeginBundle(all, s.boxes.receipts(), emit)
}

// BundleChunk seals one of those chunks, or returns nil if it has been erased since.
func (s *Scheduler) BundleChunk(h format.Hash) ([]byte, error) { return s.x.BundleChunk(h) }

// Unbundle takes in one envelope of a bundle. Flush after each.
func (s *Scheduler) Unbundle(envelope []byte) error {
	s.replica.Tick()
	before := len(s.out.Rejections)
	opened, err := s.replica.Open(envelope)
	if err == nil && opened.Letter == nil {
		if earlier, _ := s.replica.OpenEarlier(envelope); earlier != nil && s.replica.Vet(earlier, true) {
			opened = earlier
		}
	}
	switch m := (mail{Mail: opened}); {
	case err != nil:
		s.reject(nil, err)
	case m.Sender != nil && m.Sender.ID == s.replica.ID():
		return errors.New("this device wrote the bundle itself")
	case m.Letter == nil && s.replica.Letters.NoteStranger(opened):
		return errors.New("the bundle's writer and this device do not know each other: if both have new keys, carry bundles both ways until they do")
	case m.Letter == nil:
		return errors.New("the bundle's writer did not count this device as paired")
	case s.replica.Gate.IsChainPage(opened):
		s.replica.TakeChainPage(opened)
	case s.vet(m):
		s.readStored(m, "bundle")
		if m.Skipped {
			s.reject(nil, errors.New("the bundle builds on revisions that this device lacks: write it again with everything"))
		}
	}
	if len(s.out.Rejections) > before {
		return s.out.Rejections[before].Err
	}
	return nil
}
