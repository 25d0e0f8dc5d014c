package servers

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// A device cannot open what a peer has left without knowing of it, unless that is for earlier keys which it has kept.
// The peer writes again once it has heard of this device. Until then this one may be behind.

// NoteUnopened notes that a mailbox has a peer's statement which this device cannot open.
func (dp *Unread) NoteUnopened(id format.DeviceID, counter uint64) {
	if p := dp.peers.Get(id); p != nil && dp.state.Guessed[id] != 0 && counter > dp.accountedFor(p) {
		delete(dp.state.Guessed, id)
		dp.tx.Mark(txn.Status)
		dp.observer.Unsaved(true)
	}
	dp.noteUnopened(id, counter)
}

func (dp *Unread) noteUnopened(id format.DeviceID, counter uint64) {
	if p := dp.peers.Get(id); p != nil && counter > max(p.Unopened, p.Stated.Counter) {
		dp.peers.NoteUnopened(p, counter)
		dp.tx.Mark(txn.Status)
		dp.observer.Unsaved(true)
	}
}

// NoteForgetful is NoteUnopened for a peer that has been restored since its last statement here. That statement may know this
// device, and its disk no longer does. next is the counter of this device's next statement.
func (dp *Unread) NoteForgetful(p *peers.Peer, place crypt.Secret, counter, next uint64) {
	// Nothing proves whose slot it is, and at an earlier address a removed device can write one. But a disk may be put back
	// to before the vault left that address. So there the sign counts unless the last one is recent, and has not come true.
	mayBeFalse := p.Forgetful > p.Stated.Counter && dp.local.Since(p.ForgetfulWall).Abs() < doubtEvery
	if current, _ := dp.places.Rendezvous(); (place == current || !mayBeFalse) && counter != p.Forgetful {
		p.NoteForgetful(counter, next, dp.local.Wall)
		dp.tx.Mark(txn.Status)
		dp.observer.Unsaved(true)
	}
}

// NoteUnopenedStranger is NoteUnopened for a writer that is unknown here. It may be any peer under new keys of its own.
func (dp *Unread) NoteUnopenedStranger(key format.PublicKey) {
	if dp.isKnownToBeOut(key) {
		return
	}
	maps.DeleteFunc(dp.state.Guessed, func(id format.DeviceID, _ uint64) bool { return dp.peers.Get(id) == nil })
	for _, p := range dp.peers.All() {
		// A newcomer has yet to learn who has been removed, and whose slots those are.
		if p.Stated.Row(dp.local.ID) != nil || p.Stated.Counter == 0 && dp.local.Joining != nil {
			continue
		}
		if counter := dp.accountedFor(p) + 1; counter > p.Unopened {
			if dp.state.Guessed == nil {
				dp.state.Guessed = map[format.DeviceID]uint64{}
			}
			dp.state.Guessed[p.ID] = counter
			dp.noteUnopened(p.ID, counter)
		}
	}
	if len(dp.state.Guessed) == 0 || slices.Contains(dp.state.Strangers, key) {
		return
	}
	if dp.state.Strangers = slices.DeleteFunc(dp.state.Strangers, dp.isKnownToBeOut); len(dp.state.Strangers) < maxStrangers {
		dp.state.Strangers = append(dp.state.Strangers, key)
	} else { // With too many to follow, the guess stands whatever is heard of them.
		dp.state.Guessed, dp.state.Strangers = nil, nil
	}
	dp.tx.Mark(txn.Status)
	dp.observer.Unsaved(true)
}

const maxStrangers = 16

// isKnownToBeOut reports whether a writer that this device's roster lacks cannot be a peer under new keys. A recovery from an
// older backup leaves such slots at home: those of the devices that were paired after it.
func (dp *Unread) isKnownToBeOut(key format.PublicKey) bool {
	return dp.places.isNamed(key) || dp.peers.IsOutsider(key)
}

// wasGuessedWrongly reports whether only strangers' slots suggested that a peer has changed, and each has since been accounted for.
func (dp *Unread) wasGuessedWrongly(p *peers.Peer) bool {
	return dp.state.Guessed[p.ID] == p.Unopened && !slices.ContainsFunc(dp.state.Strangers, func(key format.PublicKey) bool { return !dp.isKnownToBeOut(key) })
}

// LeftUnopened reports whether a peer may have changed since the last statement of its that is known here.
// The sign is unproved, so it ends as soon as the peer shows that it knows this device. It also expires with the deposit,
// but not on a device that no peer has ever answered, as after a recovery from a backup: that has not caught up with anyone.
func (dp *Unread) LeftUnopened(p *peers.Peer) bool {
	if p.Forgetful > p.Stated.Counter && p.Echoed < p.ForgetfulAt {
		return true
	}
	return p.Stated.Row(dp.local.ID) == nil && p.Unopened > dp.accountedFor(p) && !dp.wasGuessedWrongly(p) &&
		(dp.local.Since(p.UnopenedAt) < wire.Retention || !dp.peers.Any((*peers.Peer).HasEverEchoed))
}

// accountedFor returns the counter of a peer's last statement that is known here. A newcomer has none
// of a peer that was away, and goes by the last that the others have heard.
func (dp *Unread) accountedFor(p *peers.Peer) (counter uint64) {
	if p.Stated.Counter != 0 {
		return p.Stated.Counter
	}
	for _, other := range dp.peers.All() {
		if row := other.Stated.Row(p.ID); row != nil {
			counter = max(counter, row.Echo)
		}
	}
	// Nobody echoes a statement of version 1. If its writer was this very folder, nobody ever will.
	// The echoes also go with the keys of those who made them.
	return max(counter, dp.formerCounter(p.ID))
}
