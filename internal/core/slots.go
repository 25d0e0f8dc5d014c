package core

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// deposit is what a peer has left in a mailbox beside its statement.
type deposit struct {
	slot     slotID
	Stated   *format.SignedStatement
	manifest []format.Entry
	// A part is done when it has no more to give, and tried when it might after other progress.
	done, tried map[wire.PartID]bool
	stuck       bool // a part needed parents that we lack
}

func (c *Core) takeNotice(l *link, s *wire.Slot) {
	if !s.Verify(l.Channel) {
		c.reject(l, errSlot)
		return
	}
	// This device's own last deposit, replayed after a restart, would look like a clone's.
	if !bytes.Equal(s.Key[:], l.box.key[ed25519.SeedSize:]) || s.Counter-l.offset(c.ID()) > c.Counter() {
		c.takeSlots(l, []*wire.Slot{s})
	}
}

// takeSlots reads genuine slots as one batch.
func (c *Core) takeSlots(l *link, slots []*wire.Slot) {
	own, state := l.box.key[ed25519.SeedSize:], c.boxState(l)
	var batch []*replica.Mail
	slotOf := map[*replica.Mail]slotID{}
	for _, s := range slots {
		if bytes.Equal(s.Key[:], own) {
			c.takeOwnSlot(l, s)
			continue
		}
		if _, known := state.Owners[s.ID()]; !known && state.Receipt.Find(s.ID()).Counter != 0 {
			state.Owners[s.ID()] = format.DeviceID{}
		}
		if len(s.Head) == 0 {
			continue
		}
		if m := c.open(l, 0, s.Head); m != nil && m.Letter == nil {
			c.leftOut(m, s.ID())
		} else if m != nil {
			batch, slotOf[m.Mail] = append(batch, m.Mail), s.ID()
		}
	}
	for _, group := range c.RemovalsFirst(batch) {
		for _, opened := range slices.DeleteFunc(group, func(m *replica.Mail) bool { return !c.vet(&mail{Mail: m, link: l}) }) {
			m := &mail{Mail: opened, link: l}
			p := c.read(m)
			if p == nil || m.Stated == nil || l.box == nil {
				continue
			}
			if _, listed := state.Owners[slotOf[opened]]; listed {
				state.Owners[slotOf[opened]] = p.ID
			}
			c.takeManifest(p, m, slotOf[opened])
		}
	}
}

// takeOwnSlot handles a deposit under this device's key that it did not make, or that the
// mailbox kept in place of the one sent.
func (c *Core) takeOwnSlot(l *link, s *wire.Slot) {
	counter := s.Counter - l.offset(c.ID())
	kept := c.boxState(l).Receipt.Find(s.ID()) == s.Mark() && counter >= l.spent && s.Digest != l.deposited
	if kept || counter > c.Counter() {
		c.Outrun(counter)
		c.refused = c.refused || kept && c.overtaken
	}
}

func (c *Core) takeManifest(p *peer, m *mail, slot slotID) {
	d := &deposit{slot: slot, Stated: m.Stated, manifest: m.Manifest, done: map[wire.PartID]bool{}, tried: map[wire.PartID]bool{}}
	for _, s := range p.sources {
		if s.link != m.link || s.deposit == nil {
			continue
		}
		if s.deposit.Stated.Counter >= m.Stated.Counter {
			return
		}
		for _, e := range m.Manifest {
			d.done[e.ID] = s.deposit.done[e.ID]
		}
	}
	c.addSource(m.Purpose, p, &source{link: m.link, deposit: d})
}

// leftOut handles a deposit that is not sealed to this device. Its writer has not
// heard of us, or has removed us and may have left word.
func (c *Core) leftOut(m *mail, slot slotID) {
	if m.Sender != nil && c.peer(m.Sender.ID) != nil {
		c.introduceSelf(c.peer(m.Sender.ID))
	}
	c.send(m.link, &wire.Fetch{Slot: slot, Parts: []wire.PartID{c.dismissalID(m.link, c.ID())}})
}

