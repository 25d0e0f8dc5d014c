package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// speaker sends what peers have yet to hear by live paths.
type speaker struct {
	s *Scheduler

	fresh     []*history.Node // written here and not sent yet
	greetings []peer.Request
	announce  bool // every peer that is here should hear this device's next statement
	// Until answerAt greetings gather, and until announceAt news does.
	answerAt, announceAt time.Duration
	holdersHintAt        time.Duration
	pushAt               time.Duration // before which new revisions that are many wait
	saidAt               time.Duration // when the latest statement was signed
	ackedAt              time.Duration // when a peer last answered
	greeting             greeting
	// Since the last Flush: this device was found to be rolled back, or to have diverged from a peer, or a peer
	// that uses no server has said something that only this device can pass on.
	rolledBack, diverged, passOn bool
	// pushedCounter is that of the statement with the latest push.
	pushedCounter uint64
	pushedAt      time.Duration // zero once it has been repeated

	seen     [2 * format.MaxPaired]sighting
	seenNext int
}

// greeting is this round's first.
type greeting struct {
	at              time.Duration
	counter, serial uint64
}

// takeNews works out who must hear of what has arrived. An author that is here gets an acknowledgement,
// and tells the others. Anything else this device announces itself.
func (sp *speaker) takeNews() {
	s := sp.s
	news := s.x.TakeNews()
	for _, author := range news.Authors {
		p := s.peers.Get(author.ID)
		s.peers.WaitsForNews(p)
		// A copy of the author would get no holders hint.
		vouches := p.Presence == peer.Here && !s.peers.MayBeCopied(p)
		p.OwedAck, sp.announce = true, sp.announce || !vouches
	}
	if news.General || sp.rolledBack {
		sp.newsForAll()
	}
	for _, p := range s.peers.All {
		if sp.passOn && p.Presence == peer.Away {
			s.peers.WaitsForNews(p)
		}
		// A request for its edition changes nothing that is held here, so nothing else would have it deposited.
		asks := p.Presence != peer.Here && s.replica.Wanted.AwaitsEditionOf(p.Known)
		if asks && !p.AskedEdition {
			s.peers.WaitsForNews(p)
		}
		p.AskedEdition = asks
		if sp.diverged && p.Known.Diverged != 0 {
			sp.announce = true
			s.peers.WaitsForNews(p)
		}
	}
	sp.rolledBack, sp.passOn, sp.diverged = false, false, false
	if news.General || news.Authors != nil {
		s.boxes.leaveToAuthors(news)
	}
}

func (sp *speaker) newsForAll() {
	sp.announce = true
	for _, p := range sp.s.peers.All {
		if p.Presence != peer.Here {
			sp.s.peers.WaitsForNews(p)
		}
	}
}

// push sends this device's new revisions to every peer at once.
func (sp *speaker) push() {
	s := sp.s
	if len(sp.fresh) == 0 {
		return
	}
	// While much is unacknowledged, peers pull at their links' pace. They need only hear now and then that there is more.
	few := len(s.replica.Offers.Unsent()) > 0 && !s.peers.Any(sp.swamped)
	if !few && sp.pushAt > s.clock.Now && !s.round.hurry {
		return
	}
	if sp.pushAt = 0; !few {
		sp.pushAt, sp.fresh = s.clock.Now+tuning.Gather, nil
	}
	if links := s.peers.PushLinks(); len(links) > 0 && len(s.peers.All) > 0 {
		s.links.Broadcast(links, s.x.Push(sp.fresh))
		sp.pushedCounter, sp.pushedAt = s.replica.Statement().Counter, s.clock.Now
	}
	sp.fresh, sp.announce = nil, false
	for _, p := range s.peers.All {
		sp.told(p, nil)
		s.peers.Expect(p)
		if s.calls.stranded(p) {
			s.calls.wentAway(p)
		}
	}
	s.boxes.depositOwn()
}

// swamped reports whether a peer that has lately spoken has yet to acknowledge much that was pushed. A server
// queues each push for every peer, so the slowest sets the pace, or a password would wait behind all that.
func (sp *speaker) swamped(p *peer.Peer) bool {
	return sp.s.clock.Within(p.SpokeAt, tuning.PartnerFor) && sp.s.x.Unacknowledged(p.Known, sp.fresh) > 2*exchange.InlineLimit
}

