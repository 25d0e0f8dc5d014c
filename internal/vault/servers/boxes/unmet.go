package boxes

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/txn"
)

// Until a stranger has been met, its deposit may hold changes that this device lacks. That sign is unproved. At the
// current address only a paired device can make it, but at an earlier one a removed device can, again and again.
// So there it counts for one week in each doubtEvery, unless a stranger turns out to be paired.
const doubtEvery = 35 * local.Day

// Unmet is a slot whose head a stranger had sealed to others.
type Unmet struct {
	Key     format.PublicKey `cbor:"1,keyasint"`
	Counter uint64           `cbor:"2,keyasint"`
	At      int64            `cbor:"3,keyasint"` // when that counter was first seen
	Place   format.Hash      `cbor:"4,keyasint"`
}

func placeName(place crypt.Secret) format.Hash { return format.Sum("place name", place[:]) }

// NoteHead notes whether a slot in a box is a stranger's. m is nil if its head has expired, or is rubbish.
func (bx *Boxes) NoteHead(box *Box, place crypt.Secret, slot *wire.Slot, m *mail.Mail) {
	before, noted := box.Unmet[slot.ID()]
	if noted && bx.peers.LinkedPeer(before.Key) != nil {
		bx.state.Doubted = 0
	}
	switch {
	case m == nil || m.Letter != nil || m.Sender != nil && !bx.peers.IsUnheard(m.Key) || m.Sender == nil && bx.WasOwnKey(m.Key):
		delete(box.Unmet, slot.ID())
	case m.Sender == nil || noted:
		if box.Unmet == nil {
			box.Unmet = map[wire.SlotID]Unmet{}
		}
		if slot.Counter != before.Counter {
			box.Unmet[slot.ID()] = Unmet{m.Key, slot.Counter, bx.local.Wall, placeName(place)}
		}
		if current, _ := bx.places.Rendezvous(); place != current && m.Sender == nil && bx.local.Since(bx.state.Doubted).Abs() >= doubtEvery {
			bx.state.Doubted = bx.local.Wall
		}
	}
	if box.Unmet[slot.ID()] != before {
		bx.tx.Mark(txn.Status)
		bx.observer.Unsaved(true)
	}
}

// OwnLinkKeys returns the latest link keys under which this folder may have written a slot.
func (bx *Boxes) OwnLinkKeys() []format.PublicKey {
	keys, folder := slices.Clone(bx.state.FormerKeys), bx.trust.Roster().Folder(bx.trust.Self())
	for _, m := range bx.trust.Roster().Members {
		if folder[m.ID] && m.ID != bx.local.ID {
			keys = append(keys, m.LinkDH)
		}
	}
	return append(keys[max(len(keys)-wire.MaxSlots, 0):], bx.trust.Self().LinkDH)
}

// WasOwnKey reports whether this folder had a link key before it was paired again, or in a pairing that was undone.
func (bx *Boxes) WasOwnKey(key format.PublicKey) bool {
	return slices.Contains(bx.state.FormerKeys, key)
}

// NoteFormerKeys takes the OwnLinkKeys of a store that had this one's place, in a pairing that has been undone.
func (bx *Boxes) NoteFormerKeys(keys []format.PublicKey) {
	for _, key := range keys {
		if !bx.WasOwnKey(key) {
			bx.state.FormerKeys = append(bx.state.FormerKeys, key)
			bx.tx.Mark(txn.State)
		}
	}
}

// MayBeMet reports whether the writer of such a slot may be paired, and have changes that this device lacks.
func (bx *Boxes) MayBeMet(u Unmet) bool {
	if !bx.gate.MeetsStrangers() || bx.local.Since(u.At) >= wire.Retention {
		return false
	}
	if bx.trust.Roster().ByLinkKey(u.Key, format.DeviceID{}) != nil {
		return bx.peers.IsUnheard(u.Key)
	}
	if bx.peers.IsOutsider(u.Key) {
		return false
	}
	if current, _ := bx.places.Rendezvous(); u.Place == placeName(current) {
		return true
	}
	// A recovery that removed the others has left out every device that is still at the first address.
	leftOut := u.Place == placeName(bx.places.HomeSecret()) && len(bx.trust.Roster().Takeovers()) > 0
	return !leftOut && bx.local.Since(bx.state.Doubted).Abs() < wire.Retention
}

// HasUnmet reports whether a mailbox has such a deposit.
func (bx *Boxes) HasUnmet() bool {
	for _, box := range bx.state.Boxes {
		for _, u := range box.Unmet {
			if bx.MayBeMet(u) {
				return true
			}
		}
	}
	return false
}

// SucceedKeys notes the link keys and the leases of the store whose folder this one has taken over.
func (bx *Boxes) SucceedKeys(former []format.PublicKey, leases map[format.DeviceID]uint64) {
	bx.state.FormerKeys, bx.state.FormerLeases = former, leases
}
