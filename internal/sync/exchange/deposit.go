package exchange

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// maxKept is how many parts a check-in can name beside wire.Guard.
const maxKept = wire.MaxParts - 1

// maxDismissals bounds the removed devices for which a slot holds word.
const maxDismissals = wire.MaxParts / 8

// planParts is what those and replies leave for a plan.
const planParts = maxKept - maxDismissals - maxReplies

// wordUnconfirmed stands for no rolls that can be in force.
var wordUnconfirmed = format.Digest{1}

// shelf is what a mailbox has of this device's.
type shelf struct {
	held map[wire.PartID]int // sizes; nil until the mailbox has said
	// listed holds the parts that the slot's head offers. A part is listed before any of it is uploaded.
	listed  map[wire.PartID]bool
	brought []wire.Part   // by the check-in that is outstanding
	lost    int           // bytes that it had taken
	aged    []wire.PartID // to be sent again
	bulkRenewal
	ownHead
	shortage
	refused bool // it has been too full for one
	// partKey is that of new parts. It changes with each removal, since every reader of the head learns it.
	partKey, rendezvous crypt.Secret
	ids                 map[format.Hash]wire.PartID
	roster              *membership.Roster // from which the key was last worked out

	replies        []reply // for the next check-in
	awaitedReplies []wire.SlotID
	// crowdedOut lists the removed devices for whose word the last check-in had no room. They call for no other.
	crowdedOut []format.DeviceID
	// turnedAway lists the keys that have had a dismissal as a reply, as of the roster turnedAwayBy.
	turnedAway   []format.PublicKey
	turnedAwayBy *membership.Roster
}

// noteHeld takes the mailbox's list of parts. With foreign, the head is not the one last sent on this connection.
func (b *Mailbox) noteHeld(parts []wire.Extent, foreign bool) {
	foreign = foreign || b.held == nil
	b.held = make(map[wire.PartID]int, len(parts))
	if foreign {
		b.listed, b.sawHead = map[wire.PartID]bool{}, false
	}
	for _, p := range parts {
		b.held[p.Part] = int(p.Size)
		b.listed[p.Part] = b.listed[p.Part] || foreign
	}
	b.countLosses()
}

func (b *Mailbox) sealingKey() crypt.Secret {
	if b.roster == b.x.replica.Roster() {
		return b.partKey
	}
	b.roster = b.x.replica.Roster()
	if rendezvous, _ := b.x.replica.Places.Rendezvous(); rendezvous != b.rendezvous {
		b.rendezvous, b.ids = rendezvous, map[format.Hash]wire.PartID{}
		b.partKey = crypt.Secret(b.key[:ed25519.SeedSize]).Derive("parts", rendezvous[:])
	}
	return b.partKey
}

func (b *Mailbox) partID(p *Part) wire.PartID {
	key := b.keyOf(p)
	if key != b.partKey {
		return partID(key, p.ID)
	}
	if _, known := b.ids[p.ID]; !known {
		if len(b.ids) > 2*wire.MaxParts {
			clear(b.ids)
		}
		b.ids[p.ID] = partID(key, p.ID)
	}
	return b.ids[p.ID]
}

// Held returns how many bytes of a part's item the mailbox has, from which an upload can go on.
func (b *Mailbox) Held(p *Part) int {
	sealed := b.held[b.partID(p)]
	if size := plainSize(sealed, p.Item); sealedSize(size) == sealed && size <= int(p.Size) {
		return size
	}
	return 0
}

// Holds reports whether the mailbox has all of a part.
func (b *Mailbox) Holds(p *Part) bool { return b.Held(p) == int(p.Size) }

// Lists reports whether the slot's head offers a part.
func (b *Mailbox) Lists(p *Part) bool { return b.listed[b.partID(p)] }

// HasParts reports whether this device has left anything here beside its statement.
func (b *Mailbox) HasParts() bool { return len(b.held) > 0 }

// dismissed returns the devices for which word of their removal belongs here. That is at home, the one
// place where they still look.
func (b *Mailbox) dismissed() []*membership.Member {
	if b.place != b.x.replica.Places.HomeSecret() {
		return nil
	}
	members := b.x.replica.Meeting.Dismissed()
	members = append(members, b.untold(members)...)
	return members[:min(len(members), maxDismissals)]
}

// LacksDismissal reports whether word of a removal has yet to be left here.
func (b *Mailbox) LacksDismissal() bool {
	return slices.ContainsFunc(b.dismissed(), func(m *membership.Member) bool {
		return b.lacksDismissalOf(m) && !slices.Contains(b.crowdedOut, m.ID)
	})
}

