package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// speaker sends what peers have yet to hear by live paths.
type speaker struct {
	s *Scheduler

	fresh     []*history.Node // written here and not sent yet
	greetings []request
	announce  bool // every peer that is here should hear this device's next statement
	// Until answerAt greetings gather, and until announceAt news does.
	answerAt, announceAt time.Duration
	wordAt               time.Duration
	pushAt               time.Duration // before which new revisions that are many wait
	saidAt               time.Duration // when the latest statement was signed
	ackedAt              time.Duration // when a peer last answered
	// late is how long a peer has taken that was given up too soon, as of lateAt.
	late, lateAt time.Duration
	greeting     greeting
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

// request is a peer's letter that awaits an answer.
type request struct {
	mail
	peer *peer
	// superseded says that a later statement had come before it. That may be a copy's, which holds something else.
	superseded bool
	// crossed says that it came so soon after this device's own greeting that its sender has probably had that.
	crossed bool
}

// asker stands for whoever made the request.
func (r request) asker() *replica.Peer {
	if !r.superseded {
		return r.peer.known
	}
	return r.peer.known.AsAsker(r.Stated, r.Marks)
}

func (s *Scheduler) answerable(r request) bool {
	return r.link.open && s.peer(r.peer.known.ID) == r.peer
}

// carriers returns the links for what all peers should hear. Using each of them means that a dead or lying
// one costs no time. Mailboxes pass packets too, and stand in where no relay does the job.
func (s *Scheduler) carriers() (links []*link) {
	relayed := s.relayOpen()
	for _, l := range s.links {
		if l.open && (!l.standby && !l.leased && (l.box == nil || !relayed) || s.anyPeer(l.reaches)) {
			links = append(links, l)
		}
	}
	return links
}

// pushLinks returns as few of the carriers as give each peer a second chance: the direct links, the first two
// servers of the current place, and a way to any peer that has not been heard on those. A peer pays for every copy.
func (s *Scheduler) pushLinks() (links []*link) {
	if !s.anyPeer(isHere) || s.anyPeer(s.copied) {
		return s.carriers()
	}
	place, _ := s.replica.Places.Rendezvous()
	servers := 0
	for _, l := range s.carriers() {
		switch {
		case l.Role == wire.Direct:
			links = append(links, l)
		case l.place == place && servers < 2 && (l.box == nil || !s.relayOpen()):
			servers, links = servers+1, append(links, l)
		}
	}
	for _, p := range s.peers {
		// One that has had to speak by a further server or a mailbox may no longer hear the usual relays.
		strayed := p.via != nil && p.via.link.Role != wire.Direct && (p.via.link.standby || p.via.link.box != nil) && !p.via.link.leased
		served := slices.ContainsFunc(links, p.heardBy) && !slices.ContainsFunc(links, func(l *link) bool { return s.holdsBack(l, p) })
		if p.via != nil && !slices.Contains(links, p.via.link) && (strayed || !served) {
			links = append(links, p.via.link)
		}
	}
	return links
}

// linksTo returns one link that reaches some peers, or else those by which they last spoke. Copies of a peer may be anywhere.
func (s *Scheduler) linksTo(peers []*peer) (links []*link) {
	for _, p := range peers {
		misses := func(o *peer) bool { return s.mayBeCopied(o) || !o.heardBy(p.via.link) }
		if p.via != nil && p.via.link.box == nil && !slices.ContainsFunc(peers, misses) {
			return []*link{p.via.link}
		}
	}
	for _, p := range peers {
		if p.via == nil {
			links = append(links, s.carriers()...)
		} else if s.mayBeCopied(p) {
			links = append(links, s.pushLinks()...)
		} else {
			links = append(links, p.via.link)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return !slices.Contains(links, l) })
}

func (s *Scheduler) broadcast(links []*link, envelope []byte) {
	for _, l := range links {
		s.sendTo(contact{link: l}, envelope)
	}
}

// takeNews works out who must hear of what has arrived. An author that is here gets an acknowledgement,
// and tells the others. Anything else this device announces itself.
func (sp *speaker) takeNews() {
	s := sp.s
	news := s.x.TakeNews()
	for _, author := range news.Authors {
		p := s.peer(author.ID)
		s.boxes.waitsForNews(p)
		// A copy of the author would get no word.
		vouches := p.presence == here && !s.mayBeCopied(p)
		p.owedAck, sp.announce = true, sp.announce || !vouches
	}
	if news.General || sp.rolledBack {
		sp.newsForAll()
	}
	for _, p := range s.peers {
		if sp.passOn && p.presence == away {
			s.boxes.waitsForNews(p)
		}
		// A request for its edition changes nothing that is held here, so nothing else would have it deposited.
		asks := p.presence != here && s.replica.Stock.AwaitsEditionOf(p.known)
		if asks && !p.askedEdition {
			s.boxes.waitsForNews(p)
		}
		p.askedEdition = asks
		if sp.diverged && p.known.Diverged != 0 {
			sp.announce = true
			s.boxes.waitsForNews(p)
		}
	}
	sp.rolledBack, sp.passOn, sp.diverged = false, false, false
	if news.General || news.Authors != nil {
		s.boxes.leaveToAuthors(news)
	}
}

func (sp *speaker) newsForAll() {
	sp.announce = true
	for _, p := range sp.s.peers {
		if p.presence != here {
			sp.s.boxes.waitsForNews(p)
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
	few := len(s.replica.Offers.Unsent()) > 0 && !s.anyPeer(sp.swamped)
	if !few && sp.pushAt > s.now && !s.round.hurry {
		return
	}
	if sp.pushAt = 0; !few {
		sp.pushAt, sp.fresh = s.now+tuning.gather, nil
	}
	if links := s.pushLinks(); len(links) > 0 && len(s.peers) > 0 {
		s.broadcast(links, s.x.Push(sp.fresh))
		sp.pushedCounter, sp.pushedAt = s.replica.Statement().Counter, s.now
	}
	sp.fresh, sp.announce = nil, false
	for _, p := range s.peers {
		sp.told(p, nil)
		s.calls.expect(p)
		if s.calls.stranded(p) {
			s.calls.wentAway(p)
		}
	}
	s.boxes.depositOwn()
}

// swamped reports whether a peer that has lately spoken has yet to acknowledge much that was pushed. A server
// queues each push for every peer, so the slowest sets the pace, or a password would wait behind all that.
func (sp *speaker) swamped(p *peer) bool {
	return sp.s.within(p.spokeAt, tuning.partnerFor) && sp.s.x.Unacknowledged(p.known, sp.fresh) > 2*exchange.InlineLimit
}

// speak sends what is owed on live paths, besides new revisions.
func (sp *speaker) speak() {
	s := sp.s
	for _, l := range s.links {
		if l.greet && l.greetAt <= s.now && (!s.narrow() || !s.jammed()) {
			l.greet = false
			sp.greet(l)
		}
	}
	sp.greetings = slices.DeleteFunc(sp.greetings, func(r request) bool { return !s.answerable(r) || sp.upToDate(r) })
	sp.tell()
	sp.tellElsewhere()
	sp.showSelf()
	if s.passed(sp.wordAt) || sp.wordAt != 0 && s.round.leaving {
		sp.giveWord()
	}
}

// greet asks the peers that have not answered in this round, or that differ, for their statements.
func (sp *speaker) greet(l *link) {
	s := sp.s
	if l.standby {
		s.dials.callStandby(l)
		return
	}
	readers := s.peersThat(func(p *peer) bool {
		return l.Role == wire.Direct || !s.answered(p) || p.presence != here || s.outstanding(p) && !s.within(p.spokeAt, tuning.liveFor)
	})
	first := sp.greeting.at == 0
	if l.box != nil && s.relayHoped() {
		// A relay will do the job. For a peer that it has not brought, this mailbox may be the only way.
		for _, p := range readers {
			s.calls.expect(p)
		}
		if readers = slices.DeleteFunc(readers, func(p *peer) bool { return p.presence != away }); len(readers) > 0 {
			s.calls.callOn(l, readers)
		}
		return
	}
	if l.leased {
		s.callLeased(l, readers)
		return
	}
	if len(readers) == 0 && !first && l.Role != wire.Direct {
		return
	}
	sp.freshen()
	// The same greeting on a second relay is answered once. A direct link needs an answer of its own.
	repeat := !first && l.Role != wire.Direct && s.within(sp.greeting.at, s.patience()) && s.replica.Statement().Counter == sp.greeting.counter
	letter, nodes := s.x.Greeting(sp.urgentActs(onChance, readers...), !repeat)
	if repeat {
		letter.Serial = sp.greeting.serial
	} else {
		sp.greeting.at, sp.greeting.counter, sp.greeting.serial = s.now, s.replica.Statement().Counter, letter.Serial
	}
	s.sendTo(contact{link: l}, s.seal(letter, nodes, facts(readers...)...))
	if first && len(s.peers) > 1 {
		// Others may be returning too. Their greetings are answered together, once they have had time to come.
		sp.answerAt, s.downloads.pullAt = s.now+s.patience()/2, s.now+s.patience()*2/3
	}
	for _, p := range readers {
		if first {
			p.askedAt = 0
		}
		sp.told(p, nil)
		s.calls.expect(p)
	}
}

// freshen makes sure that the next statement has a recent time, since peers echo it.
func (sp *speaker) freshen() {
	if !sp.s.within(sp.saidAt, tuning.liveFor) {
		sp.s.replica.Outdate()
	}
}

// askOn sends a fresh statement and asks for the readers' own.
func (sp *speaker) askOn(to contact, on occasion, readers ...*peer) {
	s := sp.s
	sp.freshen()
	letter, _ := s.x.Greeting(sp.urgentActs(on, readers...), false)
	s.sendTo(to, s.seal(letter, nil, facts(readers...)...))
	for _, p := range readers {
		sp.told(p, nil)
	}
}

func (sp *speaker) askToSpellOut(p *peer, to contact) {
	s := sp.s
	sp.freshen()
	letter, _ := s.x.Greeting(sp.urgentActs(inReply, p), false)
	letter.SpellOut = true
	s.sendTo(to, s.x.SealFull(letter, p.known))
}

// upToDate answers a greeting with one, and reports whether that was enough.
func (sp *speaker) upToDate(r request) bool {
	s := sp.s
	p := r.peer
	if !s.replica.Self().Paired() || !s.answered(p) || p.owedReceipt || sp.gossip(r.link, p) != nil {
		return false
	}
	upToDate := s.x.UpToDate(r.link.Channel, p.known, r.Stated)
	if upToDate != nil {
		s.sendTo(r.contact, upToDate)
	}
	return upToDate != nil
}

// gossip returns the statements of peers that are not here, and hold news for a reader.
func (sp *speaker) gossip(l *link, readers ...*peer) [][]byte {
	s := sp.s
	// Those who use the mailboxes leave their statements there themselves.
	shared := l.Role != wire.Direct && s.anyLink(func(l *link) bool { return l.box != nil })
	return s.x.StatementsOf(func(p *replica.Peer) bool {
		isNews := func(reader *peer) bool { return exchange.NewsTo(p, reader.known) }
		isNewcomer := func(reader *peer) bool { return s.x.MayMisplace(p, reader.known) }
		passOn := !shared || exchange.OffServers(p) || slices.ContainsFunc(readers, isNewcomer)
		return passOn && !s.within(s.peer(p.ID).spokeAt, tuning.liveFor) && slices.ContainsFunc(readers, isNews)
	})
}

// tell sends this device's statement to those who wait for it. One that waits alone hears at once. While
// devices return together, their greetings gather and get one broadcast.
func (sp *speaker) tell() {
	s := sp.s
	acks := s.peersThat(func(p *peer) bool { return (p.owedAck || sp.receiptsDue(p)) && p.presence == here && p.via != nil })
	// Part-way through catching up, one acknowledgement at the end does for all.
	catchingUp := s.downloads.promising(pageLane) && !s.round.leaving
	// A device that is leaving cannot wait to learn who is here.
	sp.announce = sp.announce || s.round.leaving && s.anyPeer(func(p *peer) bool { return p.owedAck && p.presence != here })
	sp.announce = (sp.announce || len(acks) > 2) && (s.anyPeer(isHere) || s.round.leaving)
	settled := !catchingUp && (!s.downloads.promising(chunkLane) || s.round.leaving)
	announce := sp.announce && settled && (sp.announceAt <= s.now || s.round.hurry)
	switch {
	case sp.answerAt > s.now && !s.round.hurry && len(sp.greetings) > 0:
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
	if sp.announce && len(acks) > 2 && sp.announceAt > s.now {
		return // The announcement does for all.
	}
	for _, p := range acks {
		greeted := func(r request) bool { return r.peer == p }
		if (p.owedAck || sp.receiptsDue(p)) && !catchingUp && !slices.ContainsFunc(sp.greetings, greeted) {
			sp.acknowledge(p)
		}
	}
}

func (sp *speaker) acknowledge(p *peer) {
	s := sp.s
	letter := s.x.Letter(format.Tell)
	sp.told(p, letter)
	envelope := s.seal(letter, nil, p.known)
	if s.mayBeCopied(p) {
		s.broadcast(s.pushLinks(), envelope)
	} else {
		s.sendTo(p.via.contact, envelope)
	}
}

// told notes that this device's statement goes to a peer, and adds to the letter, if any, the receipts that it is owed.
func (sp *speaker) told(p *peer, letter *format.Letter) {
	s := sp.s
	if sp.receiptsDue(p) && letter != nil {
		letter.Receipts, p.owedReceipt, p.remindedAt = s.boxes.receipts(), false, s.now
	}
	p.owedAck, p.toldAt = false, s.now
}

// reply starts the answer to some greetings, and returns the askers to which this device sends what they lack.
func (sp *speaker) reply(greetings []request) (letter *format.Letter, askers []*replica.Peer) {
	s := sp.s
	x, purpose := s.x, format.Tell
	for _, r := range greetings {
		p := r.peer
		if said := s.replica.LastStatement(); said == nil || said.Row(p.known.ID) == nil || said.Row(p.known.ID).Echo != p.known.Stated.Counter {
			s.replica.Outdate()
		}
		// A peer that has only just come has missed this device's own greeting.
		if !s.answered(p) && !p.askedBack && !r.crossed {
			purpose, p.askedBack = format.Ask, true
		}
		if !slices.Equal(r.asker().Frontier, p.known.Frontier) {
			x.SetSpellOut(p.known, true)
		}
		if s.replica.Self().Paired() && s.replica.Offers.HasRevisionsFor(r.asker()) {
			deposited := s.anyLink(func(l *link) bool { return l.box != nil && l.box.HasParts() })
			p.owedReceipt = p.owedReceipt || deposited && !s.within(p.remindedAt, tuning.holderWait)
			if sp.answersFor(r) {
				askers = append(askers, r.asker())
			}
		}
	}
	if sp.greetings = nil; len(greetings) > 0 && len(s.peers) > 1 {
		sp.answerAt = s.now + s.patience()/2
	}
	return x.Letter(purpose), askers
}

// answersFor reports whether this device is the one, of all that hear a greeting, to send what its sender
// lacks. That is the author of the newest revision if it is here, and otherwise the first by ID.
func (sp *speaker) answersFor(r request) bool {
	s := sp.s
	log := s.replica.Graph().Log()
	if r.link.Role == wire.Direct || len(log) == 0 || log[len(log)-1].Author == s.replica.ID() {
		return true
	}
	author := log[len(log)-1].Author
	return !s.anyPeer(func(p *peer) bool {
		before := p.known.ID == author || p.known.ID.Compare(s.replica.ID()) < 0
		return before && p != r.peer && p.presence == here && !s.owes(p)
	})
}

func (sp *speaker) answer(r request) {
	s := sp.s
	p := r.peer
	letter, askers := sp.reply([]request{r})
	var nodes []*history.Node
	if askers != nil {
		nodes = s.serving.encloseBacklog(letter, p, askers[0])
	} else {
		s.replica.Enclose(letter, sp.urgentActs(inReply, p), nil)
	}
	letter.Gossip = sp.gossip(r.link, p)
	sp.told(p, letter)
	s.sendTo(r.contact, s.seal(letter, nodes, p.known))
}

// tellAll answers every greeting in one broadcast. With announce, it goes to every peer that is here.
func (sp *speaker) tellAll(announce bool) {
	s := sp.s
	greetings := sp.greetings
	greeted := func(p *peer) bool { return slices.ContainsFunc(greetings, func(r request) bool { return r.peer == p }) }
	readers := s.peersThat(func(p *peer) bool { return greeted(p) || announce && (p.presence == here || s.round.leaving) })
	links := slices.DeleteFunc(s.linksTo(readers), s.round.unheardOn)
	// The askers have probably had each other's revisions since they spoke, so those who still lack any pull them.
	letter, _ := sp.reply(greetings)
	if greetings != nil {
		s.replica.Enclose(letter, sp.urgentActs(inReply, readers...), nil)
	}
	for _, r := range greetings {
		if gossip := sp.gossip(r.link, readers...); len(gossip) > len(letter.Gossip) {
			letter.Gossip = gossip
		}
		if r.superseded && !slices.Contains(links, r.link) {
			links = append(links, r.link)
		}
	}
	for _, p := range readers {
		sp.told(p, letter)
	}
	if announce {
		sp.announce, sp.announceAt = false, s.now+max(tuning.gather*time.Duration(1+len(s.peers)/8), s.patience()/2)
	}
	s.broadcast(links, s.seal(letter, nil, facts(readers...)...))
}

// giveWord tells the holders of this device's revisions who they are, once those that are here have answered.
func (sp *speaker) giveWord() {
	s := sp.s
	sp.wordAt = 0
	seq := s.replica.Graph().Top(s.replica.ID())
	for _, p := range s.peers {
		if p.presence == here && p.askedAt != 0 && !s.round.leaving {
			seq = min(seq, s.x.Acknowledged(p.known))
		}
	}
	var readers []*peer
	for _, holder := range s.x.Vouch(seq) {
		if p := s.peer(holder.ID); p.presence == here {
			readers = append(readers, p)
		}
	}
	for _, l := range s.linksTo(readers) {
		s.sendTo(contact{link: l}, s.x.Word(l.Channel))
	}
}
