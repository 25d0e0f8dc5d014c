package core_test

import (
	"errors"
	"sync"
	"testing"

	"keystead.example/keystead/internal/vault/replica"
)

// Whatever happens while the records are being merged, they end as those of a device that starts afterwards.
func TestInputDuringAMergeIsNotMissed(t *testing.T) {
	for name, meanwhile := range map[string]func(reader, peer, third *member){
		"an edit": func(reader, peer, _ *member) {
			peer.put("late")
			meet(peer, reader)
		},
		"an edit of its own": func(reader, _, _ *member) { reader.put("late") },
		"a checkpoint": func(reader, peer, third *member) {
			peer.put("late")
			peer.purge("early")
			meet(peer, reader, third)
		},
		"a new member": func(reader, peer, _ *member) {
			newcomer := peer.pair("newcomer")
			newcomer.put("late")
			meet(newcomer, reader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, all := newRig(t, 3)
			all[1].put("early")
			meet(all...)
			reader := all[0].copy()
			work, err := reader.Replica.BeginRecords()
			r.ok(err)
			if again, _ := reader.Replica.BeginRecords(); work == nil || again != nil {
				t.Fatal("the work was not handed out exactly once")
			}
			var worker sync.WaitGroup
			worker.Go(work)
			meanwhile(reader, all[1], all[2])
			worker.Wait()

			got, err := reader.Replica.Records()
			r.ok(err)
			want, err := reader.copy().Replica.Records()
			r.ok(err)
			if !reader.has("late") || got.LiveDigest() != want.LiveDigest() {
				t.Errorf("it has %q, and a fresh start %q", got.Paths(true), want.Paths(true))
			}
		})
	}
}

func TestLockingDuringAMergeKeepsNoRecords(t *testing.T) {
	r, all := newRig(t, 1)
	all[0].put("bank")
	reader := all[0].copy()
	work, err := reader.Replica.BeginRecords()
	r.ok(err)
	reader.Replica.Lock()
	work()
	if _, err := reader.Replica.Records(); !errors.Is(err, replica.ErrLocked) {
		t.Errorf("Records gives %v", err)
	}
}
