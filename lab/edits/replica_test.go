package edits

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// replica is a store with all of the vault layer: signatures, membership, checkpoints, erasing and backups.
type replica struct{ *replicatest.Device }

// faulting turns the failures of replicatest into faults, which can be shrunk.
type faulting struct{ testing.TB }

func (faulting) Helper()           {}
func (faulting) Fatal(args ...any) { fail("error", "%s", fmt.Sprint(args...)) }

func newReplica(tb testing.TB) store {
	_, all := replicatest.NewVault(faulting{tb}, 1)
	return replica{all[0]}
}

func (r replica) newVault() store { return newReplica(r.World.TB) }

func (r replica) state() *records.State {
	s, err := r.Shown()
	ok(err)
	s.SetStore(r.Wanted.HoldsChunk)
	r.Inform(s)
	return s
}

func (r replica) save(draft records.Draft) format.Hash {
	if len(draft.Bodies) == 0 {
		return format.Hash{}
	}
	edit, err := r.Save(draft)
	ok(err)
	r.Step()
	return edit
}

func (r replica) chunk(id format.Hash) ([]byte, error) { return r.Readback.Chunk(id) }

func (r replica) putChunk(data []byte) { r.Wanted.PutChunk(data) }

func (r replica) invite() store {
	d, _ := r.Invite(rand.Text())
	r.exchange(replica{d})
	return replica{d}
}

// exchange is replicatest.Meet with no more letters than it takes, since those are most of a script's cost.
func (r replica) exchange(with store) {
	a, b := r.Device, with.(replica).Device
	for range 8 {
		a.Tell(b)
		b.Tell(a)
		if slices.Equal(a.Graph().Frontier(), b.Graph().Frontier()) && !a.Joining() && !b.Joining() &&
			len(a.Wanted.MissingChunks())+len(b.Wanted.MissingChunks()) == 0 {
			return
		}
	}
}

func (r replica) remove(target store) { r.Removes(target.(replica).ID()) }

func (r replica) checkpoint() {
	for _, act := range r.Roster().Of(format.Remove) {
		_ = r.Eraser.ConfirmRemoval(act.Hash) // It refuses those that are confirmed already.
	}
	r.Background.WriteCheckpoint()
	r.Step()
}

func (r replica) forgetPurged() {
	var names []string
	for _, f := range r.AtticFiles {
		names = append(names, f.Name)
	}
	ok(r.Eraser.EmptyAttic(names...))
	r.AtticFiles = nil
	r.Step()
}

func (r replica) reopened() store { return replica{r.Reopened()} }

func (r replica) recovered(kept ...store) store {
	d := r.RecoveredAs(rand.Text(), len(kept) > 0)
	for _, peer := range kept {
		d.ShowsChain(peer.(replica).Device)
	}
	if kept != nil { // Nothing could be confirmed by the device whose place it takes.
		replica{d}.exchange(kept[0])
		d.Removes(r.ID())
	}
	return replica{d}
}

func (r replica) former() transfer.FormerVault {
	return transfer.FormerVault{
		State: r.state(), Vault: r.Vault(), Self: r.ID(), Name: format.DeviceID.String,
		Holds: r.Wanted.HoldsChunk, Removed: r.Timeline.Readers(), Past: r.Past.Changes, Erased: r.Past.Floors(),
	}
}