// speak sends what is owed on live paths, besides new revisions.
func (sp *speaker) speak() {
	s := sp.s
	for _, l := range s.links.All {
		if l.Greet && l.GreetAt <= s.clock.Now && (!s.links.Narrow() || !s.links.Jammed()) {
			l.Greet = false
			sp.greet(l)
		}
	}
	sp.greetings = slices.DeleteFunc(sp.greetings, func(r peer.Request) bool { return !s.peers.Answerable(r) || sp.upToDate(r) })
	sp.tell()
	sp.tellElsewhere()
	sp.showSelf()
	if s.clock.Passed(sp.holdersHintAt) || sp.holdersHintAt != 0 && s.links.Leaving {
		sp.sendHoldersHint()
	}
}

// greet asks the peers that have not answered in this round, or that differ, for their statements.
func (sp *speaker) greet(l *link.Link) {
	s := sp.s
	if l.Standby {
		s.dials.callStandby(l)
		return
	}
	readers := s.peers.That(func(p *peer.Peer) bool {
		return l.Role == wire.Direct || !s.answered(p) || p.Presence != peer.Here || s.peers.Outstanding(p) && !s.clock.Within(p.SpokeAt, tuning.LiveFor)
	})
	first := sp.greeting.at == 0
	if l.Box != nil && s.links.RelayHoped() {
		// A relay will do the job. For a peer that it has not brought, this mailbox may be the only way.
		for _, p := range readers {
			s.peers.Expect(p)
		}
		if readers = slices.DeleteFunc(readers, func(p *peer.Peer) bool { return p.Presence != peer.Away }); len(readers) > 0 {
			s.calls.callOn(l, readers)
		}
		return
	}
	if l.Leased {
		s.callLeased(l, readers)
		return
	}
	if len(readers) == 0 && !first && l.Role != wire.Direct {
		return
	}
	sp.freshen()
	// The same greeting on a second relay is answered once. A direct link needs an answer of its own.
	repeat := !first && l.Role != wire.Direct && s.clock.Within(sp.greeting.at, s.links.Patience()) && s.replica.Statement().Counter == sp.greeting.counter
	letter, nodes := s.x.Greeting(s.peers.UrgentActs(peer.OnChance, readers...), !repeat)
	if repeat {
		letter.Serial = sp.greeting.serial
	} else {
		sp.greeting.at, sp.greeting.counter, sp.greeting.serial = s.clock.Now, s.replica.Statement().Counter, letter.Serial
	}
	s.links.SendTo(link.Contact{Link: l}, s.peers.Seal(letter, nodes, peer.Known(readers...)...))
	if first && len(s.peers.All) > 1 {
		// Others may be returning too. Their greetings are answered together, once they have had time to come.
		sp.answerAt, s.downloads.PullAt = s.clock.Now+s.links.Patience()/2, s.clock.Now+s.links.Patience()*2/3
	}
	for _, p := range readers {
		if first {
			p.AskedAt = 0
		}
		sp.told(p, nil)
		s.peers.Expect(p)
	}
}

// freshen makes sure that the next statement has a recent time, since peers echo it.
func (sp *speaker) freshen() {
	if !sp.s.clock.Within(sp.saidAt, tuning.LiveFor) {
		sp.s.replica.Statements.Outdate()
	}
}

// askOn sends a fresh statement and asks for the readers' own.
func (sp *speaker) askOn(to link.Contact, on peer.Occasion, readers ...*peer.Peer) {
	s := sp.s
	sp.freshen()
	letter, _ := s.x.Greeting(s.peers.UrgentActs(on, readers...), false)
	s.links.SendTo(to, s.peers.Seal(letter, nil, peer.Known(readers...)...))
	for _, p := range readers {
		sp.told(p, nil)
	}
}

func (sp *speaker) askToSpellOut(p *peer.Peer, to link.Contact) {
	s := sp.s
	sp.freshen()
	letter, _ := s.x.Greeting(s.peers.UrgentActs(peer.InReply, p), false)
	letter.SpellOut = true
	s.links.SendTo(to, s.x.SealFull(letter, p.Known))
}

// upToDate answers a greeting with one, and reports whether that was enough.
func (sp *speaker) upToDate(r peer.Request) bool {
	s := sp.s
	p := r.Peer
	if !s.replica.Self().Paired() || !s.answered(p) || p.OwedReceipt || sp.gossip(r.Link, p) != nil {
		return false
	}
	upToDate := s.x.UpToDate(r.Link.Channel, p.Known, r.Stated)
	if upToDate != nil {
		s.links.SendTo(r.Contact, upToDate)
	}
	return upToDate != nil
}

