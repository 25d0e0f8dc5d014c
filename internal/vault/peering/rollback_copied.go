package peering

import (
	"encoding/binary"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// One higher counter cannot tell a restore from a copy. But the past that a disk has forgotten only counted on, whereas a
// copy that is in use answers a leap with its own. A disk that is put back twice meets one leap too, so it takes two.

// leapsOfACopy is how many make a device copied.
const leapsOfACopy = 2

// countLeap notes that another folder has leapt past this one.
func (rb *Rollback) countLeap() {
	if !rb.MetCopy() || rb.local.IsCopied() {
		return
	}
	// One is enough if an earlier run still waits for its refill, since hardly anybody keeps an image of such a disk.
	if rb.state.Copy.Outleapt++; rb.state.Copy.Outleapt >= leapsOfACopy || rb.local.IsRestored() && !rb.leapt {
		rb.becomeCopied()
	}
}

// HearOfCopies takes the word of another folder with this device's keys, as of a counter, that there are several.
func (rb *Rollback) HearOfCopies(counter uint64) {
	switch {
	case counter <= max(rb.state.Copy.Disowned, rb.trust.RenewedUpTo()):
	case rb.expectsLastWord():
		rb.MetCounter(counter)
	case !rb.local.IsCopied():
		rb.becomeCopied()
		rb.MetCounter(counter)
	case counter > rb.counter: // Of two slots, peers fetch only from that with the higher counter.
		rb.pass(counter)
	}
}

func (rb *Rollback) becomeCopied() {
	if rb.state.Copy.Number == 0 {
		dice := crypt.NewSecret(rb.rand)
		rb.state.Copy.Number = binary.BigEndian.Uint32(dice[:]) | 1
	}
	rb.local.Copied = rb.state.Copy.Number
	rb.tx.Mark(txn.State | txn.Status)
	rb.observer.CopiesChanged()
}

// Copy is as in a letter.
func (rb *Rollback) Copy() uint32 { return rb.local.Copied }

// LevelWith is as in a letter. Of copies that take turns in one slot, a peer may only ever hear the last.
func (rb *Rollback) LevelWith() uint32 {
	if !rb.local.IsCopied() {
		return 0
	}
	if twin := rb.Twin(); twin == nil || !twin.HasAllItNames() || rb.local.Graph.Lead(rb.peers.Common(twin.Frontier, rb.local.Graph.Frontier())) > 0 {
		return 0
	}
	return rb.state.Twin.Copy
}

// RefilledByTwin reports whether this restored device holds all of a sound copy that has spoken since its leap. That copy may
// write over each of its statements before a peer has read one.
func (rb *Rollback) RefilledByTwin() bool {
	if !rb.local.IsCopied() {
		return false
	}
	twin := rb.Twin()
	return twin != nil && !twin.Stated.Restored && twin.Stated.Counter > rb.local.Restored && !rb.contact.MustFetchFrom(twin)
}

// Disowned is as in a letter.
func (rb *Rollback) Disowned() uint64 { return rb.state.Copy.Disowned }

// Disown is the owner's word that no other copy of this folder is in use. One that speaks again is noticed anew.
func (rb *Rollback) Disown() {
	wasCopied := rb.local.IsCopied() || rb.state.Copy.Outleapt > 0 || rb.expectsLastWord()
	rb.forgetCopies()
	rb.state.Copy.DisownedAt = rb.local.Wall
	if rb.state.Twin = (twinState{}); wasCopied {
		rb.state.Copy.GoneAt = rb.local.Wall
	}
}

// expectsLastWord reports whether a higher counter would be that of a copy which the owner has just said is gone.
func (rb *Rollback) expectsLastWord() bool {
	signs := &rb.state.Copy
	return signs.GoneAt != 0 && !rb.peers.Any(func(p *peers.Peer) bool { return p.Echoed > signs.Disowned && p.Heard >= signs.GoneAt })
}

// forgetCopies ends all that waits for another copy, here and on the peers that hear of it.
func (rb *Rollback) forgetCopies() {
	signs := &rb.state.Copy
	rb.local.Copied, signs.Disowned = 0, rb.counter
	signs.Outleapt, signs.Announced, signs.Overwrote, signs.GoneAt = 0, nil, false, 0
	rb.tx.Mark(txn.State | txn.Status | txn.Statement)
	rb.observer.CopiesChanged()
}
