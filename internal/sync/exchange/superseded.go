package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/servers/boxes"
)

// A removal changes the key of a slot's parts, and a growing log regroups its pages. A check-in drops every part that it
// does not name, and large parts follow only later, if the device stays. The slot may have the only copy of an edit that
// a restore would not erase. So a part is kept, and offered, until the mailbox has what supersedes it.

// maxPartKeys bounds the keys that are remembered for one slot.
const maxPartKeys = 8

// keeper adds such parts to one check-in. They get only the room that the plan leaves, or they would shut it out for good.
type keeper struct {
	b            *Mailbox
	request      *wire.CheckIn
	letter       *format.Letter
	bytes, parts int
}

func (b *Mailbox) newKeeper(plan *Plan, request *wire.CheckIn, letter *format.Letter) *keeper {
	k := &keeper{b, request, letter, b.Room(), wire.MaxParts - len(request.Keep) - len(plan.Parts)}
	for _, p := range plan.Parts {
		k.bytes -= sealedSize(int(p.Size))
	}
	return k
}

// keep reports whether the mailbox has an item under some key, and there is room to go on offering that.
func (k *keeper) keep(item format.Item) bool {
	key, held := k.b.keyOfHeld(item.ID, item.Size)
	size := sealedSize(int(item.Size))
	if !held || size > k.bytes || k.parts <= 0 {
		return false
	}
	k.bytes, k.parts = k.bytes-size, k.parts-1
	k.request.Keep, k.letter.Offer = append(k.request.Keep, partID(key, item.ID)), append(k.letter.Offer, item)
	if key != k.b.sealingKey() {
		k.letter.EarlierParts = k.letter.EarlierParts.With(key, item.ID)
	}
	return true
}

// keepRegrouped keeps the pages of this device's revisions that the plan no longer has, unless the write replaces them.
func (k *keeper) keepRegrouped(w Write, s *format.SignedStatement) {
	b := k.b
	row := slices.IndexFunc(s.Rows, func(r format.Row) bool { return r.Device == s.Device })
	if row < 0 || !slices.ContainsFunc(w.Plan.Own, func(p *Part) bool { return !b.Holds(p) && !slices.Contains(w.Inline, p) }) {
		return
	}
	for _, page := range b.memory().Pages {
		if !slices.ContainsFunc(w.Plan.Parts, func(p *Part) bool { return p.ID == page.ID }) {
			k.keep(format.Item{ID: page.ID, Kind: format.RevisionsItem, Size: page.Size, Last: []uint64{uint64(row), page.Seq}})
		}
	}
}

// keyOfHeld returns the latest key under which the mailbox has all of an item.
func (b *Mailbox) keyOfHeld(id format.Hash, size uint32) (crypt.Secret, bool) {
	for _, key := range slices.Backward(b.memory().PartKeys) {
		if b.held[partID(key, id)] == sealedSize(int(size)) {
			return key, true
		}
	}
	return crypt.Secret{}, false
}

// rememberOffer notes what a head of this device's offers, since a mailbox lists its parts only by names that say nothing.
func (b *Mailbox) rememberOffer(o *Offer) {
	memory := b.memory()
	memory.Pages = slices.DeleteFunc(memory.Pages, func(p boxes.Page) bool {
		_, held := b.keyOfHeld(p.ID, p.Size)
		return !held
	})
	if len(b.held) == 0 {
		memory.PartKeys = nil
	}
	for _, item := range o.items {
		if key := o.keyOf(item.ID); !slices.Contains(memory.PartKeys, key) {
			memory.PartKeys = append(memory.PartKeys[max(len(memory.PartKeys)-maxPartKeys+1, 0):], key)
		}
		seq := lastOf(item, o.Stated, o.Stated.Device)
		if seq != 0 && !slices.ContainsFunc(memory.Pages, func(p boxes.Page) bool { return p.ID == item.ID }) {
			memory.Pages = append(memory.Pages, boxes.Page{ID: item.ID, Size: item.Size, Seq: seq})
		}
	}
}

// lastOf returns the highest number of an author in a deposited page, or 0.
func lastOf(item format.Item, s *format.SignedStatement, author format.DeviceID) uint64 {
	for pair := range slices.Chunk(item.Last, 2) {
		if item.Kind == format.RevisionsItem && len(pair) == 2 && pair[0] < uint64(len(s.Rows)) && s.Rows[pair[0]].Device == author {
			return pair[1]
		}
	}
	return 0
}
