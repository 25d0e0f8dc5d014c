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
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/peers"
)

// Receive takes in a message from a path.
func (s *Scheduler) Receive(path wire.Path, message wire.Message) {
	s.replica.Tick()
	l := s.links.ByPath[path]
	if l == nil || !l.Open {
		return
	}
	l.HeardAt = s.clock.Now
	s.noteReceived(message)
	packet, isPacket := message.(*wire.Packet)
	_, isRefusal := message.(*wire.Refusal)
	if isPacket {
		l.AloneAt = 0
	}
	switch {
	case isPacket && exchange.IsToken(packet.Data):
		s.takeToken(link.Contact{Link: l, Conn: packet.Peer}, packet.Data)
	case isPacket:
		s.takeEnvelope(link.Contact{Link: l, Conn: packet.Peer}, packet.Data)
	case l.Box != nil:
		s.boxes.takeFromMailbox(l, message)
	case !isRefusal: // A relay that refuses hangs up.
		s.links.Reject(l, exchange.ErrUnasked)
	}
}

// vet decides whether to listen to the sender of a letter.
func (s *Scheduler) vet(m peer.Delivery) bool {
	if m.Link == nil {
		return s.vetInTurn(m, new(time.Duration))
	}
	return s.vetInTurn(m, &m.Link.StrangersAfter)
}

// vetInTurn is vet, and checks a stranger's admissions only from a time that a costly failure puts off.
func (s *Scheduler) vetInTurn(m peer.Delivery, strangersAfter *time.Duration) bool {
	unknown := m.Sender == nil
	heard := s.replica.Vet(m.Mail, s.clock.Now >= *strangersAfter)
	if heard && unknown && m.Link != nil && m.Purpose == format.Tell && m.Statement == nil && m.Short == nil {
		s.round.newRound = true // It has answered this device's credentials, and waits to be greeted.
	}
	if m.NewOutsider {
		s.speaker.announce = true
		for _, p := range s.peers.All {
			s.peers.WaitsForNews(p)
		}
	}
	// Anyone who was ever a member can make up keys, so after a costly failure a path must wait.
	const cheapTrial, waitPerAct = 8, 10 * time.Millisecond
	if m.Wasted > cheapTrial {
		*strangersAfter = s.clock.Now + time.Duration(m.Wasted)*waitPerAct
	}
	s.links.Reject(m.Link, m.Refused...)
	m.Refused = nil
	return heard
}

// read takes in a vetted letter, and returns its sender if that is still a peer.
func (s *Scheduler) read(m peer.Delivery) *peer.Peer {
	x, p := s.x, s.peers.Get(m.Sender.ID)
	if p != nil && m.Copied && m.Stated != nil && m.Stated.Counter > p.Known.Stated.Counter {
		p.CopiedAt = s.clock.Now
		x.SetSpellOut(p.Known, true)
	}
	m.Ignore = s.rival.shadows
	s.replica.Take(m.Mail)
	s.links.Reject(m.Link, m.Refused...)
	if p = s.peers.Get(m.Sender.ID); p == nil {
		return nil
	}
	if m.Purpose == format.Dismissal {
		s.introduceSelf(p) // If this device is still paired, it has only been mistaken for a stranger.
		return nil
	}
	if m.Stated != nil && m.Stated.Counter == p.Known.Stated.Counter && s.replica.Offers.TakeWants(p.Known, m.Mail) {
		s.calls.peerMoved(p)
	}
	for _, r := range m.Receipts {
		s.boxes.takeReceipt(p, m.Link, r)
	}
	if m.Progress && m.Muster != format.NoMuster { // A device that musters writes to no mailbox.
		s.downloads.ProgressedLive(p)
	} else if m.Progress {
		s.downloads.Progressed(p)
	}
	return p
}

// readPage takes in a page that has been fetched.
func (s *Scheduler) readPage(page peer.Delivery, deposited bool) bool {
	if !s.vet(page) || s.read(page) == nil {
		return false
	}
	s.speaker.announce = s.speaker.announce || page.Progress && !deposited // Peers that wait for their turn can get it from here.
	return true
}

