package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/local"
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
func (r *Replica) NoteHead(box *Box, place crypt.Secret, slot *wire.Slot, m *Mail) {
	before, noted := box.Unmet[slot.ID()]
	if noted && r.peers.LinkedPeer(before.Key) != nil {
		r.state.Doubted = 0
	}
	switch {
	case m == nil || m.Letter != nil || m.Sender != nil && !r.peers.IsUnheard(m.Key) || m.Sender == nil && r.WasOwnKey(m.Key):
		delete(box.Unmet, slot.ID())
	case m.Sender == nil || noted:
		if box.Unmet == nil {
			box.Unmet = map[wire.SlotID]Unmet{}
		}
		if slot.Counter != before.Counter {
			box.Unmet[slot.ID()] = Unmet{m.Key, slot.Counter, r.local.Wall, placeName(place)}
		}
		if current, _ := r.Rendezvous(); place != current && m.Sender == nil && r.local.Since(r.state.Doubted).Abs() >= doubtEvery {
			r.state.Doubted = r.local.Wall
		}
	}
	if box.Unmet[slot.ID()] != before {
		r.tx.Mark(txn.Status)
		r.cfg.Observer.Unsaved(true)
	}
}

// OwnLinkKeys returns the latest link keys under which this folder may have written a slot.
func (r *Replica) OwnLinkKeys() []format.PublicKey {
	keys, folder := slices.Clone(r.state.FormerKeys), r.trust.Roster().Folder(r.trust.Self())
	for _, m := range r.trust.Roster().Members {
		if folder[m.ID] && m.ID != r.local.ID {
			keys = append(keys, m.LinkDH)
		}
	}
	return append(keys[max(len(keys)-wire.MaxSlots, 0):], r.trust.Self().LinkDH)
}

// WasOwnKey reports whether this folder had a link key before it was paired again, or in a pairing that was undone.
func (r *Replica) WasOwnKey(key format.PublicKey) bool {
	return slices.Contains(r.state.FormerKeys, key)
}

// NoteFormerKeys takes the OwnLinkKeys of a store that had this one's place, in a pairing that has been undone.
func (r *Replica) NoteFormerKeys(keys []format.PublicKey) {
	for _, key := range keys {
		if !r.WasOwnKey(key) {
			r.state.FormerKeys = append(r.state.FormerKeys, key)
			r.tx.Mark(txn.State)
		}
	}
}

// MayBeMet reports whether the writer of such a slot may be paired, and have changes that this device lacks.
func (r *Replica) MayBeMet(u Unmet) bool {
	if !r.meetsStrangers() || r.local.Since(u.At) >= wire.Retention {
		return false
	}
	if r.trust.Roster().ByLinkKey(u.Key, format.DeviceID{}) != nil {
		return r.peers.IsUnheard(u.Key)
	}
	if r.peers.IsOutsider(u.Key) {
		return false
	}
	if current, _ := r.Rendezvous(); u.Place == placeName(current) {
		return true
	}
	// A recovery that removed the others has left out every device that is still at the first address.
	leftOut := u.Place == placeName(r.secret) && len(r.trust.Roster().Takeovers()) > 0
	return !leftOut && r.local.Since(r.state.Doubted).Abs() < wire.Retention
}

// HasUnmet reports whether a mailbox has such a deposit.
func (r *Replica) HasUnmet() bool {
	for _, box := range r.state.Boxes {
		for _, u := range box.Unmet {
			if r.MayBeMet(u) {
				return true
			}
		}
	}
	return false
}
