package replica

import (
	"time"

	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/txn"
)

// A store's age is the time that it has lived through, in milliseconds. A restart, a sleep or a step of the
// clock counts for a day at most, so that a wrong date cannot make it empty the attic early.

func (r *Replica) growOlder() {
	if r.state.AgedAt != 0 {
		r.noteSlips(r.state.AgedAt)
		r.state.Age += min(r.local.Since(r.state.AgedAt), local.Day).Milliseconds()
	}
	r.state.AgedAt = r.local.Wall
}

// keepAge saves the age often enough that a crash does not set it back.
func (r *Replica) keepAge() {
	if r.ageOf(r.savedAge) > local.Day/2 {
		r.tx.Mark(txn.State)
	}
}

func (r *Replica) age() int64 { return r.state.Age }

// ageOf returns how long ago the store had some age.
func (r *Replica) ageOf(then int64) time.Duration {
	return time.Duration(r.state.Age-then) * time.Millisecond
}
