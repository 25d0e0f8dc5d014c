package keystead_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/testrun"
)

func TestASyncAfterALargePurgeLeavesTheSnapshotInAMailbox(t *testing.T) {
	realClock(t, "it sleeps under the vault's lock")
	testrun.Long(t)
	for range 25 { // A sync that happens to last longer does deposit it.
		w := newWorld(t, 0, 1)
		w.ok(w.snapshotArrives())
	}
}

func (w *world) snapshotArrives() error {
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.fillLarge(laptop)
	w.converge(all...)
	w.ok(phone.Close())

	// As on a slow machine, the round is over before the checkpoint comes into use.
	laptop.hooks = &labhook.Hooks{CheapKDF: true, OnCommit: func(c labhook.Commit) {
		if slices.ContainsFunc(c.Revisions, func(r labhook.Stored) bool { return r.Kind == "checkpoint" }) {
			time.Sleep(200 * time.Millisecond)
		}
	}}
	w.reopen(laptop)
	w.purge(laptop, "site0")
	w.is(laptop.Sync(w.Context()), keystead.ErrLocalOnly)
	w.ok(laptop.Close())

	var chunks atomic.Int64
	phone.hooks.OnCommit = func(c labhook.Commit) { chunks.Add(int64(len(c.Chunks))) }
	w.reopen(phone)
	w.ok(phone.Sync(w.Context()))
	w.ok(phone.Close())
	if chunks.Load() < largeVault/3 {
		return fmt.Errorf("the phone has stored only %d chunks of the snapshot", chunks.Load())
	}
	return nil
}
