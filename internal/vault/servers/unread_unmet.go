package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/txn"
)

// Until a stranger has been met, its deposit may hold changes that this device lacks. That sign is unproved. At the
// current address only a paired device can make it, but at an earlier one a removed device can, again and again.
// So there it counts for one week in each doubtEvery, unless a stranger turns out to be paired.
const doubtEvery = 35 * local.Day

func placeName(place crypt.Secret) format.Hash { return format.Sum("place name", place[:]) }

// NoteHead notes whether a slot in a box is a stranger's. m is nil if its head has expired, or is rubbish.
func (dp *Unread) NoteHead(box *Box, place crypt.Secret, slot *wire.Slot, m *mail.Mail) {
	before, noted := box.Unmet[slot.ID()]
	if noted && dp.peers.LinkedPeer(before.Key) != nil {
		dp.state.Doubted = 0
	}
	switch {
	case m == nil || m.Letter != nil || m.Sender != nil && !dp.peers.IsUnheard(m.Key) || m.Sender == nil && dp.WasOwnKey(m.Key):
		delete(box.Unmet, slot.ID())
	case m.Sender == nil || noted:
		if box.Unmet == nil {
			box.Unmet = map[wire.SlotID]Unmet{}
		}
		if slot.Counter != before.Counter {
			box.Unmet[slot.ID()] = Unmet{Key: m.Key, Counter: slot.Counter, At: dp.local.Wall, Place: placeName(place)}
		}
		if current, _ := dp.places.Rendezvous(); place != current && m.Sender == nil && dp.local.Since(dp.state.Doubted).Abs() >= doubtEvery {
			dp.state.Doubted = dp.local.Wall
		}
	}
	if box.Unmet[slot.ID()] != before {
		dp.tx.Mark(txn.Status)
		dp.observer.Unsaved(true)
	}
}

// OwnLinkKeys returns the latest link keys under which this folder may have written a slot.
func (dp *Unread) OwnLinkKeys() []format.PublicKey {
	keys, folder := slices.Clone(dp.state.FormerKeys), dp.trust.Roster().Ancestry(dp.trust.Self())
	for _, m := range dp.trust.Roster().Members {
		if folder[m.ID] && m.ID != dp.local.ID {
			keys = append(keys, m.LinkDH)
		}
	}
	return append(keys[max(len(keys)-wire.MaxSlots, 0):], dp.trust.Self().LinkDH)
}

// WasOwnKey reports whether this folder had a link key before it was paired again, or in a pairing that was undone.
func (dp *Unread) WasOwnKey(key format.PublicKey) bool {
	return slices.Contains(dp.state.FormerKeys, key)
}

// NoteFormerKeys takes the OwnLinkKeys of a store that had this one's place, in a pairing that has been undone.
func (dp *Unread) NoteFormerKeys(keys []format.PublicKey) {
	for _, key := range keys {
		if !dp.WasOwnKey(key) {
			dp.state.FormerKeys = append(dp.state.FormerKeys, key)
			dp.tx.Mark(txn.State)
		}
	}
}

// MayBeMet reports whether the writer of such a slot may be paired, and have changes that this device lacks.
func (dp *Unread) MayBeMet(u Unmet) bool {
	if !dp.gate.MeetsStrangers() || dp.local.Since(u.At) >= wire.Retention {
		return false
	}
	if dp.trust.Roster().ByLinkKey(u.Key, format.DeviceID{}) != nil {
		return dp.peers.IsUnheard(u.Key)
	}
	if dp.peers.IsOutsider(u.Key) {
		return false
	}
	if current, _ := dp.places.Rendezvous(); u.Place == placeName(current) {
		return true
	}
	// A recovery that removed the others has left out every device that is still at the first address.
	leftOut := u.Place == placeName(dp.places.HomeSecret()) && len(dp.trust.Roster().Takeovers()) > 0
	return !leftOut && dp.local.Since(dp.state.Doubted).Abs() < wire.Retention
}

// HasUnmet reports whether a mailbox has such a deposit.
func (dp *Unread) HasUnmet() bool {
	for _, box := range dp.boxes.Boxes {
		for _, u := range box.Unmet {
			if dp.MayBeMet(u) {
				return true
			}
		}
	}
	return false
}