// introduceSelf sends this device's admission to a peer that has turned out not to know it.
func (c *Core) introduceSelf(p *peer) {
	if p.Stranger || !c.Self().Paired() {
		return
	}
	p.Stranger = true
	if p.Stated.Row(c.ID()) != nil {
		c.newRound = true
	}
	for _, l := range c.links {
		if l.box != nil && c.newRound {
			l.box.notify = true
		}
	}
}

// neededParts picks the parts of a deposit to fetch next.
func (c *Core) neededParts(l *link, d *deposit, lane int) []wire.PartID {
	pick := func(kind format.PartKind, needed func(format.Entry) bool) (ids []wire.PartID) {
		for _, e := range d.manifest {
			if e.Kind == kind && !d.done[e.ID] && !d.tried[e.ID] && needed(e) {
				ids = append(ids, e.ID)
			}
		}
		return ids
	}
	if lane == chunkLane {
		missing, mask := map[wire.PartID]bool{}, l.chunkMask(d.Stated.Roster)
		for _, h := range c.MissingChunks() {
			missing[masked(h, mask)] = true
		}
		return pick(format.ChunkPart, func(e format.Entry) bool { return missing[e.ID] })
	}
	ids := pick(format.ActsPart, func(format.Entry) bool { return c.MayLackActsOf(d.Stated) })
	if len(ids) > 0 || c.Graph().HoldsAll(d.Stated.Frontier()) {
		return ids
	}
	ids = pick(format.RevisionsPart, func(e format.Entry) bool {
		for pair := range slices.Chunk(e.Last, 2) {
			if len(pair) == 2 && pair[0] < uint64(len(d.Stated.Rows)) && pair[1] > c.Graph().Top(d.Stated.Rows[pair[0]].Device) {
				return true
			}
		}
		return false
	})
	branched := slices.ContainsFunc(d.Stated.Frontier(), func(t format.Ref) bool { return !c.Graph().Holds(t) && t.Seq <= c.Graph().Top(t.Author) })
	if len(ids) == 0 && (branched || d.stuck) {
		// Sequence numbers say nothing about the other branch of a chain.
		ids = pick(format.RevisionsPart, func(format.Entry) bool { return true })
	}
	return ids
}

func (c *Core) takeParts(l *link, reply *wire.Fetched) {
	var d *deposit
	for _, p := range c.peers {
		for _, s := range p.sources {
			if s.link == l && s.deposit != nil && s.deposit.slot == reply.Slot {
				d = s.deposit
			}
		}
	}
	progress, gained := false, 0
	for _, part := range reply.Parts {
		var m *mail
		if len(part.Data) > 0 {
			m = c.open(l, 0, part.Data)
		}
		read := m != nil && c.vet(m)
		if read {
			c.read(m)
			progress = progress || m.Progress || c.NoteRepeats(m.Mail)
			if m.Progress {
				gained += len(part.Data)
			}
		}
		if d != nil && slices.ContainsFunc(d.manifest, func(e format.Entry) bool { return e.ID == part.ID }) {
			// A mailbox can answer with another genuine part, so only news proves this one done.
			d.done[part.ID], d.tried[part.ID] = read && m.Progress && !m.Skipped, true
			d.stuck = d.stuck || read && m.Skipped
			progress = progress || read && !m.Progress
		}
	}
	for lane, f := range c.fetches {
		if f.source != nil && f.source.link == l && f.source.deposit != nil && len(reply.Parts) > 0 && reply.Parts[0].ID == f.first {
			// A mailbox that gives little, and slowly, must not keep the others from their turn.
			if c.answerCame(lane, progress, true); gained < format.PageSize/2 && c.now-f.sent > c.patience() {
				l.failedAt[lane] = c.now
			}
		}
	}
}