// readStored takes in a letter from a mailbox or a bundle, which shows nothing of where its sender is now.
func (s *Scheduler) readStored(m peer.Delivery, route string) *peer.Peer {
	sender := s.x.Peer(m.Sender.ID)
	longSilent := func() bool {
		return sender != nil && s.replica.Contact.Silence(sender) > peers.StaleAfter-tuning.SlotLife
	}
	was := longSilent()
	p := s.read(m)
	if p == nil || m.Stated == nil || m.Stated.Counter != p.Known.Stated.Counter {
		return p
	}
	if p.Known.TakeList(m.Letter, m.Stated); !s.clock.Within(p.SpokeAt, tuning.LiveFor) {
		p.Known.SetRoute(route)
	}
	if was && (p.Known.NewsAt == s.clock.Wall || !longSilent()) {
		s.peers.WaitsForNews(p) // It finds this device just as stale, until it reads an echo of this statement.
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

func (s *Scheduler) sight(sum [sha256.Size]byte, m peer.Delivery) {
	seen := sighting{sum: sum, at: s.clock.Now}
	if m.Letter != nil && m.Sender != nil {
		seen.sender, seen.revisions = m.Sender.ID, len(m.Revisions) > 0
	}
	s.speaker.seen[s.speaker.seenNext], s.speaker.seenNext = seen, (s.speaker.seenNext+1)%len(s.speaker.seen)
}

// takeCopy follows an envelope that has come before, which only shows that its path works.
func (s *Scheduler) takeCopy(from link.Contact, first sighting) {
	p := s.peers.Get(first.sender)
	if s.quiet = true; p == nil {
		return
	}
	s.peers.TimeCopy(from.Link, first.at)
	src := p.Source(from.Link, false)
	known := src.Heard && src.Conn == from.Conn
	s.speaker.noteCarried(s.downloads.HeardOn(p, from))
	moved := s.downloads.PreferRelay(p, from)
	p.OwedAck, s.quiet = moved && first.revisions || p.OwedAck, known && !moved
}

// takeEnvelope takes in what another device has sent through a channel or a direct link.
func (s *Scheduler) takeEnvelope(from link.Contact, envelope []byte) {
	sum := sha256.Sum256(envelope)
	if i := slices.IndexFunc(s.speaker.seen[:], func(o sighting) bool { return o.sum == sum }); i >= 0 {
		s.takeCopy(from, s.speaker.seen[i])
		return
	}
	opened, unexpanded, err := s.x.OpenLive(envelope)
	if err != nil {
		s.links.Reject(from.Link, err)
		return
	}
	m := peer.Delivery{Mail: opened, Contact: from}
	var p *peer.Peer
	var before uint64
	if m.Sender != nil {
		if p = s.peers.Get(m.Sender.ID); p != nil {
			before = p.Known.Stated.Counter
		}
	}
	if s.strangers.takeAside(m, true, func(envelope []byte) { s.links.SendTo(from, envelope) }) {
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
		s.takeDismissal(p, m)
		return
	}
	if p = s.read(m); p == nil {
		return
	}
	if src := p.Source(from.Link, false); p.ShowsRestart(m) && !s.peers.MayBeCopied(p) {
		s.downloads.Restarted(p)
	} else if src.Heard && src.Conn != from.Conn && p.Known.Stated.Counter > before && !s.peers.MayBeCopied(p) {
		p.ForgetAnswers() // It may have missed them. HeardOn does the rest.
	} else if !src.Heard && m.Purpose == format.Ask {
		s.downloads.AskAgain(src)
	}
	s.downloads.HeardOn(p, from).Revive(m.Purpose)
	s.peers.TimePush(p, m, before)
	if m.Stated != nil && m.Stated.Hash == p.Known.Stated.Hash {
		s.speaker.noteCarried(p.Source(from.Link, false))
	}
	if s.round.mustering != nil {
		s.round.mustering.heard(p, m)
	}
	if m.SpellOut {
		s.x.SetSpellOut(p.Known, true)
	}
	if p.Known.Stated.Counter > before || m.Progress {
		s.calls.replied(p, m)
		s.speaker.mindCopies(p, m)
	} else if m.Stated != nil && m.Stated.Counter == before {
		s.downloads.PreferRelay(p, from)
	}
	// An old statement may be a copy's, but on a full link it has more likely lain in a queue.
	if unexpanded && (m.Short.Rest.Counter > p.Known.Stated.Counter || !s.links.Full() || s.peers.Copied(p)) {
		p.Unread = m.Short.Rest.Counter
		if s.clock.Throttle(&p.SpellAskedAt, max(tuning.Gather, s.links.Patience()/2)) {
			s.speaker.askToSpellOut(p, from)
		}
	}
	switch {
	case m.Purpose >= format.Ask && m.Purpose <= format.PullRange:
		s.takeRequest(p, m)
	case m.Piece != nil:
		if s.downloads.TakePiece(s.downloads.HeardOn(p, from), m.Piece, s.readPage) {
			s.peers.NoteFull(p, m)
		}
	case m.Purpose == format.Tell && m.Stated != nil && m.Stated.Hash != p.Known.Stated.Hash:
		s.rival.takeOvertaken(p, m)
	}
	if m.Purpose == format.Answer || m.Offer != nil {
		s.downloads.TakeOffer(p, m)
	}
}

// answerStranger handles a letter that was not listened to. p is its sender, if that is a peer.
func (s *Scheduler) answerStranger(m peer.Delivery, p *peer.Peer) {
	switch {
	case m.IsFromStranger() && m.Unaddressed:
		s.strangers.showCredentials(m)
	case m.IsFromStranger(), m.Sender == nil && m.Acts == nil && m.Purpose != format.Dismissal:
		s.speaker.askWho(m.Contact)
	case !m.Sender.Paired() && (m.Letter == nil || m.Purpose != format.Dismissal):
		s.dismiss(m)
	case m.Sender != nil && !m.Sender.Paired() && m.Sender.ID != s.replica.ID():
		s.dismissedBy[m.Sender.ID] = s.clock.Now
	case m.Unaddressed && p != nil:
		s.speaker.takeWho(p, m.Contact)
	case p != nil:
		s.calls.overhear(p)
		s.quiet = peer.IsHere(p) && m.Letter == nil
	case m.Sender != nil && m.Sender.ID == s.replica.ID():
		s.rival.hinted = true
	}
}

// dismiss answers a letter from a device that is not paired, now and then.
func (s *Scheduler) dismiss(m peer.Delivery) {
	if s.mayDismiss(m) {
		s.links.SendTo(m.Contact, s.replica.Meeting.DismissalOf(m.Mail))
	}
}

// mayDismiss reports whether the sender of a letter is due another dismissal, and counts that as sent.
func (s *Scheduler) mayDismiss(m peer.Delivery) bool {
	// Strangers can make up keys, so they share one allowance. It is for several at once, or of two that
	// always speak together the second would never be told.
	told, gap, most := s.dismissed, 5*time.Second, format.MaxMembers
	if m.Sender == nil {
		told, gap, most = s.turnedAway, 3*time.Second, 3
	}
	maps.DeleteFunc(told, func(_ format.PublicKey, at time.Duration) bool { return !s.clock.Within(at, gap) })
	due := told[m.Key] == 0 && len(told) < most
	if due {
		told[m.Key] = s.clock.Now
	}
	return due
}

// Dismiss tells a device that this one has just removed it.
func (s *Scheduler) Dismiss(id format.DeviceID) {
	m := s.replica.Roster().Get(id)
	s.links.Broadcast(s.peers.Carriers(), s.replica.Meeting.Dismissal(m.LinkDH, m.Removals))
}

// introduceSelf sends this device's admission to a peer that has turned out not to know it.
func (s *Scheduler) introduceSelf(p *peer.Peer) {
	waits := s.replica.Strangers.AwaitsApproval()
	if p.Known.Stranger || !s.replica.Self().Paired() && !waits {
		return
	}
	p.Known.NoteStranger()
	if waits || p.Known.Stated.Row(s.replica.ID()) != nil {
		s.round.newRound = true
		s.peers.WaitsForNews(p)
	}
}

// takeRequest queues an answer. An old request may be a replay, or come from a
// device that was rolled back and must be told so; it is answered sparingly.
func (s *Scheduler) takeRequest(p *peer.Peer, m peer.Delivery) {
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
	switch last := &p.Requests[m.Purpose]; {
	case slices.Compare(at[:], last[:]) > 0:
		if p.NoteRequest(m.Purpose, at); m.Purpose == format.Ask {
			s.calls.spoke(p, m.Contact)
		} else {
			s.downloads.Spoke(p, m.Contact) // A reader times its own pulls.
		}
	case m.Purpose != format.Ask && p.TakeOvertaken(m.Purpose, at):
	case at == *last && !s.peers.Copied(p) && s.clock.Within(p.SpokeAt, tuning.LiveFor):
		return // One greeting has come by two relays.
	case m.Stated == nil || !s.clock.Throttle(&p.IndulgedAt, time.Second):
		return
	default:
		m.Purpose = format.Ask
	}
	p.Known.TakeList(m.Letter, m.Stated)
	r := peer.Request{Delivery: m, Peer: p, Superseded: m.Stated != nil && m.Stated.Hash != p.Known.Stated.Hash}
	// The peer may instead have come just too late for that greeting. A call mends that, but a round in a hurry ends sooner.
	r.Crossed = !s.round.hurry && s.clock.Within(s.speaker.greeting.at, s.links.Patience()/2)
	s.queue(r)
}

func (s *Scheduler) queue(r peer.Request) {
	if r.Purpose == format.Ask {
		s.speaker.greetings = append(slices.DeleteFunc(s.speaker.greetings, func(o peer.Request) bool { return o.Peer == r.Peer && o.Contact == r.Contact }), r)
	} else {
		s.serving.pulls = append(s.serving.pulls, r)
	}
}

func (s *Scheduler) takeToken(from link.Contact, data []byte) {
	t, err := s.x.OpenToken(from.Link.Channel, data)
	if err != nil {
		s.links.Reject(from.Link, err)
		return
	}
	var p *peer.Peer
	if t.From != nil {
		p = s.peers.Get(t.From.ID)
	}
	switch t.Kind {
	case exchange.Call:
		s.calls.takeCall(p, from, t)
	case exchange.UpToDate:
		if s.x.TakeUpToDate(t) {
			s.calls.timeReply(p, format.Tell)
			s.calls.spoke(p, from)
			s.out.StatusChanged = true
		}
	case exchange.HoldersHint:
		for _, holder := range s.x.TakeHoldersHint(t) {
			s.calls.peerMoved(s.peers.Get(holder.ID))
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
	return s.x.BeginBundle(all, s.boxes.storedReceipts(), emit)
}

// BundleChunk seals one of those chunks, or returns nil if it has been erased since.
func (s *Scheduler) BundleChunk(h format.Hash) ([]byte, error) { return s.x.BundleChunk(h) }

// ErrStrangersBundle is no reason to stop reading a bundle, whose end may show who its writer is.
var ErrStrangersBundle = errors.New("the bundle's writer and this device do not know each other: if both have new keys, carry bundles both ways until they do")

// Unbundle takes in one envelope of a bundle. Flush after each.
func (s *Scheduler) Unbundle(envelope []byte) error {
	s.replica.Tick()
	before := len(s.links.Rejections)
	opened, err := s.replica.Envelopes.Open(envelope)
	if err == nil && opened.Letter == nil {
		if earlier, _ := s.replica.Envelopes.OpenEarlier(envelope); earlier != nil && s.replica.Vet(earlier, true) {
			opened = earlier
		}
	}
	switch m := (peer.Delivery{Mail: opened}); {
	case err != nil:
		s.links.Reject(nil, err)
	case m.Sender != nil && m.Sender.ID == s.replica.ID():
		return errors.New("this device wrote the bundle itself")
	case m.Letter == nil && s.replica.Meeting.NoteStranger(opened):
		return ErrStrangersBundle
	case m.Letter == nil:
		s.replica.Meeting.NoteUnpaired(opened)
		return errors.New("the bundle's writer did not count this device as paired")
	case s.replica.Gate.IsChainPage(opened):
		s.replica.TakeChainPage(opened)
	case s.vet(m):
		s.readStored(m, "bundle")
		if m.Skipped {
			s.links.Reject(nil, errors.New("the bundle builds on revisions that this device lacks: write it again with everything"))
		}
	default:
		s.replica.Meeting.NoteUnpaired(opened)
	}
	if len(s.links.Rejections) > before {
		return s.links.Rejections[before].Err
	}
	return nil
}
