package core

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

type slotID = wire.SlotID

var (
	errUnasked  = errors.New("a message that was not asked for")
	errSlot     = errors.New("a deposit with a forged signature or an altered head")
	errReceipt  = errors.New("a receipt that is forged, or not for this check-in")
	errExpired  = errors.New("a deposit that has expired too soon")
	errWithheld = errors.New("a receipt without the deposits that it lists")
)

// box is this device's dealings with an open mailbox.
type box struct {
	key   ed25519.PrivateKey
	quota int

	due, reviewAt, uploadAfter time.Duration
	recheckAt                  time.Duration // when peers' receipts are looked at
	turnAt                     time.Duration // when it stops waiting for other mailboxes
	notify, share              bool
	routine                    bool // only a wake calls for the next check-in
	inline                     []*history.Node

	sent     *wire.CheckIn // the one in flight
	sentAt   time.Duration
	deadline time.Duration
	before   int  // how many foreign receipts were held when it was sent
	own      bool // it carries this device's own revisions
	// held is the slot's parts; nil until the mailbox has said.
	held map[wire.PartID]bool
}

func (c *Core) newBox(l *link, welcome *wire.Welcome) *box {
	b := &box{key: c.SlotKey(l.Channel)}
	if welcome != nil {
		b.quota = int(min(welcome.Quota, 1<<30))
	}
	return b
}

// offset is added to a device's counters in one box, so that they differ from
// server to server.
func (l *link) offset(id format.DeviceID) uint64 {
	s := l.secret.Derive("slot counter", l.Channel[:], id[:])
	return uint64(binary.BigEndian.Uint32(s[:]) >> 2)
}

// checkIn deposits this device's statement, unless that is not due and there is
// nothing to upload either.
func (c *Core) checkIn(l *link, due bool) {
	b := l.box
	b.reviewAt, b.turnAt = 0, 0
	parts := c.plan(l)
	uploads := c.chooseUploads(b, parts)
	if !due && len(uploads) == 0 {
		return
	}
	if c.Counter() <= l.spent || c.now-c.saidAt > liveFor {
		c.Outdate()
	}
	s := c.Statement()
	b.inline = slices.DeleteFunc(slices.Clone(b.inline), func(n *history.Node) bool { return c.Graph().Get(n.Hash) != n })
	letter := c.Enclose(c.letter(format.Tell), c.UrgentActs(c.Peers()), b.inline)
	letter.Gossip = c.gossipFor(l)
	if b.share || slices.ContainsFunc(c.peers, c.ahead) {
		letter.Receipts = slices.DeleteFunc(c.receipts(), func(r format.Receipt) bool { return r.Box == l.Channel })
	}
	request := &wire.CheckIn{Have: c.positions(l), Follows: c.follows(l), Notify: b.notify}
	// A peer that is fetching from the mailbox just now is waiting for these parts.
	request.Notify = request.Notify || len(uploads) > 0 && slices.ContainsFunc(c.peers, func(p *peer) bool {
		return p.Route == wire.Mailbox.String() && c.Since(p.Arrived) < retryCap && c.lagging(p)
	})
	for _, p := range parts {
		request.Keep = append(request.Keep, p.id)
		upload := slices.Contains(uploads, p)
		if upload {
			request.Upload = append(request.Upload, wire.Part{ID: p.id, Data: c.sealPart(p)})
			request.Notify = request.Notify || p.target != nil
		}
		if p.target == nil && (upload || b.held == nil || b.held[p.id]) {
			letter.Manifest = append(letter.Manifest, p.entry(s))
		}
	}
	request.Slot = wire.NewSlot(b.key, l.Channel, s.Counter+l.offset(c.ID()), c.Seal(letter, linkKeys(c.peers)...))
	c.send(l, request)

	size := 0
	for _, p := range request.Upload {
		size += len(p.Data)
	}
	l.spent, l.deposited, b.before = s.Counter, request.Slot.Digest, len(c.boxState(l).Foreign)
	b.own = b.own || len(b.inline) > 0
	b.sent, b.sentAt, b.deadline = request, c.now, c.now+checkInTimeout+time.Duration(size/checkInRate)*time.Second
	b.due, b.inline, b.notify, b.share, b.routine, l.reported = 0, nil, false, false, false, c.Changes()
	c.due(b.deadline)
}

// gossipFor returns the statements with news that their authors have not left in this box.
func (c *Core) gossipFor(l *link) [][]byte {
	state := c.boxState(l)
	return c.statementsOf(func(p *peer) bool {
		var deposited uint64
		for slot, owner := range state.Owners {
			if owner == p.ID {
				deposited = max(deposited, state.Receipt.Find(slot).Counter)
			}
		}
		return l.box.held != nil && !c.live(p) && p.offServers() && deposited < p.News+l.offset(p.ID) && slices.ContainsFunc(c.peers, p.newsTo)
	})
}