// addDismissals puts word of removals in a check-in, as far as the quota goes. The latest come first.
func (b *Mailbox) addDismissals(request *wire.CheckIn) {
	members, spare := b.dismissed(), b.Quota
	for _, id := range request.Keep {
		spare -= b.held[id]
	}
	removedAt := func(m *membership.Member) int64 { return m.Removals[0].Time }
	slices.SortStableFunc(members, func(m, o *membership.Member) int { return cmp.Compare(removedAt(o), removedAt(m)) })
	pageRoom := replyRoom - len(members)*letters.UrgentLimit
	b.crowdedOut = nil
	for _, m := range members {
		part := wire.Part{ID: b.replyID(m.LinkDH)}
		size := b.held[part.ID]
		if i := slices.IndexFunc(b.replies, func(r reply) bool { return r.to == m.LinkDH }); i >= 0 && len(b.replies[i].envelope) <= min(pageRoom, spare) {
			// It could not check the word, and has asked for more.
			part.Data, size = b.replies[i].envelope, len(b.replies[i].envelope)
			pageRoom -= size
		} else if b.lacksDismissalOf(m) {
			part.Data = b.x.replica.Meeting.Dismissal(m.LinkDH, m.Removals)
			size = len(part.Data)
		}
		if size > spare {
			b.crowdedOut = append(b.crowdedOut, m.ID)
			continue
		}
		if spare, request.Keep = spare-size, append(request.Keep, part.ID); part.Data != nil {
			request.Upload = append(request.Upload, part)
		}
	}
	memory := b.memory()
	if len(members) > 0 && b.wordIsOld() {
		memory.WordAt = b.x.replica.Now()
	}
	memory.WordRolls = b.x.replica.Roster().RollsDigest()
	// Word that replaces a part looks held even if this check-in never arrives. So it counts as left only once that is answered.
	if slices.ContainsFunc(request.Upload, func(p wire.Part) bool { return b.held[p.ID] > 0 }) {
		b.sent.wordRolls, memory.WordRolls = new(memory.WordRolls), wordUnconfirmed
	}
}

// lacksDismissalOf takes no reply for word of a removal. One under the same ID may be from when m was only suspended.
// Word is left anew after a roll, or one that the owner signs on the removed device would cross that.
func (b *Mailbox) lacksDismissalOf(m *membership.Member) bool {
	memory := b.memory()
	return b.held[b.replyID(m.LinkDH)] == 0 || b.wordIsOld() || slices.Contains(memory.RepliedTo, m.LinkDH) || memory.WordRolls != b.x.replica.Roster().RollsDigest()
}

// Room returns the quota for a plan.
func (b *Mailbox) Room() int {
	dismissed, taken := b.dismissed(), b.replyBytes()
	reserved := min(len(dismissed)*letters.UrgentLimit+taken, b.Quota/2)
	if b.promise().At != 0 { // Room that word of a removal only may need must not displace what has been called left.
		reserved = min(reserved, spareOf(b.Quota).bytes/4)
	}
	for _, m := range dismissed {
		taken += b.held[b.replyID(m.LinkDH)]
	}
	return max(b.Quota-max(reserved, taken), 0)
}

// Small returns the parts that the mailbox lacks, if they are few enough to go with a check-in. Pages do not wait for
// a large snapshot, and attachments have room of their own.
func (b *Mailbox) Small(parts []*Part) (small []*Part) {
	if b.isTight() {
		if small = b.smallPages(parts); small != nil {
			return small
		}
	}
	room := InlineLimit
	for class := range classes {
		if class == attachmentClass {
			room = InlineLimit
		}
		lacking := slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return p.class() != class || b.Holds(p) })
		size := 0
		for _, p := range lacking {
			size += int(p.Size)
		}
		if size <= room {
			small, room = append(small, lacking...), room-size
		}
	}
	return small
}

// Write is what a check-in says beside the statement.
type Write struct {
	Plan *Plan
	// Due are the parts of the plan to offer here, besides those that the mailbox has. Of them, Inline go with the check-in.
	Due, Inline []*Part
	// swapped are those of Inline whose predecessors go in the same step, since the quota has no room for both.
	swapped []*Part
	// Acts go in the head, beside the urgent ones.
	Acts     []*format.Revision
	Receipts []format.Receipt
	Gossip   [][]byte
	Notify   bool
}