// gossip returns the statements of peers that are not here, and hold news for a reader.
func (sp *speaker) gossip(l *link.Link, readers ...*peer.Peer) [][]byte {
	s := sp.s
	// Those who use the mailboxes leave their statements there themselves.
	shared := l.Role != wire.Direct && s.links.Any(func(l *link.Link) bool { return l.Box != nil })
	return s.x.StatementsOf(func(p *replica.Peer) bool {
		isNews := func(reader *peer.Peer) bool { return exchange.NewsTo(p, reader.Known) }
		isNewcomer := func(reader *peer.Peer) bool { return s.x.MayMisplace(p, reader.Known) }
		passOn := !shared || exchange.OffServers(p) || slices.ContainsFunc(readers, isNewcomer)
		// One that is being refilled must see who has agreed to a checkpoint, or it could not answer a later cut with a keep.
		needsAgreement := func(reader *peer.Peer) bool {
			return reader.Known.Stated.Restored && len(p.Stated.Uses) > 0 && isNews(reader)
		}
		if slices.ContainsFunc(readers, needsAgreement) {
			return true
		}
		// A newcomer cannot open a sleeper's slot, and this device's echo of it would not outlast this device's removal.
		neverHeard := func(reader *peer.Peer) bool {
			row := reader.Known.Stated.Row(p.ID)
			return p.Stated.Row(reader.Known.ID) == nil && (row == nil || row.Echo == 0) && isNews(reader)
		}
		passOn = passOn || slices.ContainsFunc(readers, neverHeard)
		return passOn && !s.clock.Within(s.peers.Get(p.ID).SpokeAt, tuning.LiveFor) && slices.ContainsFunc(readers, isNews)
	})
}

// tell sends this device's statement to those who wait for it. One that waits alone hears at once. While
// devices return together, their greetings gather and get one broadcast.
func (sp *speaker) tell() {
	s := sp.s
	acks := s.peers.That(func(p *peer.Peer) bool {
		return (p.OwedAck || sp.receiptsDue(p)) && p.Presence == peer.Here && p.Via != nil
	})
	// Part-way through catching up, one acknowledgement at the end does for all.
	catchingUp := s.downloads.Promising(link.PageLane) && !s.links.Leaving
	// A device that is leaving cannot wait to learn who is here.
	sp.announce = sp.announce || s.links.Leaving && s.peers.Any(func(p *peer.Peer) bool { return p.OwedAck && p.Presence != peer.Here })
	sp.announce = (sp.announce || len(acks) > 2) && (s.peers.Any(peer.IsHere) || s.links.Leaving)
	settled := !catchingUp && (!s.downloads.Promising(link.ChunkLane) || s.links.Leaving)
	announce := sp.announce && settled && (sp.announceAt <= s.clock.Now || s.round.hurry)
	switch {
	case sp.answerAt > s.clock.Now && !s.round.hurry && len(sp.greetings) > 0:
	case len(sp.greetings) > 2:
		sp.tellAll(announce)
	default:
		for _, r := range sp.greetings {
			sp.answer(r)
		}
		if announce {
			sp.tellAll(true)
		}
	}
	if sp.announce && len(acks) > 2 && sp.announceAt > s.clock.Now {
		return // The announcement does for all.
	}
	for _, p := range acks {
		greeted := func(r peer.Request) bool { return r.Peer == p }
		if (p.OwedAck || sp.receiptsDue(p)) && !catchingUp && !slices.ContainsFunc(sp.greetings, greeted) {
			sp.acknowledge(p)
		}
	}
}

func (sp *speaker) acknowledge(p *peer.Peer) {
	s := sp.s
	letter := s.x.Letter(format.Tell)
	sp.told(p, letter)
	envelope := s.peers.Seal(letter, nil, p.Known)
	if s.peers.MayBeCopied(p) {
		s.links.Broadcast(s.peers.PushLinks(), envelope)
	} else {
		s.links.SendTo(p.Via.Contact, envelope)
	}
}

// told notes that this device's statement goes to a peer, and adds to the letter, if any, the receipts that it is owed.
func (sp *speaker) told(p *peer.Peer, letter *format.Letter) {
	s := sp.s
	if sp.receiptsDue(p) && letter != nil {
		letter.Receipts, p.OwedReceipt, p.RemindedAt = s.boxes.receipts(), false, s.clock.Now
	}
	p.OwedAck, p.ToldAt = false, s.clock.Now
}

