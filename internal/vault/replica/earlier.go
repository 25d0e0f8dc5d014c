package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// A folder that is paired again cannot be read until it has the vault, and its sponsor may never send that.
// Meanwhile the store that it had before stands in for it.

// Predecessors lists, oldest first, the devices whose stores this one has taken over and has yet to hand over.
func (r *Replica) Predecessors() (ids []format.DeviceID) {
	for _, o := range r.carriedEdits {
		if o.PreviousStore != nil && !o.Waiting && !slices.Contains(ids, *o.Store) {
			ids = append(ids, *o.Store)
		}
	}
	return ids
}

// MaySucceed reports whether this store may have taken over another under version 1, which did not note whose edits
// it took. The other is then a store of that version, and has every edit that this one has to hand over.
func (r *Replica) MaySucceed(old *Replica) bool {
	if old.old.mark == nil || old.self.Vault != r.self.Vault {
		return false
	}
	left, lineage := map[format.Ref]bool{}, old.lineage.Trace()
	for _, o := range old.carriedEdits {
		left[o.Ref] = true
	}
	return !slices.ContainsFunc(r.carriedEdits, func(o carriedEdit) bool { return o.isEdit() && !left[o.Ref] && !lineage.Knows(o.Ref) })
}

// RecordsOf merges the records of a predecessor's store with the keys that were taken from it, so that whatever
// unlocks this device will do. The predecessor must be discarded afterwards.
func (r *Replica) RecordsOf(old *Replica) (*records.State, error) {
	if r.author == nil {
		return nil, ErrLocked
	}
	if !slices.Contains(r.Predecessors(), old.local.ID) {
		return nil, ErrJoining // Version 1 took no keys from it, so it would show only part of its records.
	}
	old.unlocked = unlocked{author: r.author, keys: keys.NewRing(old.self.Vault, r.inheritedKeys(r.asSelf()))}
	old.retryChecks()
	return old.Records()
}

// ShowHandOver hands over in memory, for a reader that never commits, so that it shows what the device will.
func (r *Replica) ShowHandOver() { r.handOver(r.asSelf()) }

// unshownByPairing counts the edits that an unlocked device's records lack because pairing again is not over.
func (r *Replica) unshownByPairing() int {
	switch {
	case r.author == nil || !r.HandingOver():
		return 0
	case r.state.Joining != nil:
		return max(r.local.Graph.Lag(r.state.Joining), 1)
	}
	return r.toHandOver()
}

// giveUpJoining ends a pairing that is incomplete, if the carried edits are all that remains of an earlier store. A
// recovery then hands them over to what has arrived. It reports whether it could.
func (r *Replica) giveUpJoining() bool {
	if r.Predecessors() == nil || r.trust.Introduction() != nil {
		return false
	}
	r.state.Joining = nil
	r.tx.Mark(txn.State)
	return true
}