// CheckIn returns the request that writes this device's slot, and reads the others.
func (b *Mailbox) CheckIn(w Write) *wire.CheckIn {
	x := b.x
	b.noteAged(w)
	b.noteUndated(w)
	w.Inline = slices.Concat(w.Inline, b.takeAged(w))
	for _, act := range w.Plan.headActs {
		if !slices.Contains(w.Acts, act) {
			w.Acts = append(slices.Clip(w.Acts), act)
		}
	}
	if last := x.replica.Statements.Last(); last != nil && last.Counter <= max(b.spent(), b.Written()) {
		x.replica.Statements.Outdate()
	}
	if w.Plan.Cut {
		x.replica.Branches.MarkPeersBranches()
	}
	s := x.replica.Statement()
	letter := x.replica.Enclose(x.Letter(format.Tell), x.replica.Offers.HeadActs(w.Acts, false), nil)
	letter.Gossip = w.Gossip
	b.declare(w, letter)
	// If a peer's acts are more than its slot holds, it must be told which to leave out next time.
	cut := func(p *replica.Peer) bool { return x.otherActs(p) && b.offers[p.ID] != nil && !b.offers[p.ID].Complete }
	if slices.ContainsFunc(x.replica.Peers.All(), cut) {
		x.replica.Offers.ListActs(letter)
	}
	letter.Receipts = slices.DeleteFunc(slices.Clone(w.Receipts), func(r format.Receipt) bool { return r.Box == b.path.Channel })

	read := b.Read(false, false)
	read.Have[0].Counter = x.replica.Rollback.Counter() + b.offset(x.replica.ID()) // The slot that is written here need not be shown.
	request := &wire.CheckIn{Keep: []wire.PartID{wire.Guard}, Have: read.Have, Follows: read.Follows, Nonce: read.Nonce, Notify: w.Notify}
	b.keepSuperseded(w, request, letter, s)
	b.addDismissals(request)
	b.markForwarding(w.Acts)
	b.addReplies(request, w.Plan)
	b.listed = map[wire.PartID]bool{}
	for _, p := range w.Plan.Parts {
		if b.Held(p) == 0 && !slices.Contains(w.Due, p) {
			continue
		}
		id, key := b.partID(p), b.keyOf(p)
		request.Keep, b.listed[id] = append(request.Keep, id), true
		b.offerUnder(key, p.entry(s), letter)
		if slices.Contains(w.Inline, p) {
			request.Upload = append(request.Upload, wire.Part{ID: id, Data: x.sealSegments(key, p.ID, 0, x.encode(p.Parcel))})
		}
	}
	b.keepInherited(request, letter)
	b.keepConfirmed(w, request, letter, s)
	b.giveUp(request)
	b.brought = request.Upload
	if letter.Offer != nil {
		letter.PartKey = new([32]byte(b.sealingKey()))
	}
	b.rememberOffer(offerIn(letter, s))
	request.Slot = wire.NewSlot(b.key, b.path.Channel, s.Counter+b.offset(x.replica.ID()), b.sealHead(letter, w.Acts, s.Counter))
	x.replica.Boxes.AllowDeposits(b.path.Channel)
	// The others that have been read will probably be written too, and one write to the disk does for all.
	for name, read := range x.read {
		if read && x.replica.MustWrite() {
			x.replica.Boxes.AllowDeposits(name)
		}
	}
	clear(x.read)
	earlier := x.deposited[b.path.Channel]
	x.deposited[b.path.Channel] = append(earlier[max(len(earlier)-depositsKept+1, 0):], request.Slot.Mark())
	b.sent.slot = &request.Slot
	return request
}

// depositsKept is far more than a device can have on their way to one box.
const depositsKept = 16

// spent returns the counter of the last statement that was sent to this slot, by any connection.
func (b *Mailbox) spent() (counter uint64) {
	for _, mark := range b.x.deposited[b.path.Channel] {
		if mark.Slot == b.own {
			counter = mark.Counter - b.offset(b.x.replica.ID())
		}
	}
	return counter
}

// TakeFull ends the check-in that a full mailbox has refused, and reports whether there was one.
func (b *Mailbox) TakeFull() bool {
	if b.sent == nil || b.sent.slot == nil {
		return false
	}
	b.sent, b.listed, b.refused = nil, map[wire.PartID]bool{}, true
	return true
}

// Upload returns the request that appends a range of a listed part, or nil if what it held has been erased.
func (b *Mailbox) Upload(p *Part, offset, end int) *wire.Upload {
	data := b.x.encode(p.Parcel)
	if len(data) < end {
		return nil
	}
	sealed := b.x.sealSegments(b.keyOf(p), p.ID, offset, data[offset:end])
	return wire.NewUpload(b.key, b.path.Channel, b.partID(p), sealedSize(offset), sealed)
}

// TakeUploaded notes how much of a part the mailbox has.
func (b *Mailbox) TakeUploaded(u *wire.Uploaded) {
	b.noteLimit(u.Limit, nil)
	if b.listed[u.Part] {
		if b.held[u.Part] = int(u.Size); u.Limit == 0 {
			b.memory().DatePart(u.Part, b.x.replica.Now())
		}
		b.countLosses()
	}
}

// Gossip returns the statements with news that their authors cannot have left here themselves, or not for a newcomer.
func (b *Mailbox) Gossip() [][]byte {
	return b.x.StatementsOf(func(p *replica.Peer) bool {
		isNews := func(reader *replica.Peer) bool { return NewsTo(p, reader) }
		isNewcomer := func(reader *replica.Peer) bool { return b.x.MayMisplace(p, reader) }
		return OffServers(p) && b.LacksNewsOf(p) && slices.ContainsFunc(b.x.replica.Peers.All(), isNews) || slices.ContainsFunc(b.x.replica.Peers.All(), isNewcomer)
	})
}

// LacksNewsOf reports whether a peer's slot is older than the news that has come from it by another way.
func (b *Mailbox) LacksNewsOf(p *replica.Peer) bool {
	var deposited uint64
	memory := b.memory()
	for slot, owner := range memory.Owners {
		if owner == p.ID {
			deposited = max(deposited, memory.Receipt.Find(slot).Counter)
		}
	}
	return deposited < p.News+b.offset(p.ID)
}
