// Package timeline keeps a store's own measure of time, and dates edits by it. A clock may be wrong or jump,
// so no step of one counts for more than a day, and no edit is dated later than it arrived.
package timeline

import (
	"time"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Timeline is a store's age, and the steps back that its clock has taken.
type Timeline struct {
	local       *local.Store
	trust       *trust.Acts
	peers       *peers.List
	checkpoints *checkpoint.Set
	kept        *peers.StoredPeers
	tx          *txn.Tx

	state    *StoredAge
	savedAge int64
	waiting  bool // a checkpoint waits for its time
}

// StoredAge is this package's share of the stored state.
type StoredAge struct {
	// Age is the store's as of the time of day AgedAt.
	Age    int64 `cbor:"23,keyasint,omitempty"`
	AgedAt int64 `cbor:"24,keyasint,omitempty"`
	// Slips are the latest times that the clock has stepped back.
	Slips []slip `cbor:"125,keyasint,omitempty"`
	// Unaware are erased edits that a removed device could read.
	Unaware []unaware `cbor:"470,keyasint,omitempty"`
	Unseen  unseen    `cbor:"471,keyasint,omitzero"`
}

// New returns a replica's Timeline.
func New(
	state *StoredAge, local *local.Store, trust *trust.Acts, peers *peers.List, checkpoints *checkpoint.Set,
	kept *peers.StoredPeers,
) *Timeline {
	return &Timeline{state: state, local: local, trust: trust, peers: peers, checkpoints: checkpoints, kept: kept, tx: local.Tx}
}

// Age returns the time that the store has lived through, in milliseconds.
func (tl *Timeline) Age() int64 { return tl.state.Age }

// Waiting reports whether something waits only for time to pass.
func (tl *Timeline) Waiting() bool { return tl.waiting }

// A store's age is the time that it has lived through, in milliseconds. A restart, a sleep or a step of the
// clock counts for a day at most, so that a wrong date cannot make it empty the attic early.

// GrowOlder follows each reading of the clock.
func (tl *Timeline) GrowOlder() {
	if tl.state.AgedAt != 0 {
		tl.state.Age += min(tl.local.Since(tl.countedUntil()), local.Day).Milliseconds()
		tl.noteSlips(tl.state.AgedAt)
	}
	tl.state.AgedAt = tl.local.Wall
}

// countedUntil returns the reading from which the time until now is new. A clock that has stepped back, and now comes to within
// a day of where it was or passes that, has been counted up to there. Otherwise each start with a wrong date would add a day.
func (tl *Timeline) countedUntil() int64 {
	until := tl.state.AgedAt
	for _, s := range tl.state.Slips {
		if s.Until == 0 && s.From <= tl.local.Wall+local.Day.Milliseconds() {
			until = max(until, s.From)
		}
	}
	return until
}

// KeepAge saves the age often enough that a crash does not set it back.
func (tl *Timeline) KeepAge() {
	if tl.AgeOf(tl.savedAge) > local.Day/2 {
		tl.tx.Mark(txn.State)
	}
}

// AgeOf returns how long ago the store had some age.
func (tl *Timeline) AgeOf(then int64) time.Duration {
	return time.Duration(tl.state.Age-then) * time.Millisecond
}

// WaitIf notes whether something waits only for time to pass.
func (tl *Timeline) WaitIf(waits bool) { tl.waiting = tl.waiting || waits }

// EndWaiting comes before all that may wait is looked at again.
func (tl *Timeline) EndWaiting() { tl.waiting = false }

// NoteAgeSaved says that the disk has the present age.
func (tl *Timeline) NoteAgeSaved() { tl.savedAge = tl.state.Age }
