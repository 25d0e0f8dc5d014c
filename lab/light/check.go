package light

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/workload"
)

var (
	errPacket   = errors.New("a packet that no device of the vault sent")
	errNotice   = errors.New("a notice of a check-in that nobody made")
	errUnasked  = errors.New("an answer to no request")
	errReceipt  = errors.New("a receipt that is not signed, or not for this request")
	errSlot     = errors.New("a slot that its device did not write, or that the receipt does not list")
	errPart     = errors.New("a part that its device did not write")
	errNotTaken = errors.New("a receipt without the check-in that it answers")
	errWithheld = errors.New("an answer without a slot that its receipt lists")
	// Only these can come of a lost disk, or of a clock that has jumped.
	errLost    = errors.New("a receipt without a check-in that was confirmed before it was asked for")
	errExpired = errors.New("a slot without its head")
)

// slotTruth is what a vault's devices know, between them, of one slot.
type slotTruth struct {
	counter uint32        // of the latest check-in that the mailbox has confirmed
	since   time.Duration // when it did
	signed  [8]byte       // the fingerprint of the latest slot that is known to have a good signature
}

func fingerprint(s *wire.Slot) [8]byte {
	var b [128]byte
	copy(b[copy(b[:], s.Sig[:]):], s.Digest[:]) // The head, and so its digest, fixes the counter.
	copy(b[96:], s.Key[:])
	sum := sha256.Sum256(b[:])
	return [8]byte(sum[:])
}

// slotOwner returns the device that has a slot, or -1.
func (d *device) slotOwner(id wire.SlotID) int {
	for i := range d.vault.devices {
		if slotID(d.crowd.keys[i]) == id {
			return i
		}
	}
	return -1
}

// check returns what an answer brings, if it is all that an honest mailbox must say to the outstanding request.
func (d *device) check(p *path, reply *wire.CheckedIn) (heads, parts []note, err error) {
	read, _ := p.request.(*wire.ReadBox)
	checkIn, writes := p.request.(*wire.CheckIn)
	if writes {
		read = checkIn.Read()
	}
	switch r := &reply.Receipt; {
	case read == nil:
		return nil, nil, errUnasked
	case r.Box != p.Channel || r.Nonce != read.Nonce || reply.ReadOnly == writes || !d.crowd.mayBeSigned(p.server, r):
		return nil, nil, errReceipt
	case writes && r.Find(read.Own) != checkIn.Slot.Mark():
		return nil, nil, errNotTaken
	case writes:
		p.slots[d.index].counter, p.slots[d.index].since = uint32(checkIn.Slot.Counter), d.clock.Now
	}
	if heads, err = d.checkSlots(p, read, reply); err != nil {
		return nil, nil, err
	}
	for _, backlog := range reply.Backlog {
		for _, part := range backlog.Parts {
			n, ok := d.openPart(backlog.Slot, part)
			if !ok {
				return nil, nil, errPart
			}
			parts = append(parts, n)
		}
	}
	return heads, parts, nil
}

func (d *device) openPart(slot wire.SlotID, part wire.Part) (n note, ok bool) {
	n, ok = open(&d.vault.secret, len(d.held), part.Data)
	return n, ok && n.kind == handover && d.slotOwner(slot) == int(n.from) && part.ID == partID(n.held.total())
}

func (d *device) checkSlots(p *path, read *wire.ReadBox, reply *wire.CheckedIn) (heads []note, err error) {
	var shown uint32
	for i := range reply.Slots {
		s := &reply.Slots[i]
		owner := d.slotOwner(s.ID())
		if owner < 0 || s.Mark() != reply.Receipt.Find(s.ID()) || fingerprint(s) != p.slots[owner].signed && !s.Verify(p.Channel) {
			return nil, errSlot
		}
		p.slots[owner].signed = fingerprint(s)
		if shown |= 1 << owner; len(s.Head) == 0 && d.mayForget(p) {
			continue
		} else if len(s.Head) == 0 {
			return nil, errExpired
		}
		n, ok := open(&d.vault.secret, len(d.held), s.Head)
		if !ok || int(n.from) != owner || uint64(n.counter) != s.Counter || sha256.Sum256(s.Head) != s.Digest {
			return nil, errSlot
		}
		heads = append(heads, n)
	}
	for owner, truth := range p.slots {
		id := slotID(d.crowd.keys[owner])
		switch counter := reply.Receipt.Find(id).Counter; {
		case counter < uint64(truth.counter) && truth.since < p.sentAt && !d.mayForget(p):
			return nil, errLost
		case !read.Has(id, counter) && shown&(1<<owner) == 0:
			return nil, errWithheld
		}
	}
	return heads, nil
}

// mayBeSigned checks a liar's signature at once, since what the device does next depends on it, and any other when the run is over.
func (c *Crowd) mayBeSigned(server int, r *wire.Receipt) bool {
	if len(c.Servers[server].Lies) == 0 {
		if c.random.IntN(max(c.CheckOneIn, 1)) == 0 {
			c.unchecked[server].keep(r)
		}
		return true
	}
	c.count(Receipts)
	return r.Verify(c.List[server].Key)
}

func (c *Crowd) checkSignatures() {
	for server := range c.unchecked {
		all, unsigned := c.unchecked[server].verify(c.List[server].Key)
		c.tally.Counts[Receipts] += all
		for range unsigned {
			c.blame(server, errReceipt)
		}
	}
}

// mayForget reports whether the workload takes a mailbox's disk, or moves its clock so far that deposits expire.
func (d *device) mayForget(p *path) bool {
	server := &d.crowd.Servers[p.server]
	return server.Offset(d.crowd.now()).Abs() > wire.Retention/2 ||
		slices.ContainsFunc(server.Faults, func(f workload.Fault) bool { return f.Do == workload.Wipe || f.Do == workload.RestoreOldDisk })
}

// blame counts a wrong answer.
func (c *Crowd) blame(server int, err error) {
	if lies := c.Servers[server].Lies; len(lies) > 0 && c.now() >= lies[0].From-time.Second { // Machines' clocks differ.
		c.count(Lies)
		return
	}
	if c.count(Wrong); len(c.tally.Examples) < maxExamples {
		c.tally.Examples = append(c.tally.Examples, fmt.Sprintf("by %.3f s, %s %d gave %v", c.now().Seconds(), c.Servers[server].Role, server, err))
	}
}