// positions lists the deposits that hold nothing new for this device.
func (c *Core) positions(l *link) (have []wire.Position) {
	state := c.boxState(l)
	for _, mark := range state.Receipt.Marks {
		owner, known := state.Owners[mark.Slot]
		switch p := c.peer(owner); {
		case !known || owner == c.ID():
		case p == nil:
			have = append(have, wire.Position{Slot: mark.Slot, Counter: mark.Counter})
		case !c.behind(p) && (len(c.MissingChunks()) == 0 || !c.HasChunksFor(p.Peer)) && (p.AsOf == p.Stated.Counter || !c.MayWant(p.Peer)):
			have = append(have, wire.Position{Slot: mark.Slot, Counter: p.Stated.Counter + l.offset(p.ID)})
		default:
			for _, s := range p.sources {
				if s.link == l && s.deposit != nil && s.fails == [2]int{} {
					have = append(have, wire.Position{Slot: mark.Slot, Counter: s.deposit.Stated.Counter + l.offset(p.ID)})
				}
			}
		}
	}
	return have
}

// checkInFailed gives up on a connection. The mailbox counts as failing, so that
// another stands in for it, until a check-in there succeeds.
func (c *Core) checkInFailed(l *link) {
	c.out.Drop = append(c.out.Drop, l.Path)
	l.failing = true
	c.lose(l)
}

func (c *Core) takeCheckedIn(l *link, reply *wire.CheckedIn) {
	b := l.box
	sent, receipt := b.sent, &reply.Receipt
	if sent == nil {
		c.reject(l, errUnasked)
		return
	}
	if receipt.Box != l.Channel || receipt.Follows != sent.Follows || !receipt.Verify(l.Server.Key) {
		c.reject(l, errReceipt)
		c.checkInFailed(l)
		return
	}
	slots, err := shown(l, sent, reply)
	early := c.expiredEarly(l, slots)
	// The receipt is evidence, whatever came with it.
	c.examine(l, receipt, err == nil)
	if err != nil {
		c.reject(l, err)
	}
	b.sent = nil
	c.takeSlots(l, slots)
	if err != nil {
		c.checkInFailed(l)
		return
	}
	if l.box != b {
		return
	}
	if l.failing = early; early {
		c.reject(l, errExpired)
	}
	if len(sent.Upload) == 0 {
		l.rtt = max(c.now-b.sentAt, l.rtt/2)
	}
	if b.own {
		b.own, l.unshared = false, false
		c.sooner(&c.shareAt, max(debounce, c.patience()/2, c.shared+shareEvery-c.now))
	}
	if receipt.Find(sent.Slot.ID()) == sent.Slot.Mark() {
		c.noteHeld(b, sent, reply.Missing)
	}
}

// shown returns the genuine slots of a reply, and an error unless they are all that
// its receipt promises.
func shown(l *link, sent *wire.CheckIn, reply *wire.CheckedIn) (slots []*wire.Slot, err error) {
	for i := range reply.Slots {
		s := &reply.Slots[i]
		if i >= wire.MaxSlots || reply.Receipt.Find(s.ID()) != s.Mark() || !s.Verify(l.Channel) {
			err = errSlot
			continue
		}
		slots = append(slots, s)
	}
	if err != nil {
		return slots, err
	}
	own := sent.Slot.Mark()
	if reply.Receipt.Find(own.Slot).Counter < own.Counter {
		return slots, errReceipt
	}
	for _, mark := range reply.Receipt.Marks {
		had := slices.ContainsFunc(sent.Have, func(p wire.Position) bool { return p.Slot == mark.Slot && p.Counter >= mark.Counter })
		came := slices.ContainsFunc(slots, func(s *wire.Slot) bool { return s.Mark() == mark && (mark.Slot != own.Slot || s.Key == sent.Slot.Key) })
		if mark != own && !had && !came {
			return slots, errWithheld
		}
	}
	return slots, nil
}

// expiredEarly reports whether a deposit made since a recent check-in is shown as expired. A wrong
// clock would do that too, so it convicts nobody, but another mailbox stands in.
func (c *Core) expiredEarly(l *link, slots []*wire.Slot) bool {
	state := c.boxState(l)
	return state.At != 0 && state.At <= c.wall && c.Since(state.At) < wire.Retention/2 && slices.ContainsFunc(slots, func(s *wire.Slot) bool {
		return len(s.Head) == 0 && s.Counter > state.Receipt.Find(s.ID()).Counter
	})
}

// noteHeld records which parts the mailbox has, and comes back for the rest.
func (c *Core) noteHeld(b *box, sent *wire.CheckIn, missing []wire.PartID) {
	b.held = make(map[wire.PartID]bool, len(sent.Keep))
	for _, id := range sent.Keep {
		b.held[id] = !slices.Contains(missing, id)
	}
	switch {
	case slices.ContainsFunc(sent.Upload, func(p wire.Part) bool { return !b.held[p.ID] }):
		b.uploadAfter = c.now + retryCap
		c.sooner(&b.reviewAt, retryCap)
	case len(missing) > 0 && len(sent.Upload) > 0 && c.shareAt == 0:
		c.sooner(&b.reviewAt, 0)
	case len(missing) > 0:
		c.sooner(&b.reviewAt, debounce)
	}
}

func (c *Core) boxState(l *link) *replica.Box { return c.Box(l.Channel) }
