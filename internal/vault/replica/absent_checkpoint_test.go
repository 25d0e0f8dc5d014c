package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
)

// checkpointsAfterAWeek requires that a device puts a checkpoint off for a silent peer, and writes it on the eighth day.
func (f *folder) checkpointsAfterAWeek() {
	f.t.Helper()
	writes := func() bool {
		f.Replica.state.Looked = f.local.Wall
		f.state()
		f.background.WriteCheckpoint()
		return len(f.checkpoints.All()) > 0
	}
	if f.wait(peers.CheckpointGrace - local.Day); writes() {
		f.t.Fatal("it does not wait for its peer")
	}
	if f.wait(2 * local.Day); !writes() {
		f.t.Fatal("it still waits for a peer that has been silent for a week")
	}
}

func TestACheckpointBySizeWaitsAWeekForAnAbsentPeer(t *testing.T) {
	for name, leave := range map[string]func(laptop, phone *folder){
		"with an edit that it has not sent": func(_, _ *folder) {},
		"that wrote last":                   func(laptop, phone *folder) { laptop.take(phone) },
	} {
		t.Run(name, func(t *testing.T) {
			laptop, phone := oldVault(t)
			for _, password := range []string{"one", "two", "three"} {
				laptop.set("bank", password)
			}
			phone.take(laptop)
			phone.Replica.state.Joining = nil
			phone.set("mail", "last")
			leave(laptop, phone)
			phone.greet(laptop)
			laptop.local.CheckpointEvery = len(laptop.local.Graph.Log()) - 1
			laptop.checkpointsAfterAWeek()
		})
	}
}

func TestErasingWhatVersion1HadPurgedWaitsAWeekForAnAbsentPeer(t *testing.T) {
	laptop, phone := oldVault(t)
	phone.Replica.state.Joining = nil
	// A checkpoint of version 1 that no seal starts from was written for a purge, and never carried out.
	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	forPurge := format.Header{Kind: format.Checkpoint, Author: laptop.local.ID, Seq: 3, Parents: []format.Ref{edit.Ref()}, Op: &format.Op{Snapshot: 1}, Chunks: []format.Hash{{1}}}
	laptop.ok(laptop.sealFor(phone, edit, laptop.signOld(forPurge, nil, laptop.author.Sign)))
	phone.set("mail", "not sent")
	phone.greet(laptop)
	laptop.checkpointsAfterAWeek()
}