// reply starts the answer to some greetings, and returns the askers to which this device sends what they lack.
func (sp *speaker) reply(greetings []peer.Request) (letter *format.Letter, askers []*replica.Peer) {
	s := sp.s
	x, purpose := s.x, format.Tell
	for _, r := range greetings {
		p := r.Peer
		if said := s.replica.Statements.Last(); said == nil || said.Row(p.Known.ID) == nil || said.Row(p.Known.ID).Echo != p.Known.Stated.Counter {
			s.replica.Statements.Outdate()
		}
		// A peer that has only just come has missed this device's own greeting.
		if !s.answered(p) && !p.AskedBack && !r.Crossed {
			purpose, p.AskedBack = format.Ask, true
		}
		if !slices.Equal(r.Asker().Frontier, p.Known.Frontier) {
			x.SetSpellOut(p.Known, true)
		}
		if s.replica.Self().Paired() && s.replica.Offers.HasRevisionsFor(r.Asker()) {
			deposited := s.links.Any(func(l *link.Link) bool { return l.Box != nil && l.Box.HasParts() })
			p.OwedReceipt = p.OwedReceipt || deposited && !s.clock.Within(p.RemindedAt, tuning.HolderWait)
			if sp.answersFor(r) {
				askers = append(askers, r.Asker())
			}
		}
	}
	if sp.greetings = nil; len(greetings) > 0 && len(s.peers.All) > 1 {
		sp.answerAt = s.clock.Now + s.links.Patience()/2
	}
	return x.Letter(purpose), askers
}

// answersFor reports whether this device is the one, of all that hear a greeting, to send what its sender
// lacks. That is the author of the newest revision if it is here, and otherwise the first by ID.
func (sp *speaker) answersFor(r peer.Request) bool {
	s := sp.s
	log := s.replica.Graph().Log()
	if r.Link.Role == wire.Direct || len(log) == 0 || log[len(log)-1].Author == s.replica.ID() {
		return true
	}
	author := log[len(log)-1].Author
	return !s.peers.Any(func(p *peer.Peer) bool {
		before := p.Known.ID == author || p.Known.ID.Compare(s.replica.ID()) < 0
		return before && p != r.Peer && p.Presence == peer.Here && !s.peers.Owes(p)
	})
}

func (sp *speaker) answer(r peer.Request) {
	s := sp.s
	p := r.Peer
	letter, askers := sp.reply([]peer.Request{r})
	var nodes []*history.Node
	if askers != nil {
		nodes = s.serving.encloseBacklog(letter, p, askers[0])
	} else {
		s.replica.Enclose(letter, s.peers.UrgentActs(peer.InReply, p), nil)
	}
	letter.Gossip = sp.gossip(r.Link, p)
	sp.told(p, letter)
	s.links.SendTo(r.Contact, s.peers.Seal(letter, nodes, p.Known))
}

// tellAll answers every greeting in one broadcast. With announce, it goes to every peer that is here.
func (sp *speaker) tellAll(announce bool) {
	s := sp.s
	greetings := sp.greetings
	greeted := func(p *peer.Peer) bool {
		return slices.ContainsFunc(greetings, func(r peer.Request) bool { return r.Peer == p })
	}
	readers := s.peers.That(func(p *peer.Peer) bool { return greeted(p) || announce && (p.Presence == peer.Here || s.links.Leaving) })
	links := slices.DeleteFunc(s.peers.LinksTo(readers), s.round.unheardOn)
	// The askers have probably had each other's revisions since they spoke, so those who still lack any pull them.
	letter, _ := sp.reply(greetings)
	if greetings != nil {
		s.replica.Enclose(letter, s.peers.UrgentActs(peer.InReply, readers...), nil)
	}
	for _, r := range greetings {
		if gossip := sp.gossip(r.Link, readers...); len(gossip) > len(letter.Gossip) {
			letter.Gossip = gossip
		}
		if r.Superseded && !slices.Contains(links, r.Link) {
			links = append(links, r.Link)
		}
	}
	for _, p := range readers {
		sp.told(p, letter)
	}
	if announce {
		sp.announce, sp.announceAt = false, s.clock.Now+max(tuning.Gather*time.Duration(1+len(s.peers.All)/8), s.links.Patience()/2)
	}
	s.links.Broadcast(links, s.peers.Seal(letter, nil, peer.Known(readers...)...))
}

// sendHoldersHint tells the holders of this device's revisions who they are, once those that are here have answered.
func (sp *speaker) sendHoldersHint() {
	s := sp.s
	sp.holdersHintAt = 0
	seq := s.replica.Graph().Top(s.replica.ID())
	for _, p := range s.peers.All {
		if p.Presence == peer.Here && p.AskedAt != 0 && !s.links.Leaving {
			seq = min(seq, s.x.Acknowledged(p.Known))
		}
	}
	var readers []*peer.Peer
	for _, holder := range s.x.Vouch(seq) {
		if p := s.peers.Get(holder.ID); p.Presence == peer.Here {
			readers = append(readers, p)
		}
	}
	for _, l := range s.peers.LinksTo(readers) {
		s.links.SendTo(link.Contact{Link: l}, s.x.HoldersHint(l.Channel))
	}
}
