package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/recovery"
)

// Inventory returns that of the store as it stands. A chunk counts as missing even if nobody waits for it any longer.
func (r *Replica) Inventory() recovery.Inventory { return r.inventoryWithout(r.wanted.Absent()) }

// inventoryInUse leaves out the missing chunks that no value names. A leaver that never knew of such a chunk could not list it,
// and its request names each that it does keep for undoing a purge.
func (r *Replica) inventoryInUse() recovery.Inventory {
	return r.inventoryWithout(r.wanted.AbsentInUse())
}

func (r *Replica) inventoryWithout(chunks []format.Hash) recovery.Inventory {
	gaps := slices.AppendSeq(chunks, maps.Keys(r.checkpoints.Holes().Edits))
	for _, ref := range r.checkpoints.DoingWithout() {
		gaps = append(gaps, ref.Hash)
	}
	var aside []format.Hash
	for _, o := range r.carried.Entries() {
		aside = append(aside, o.Ref.Hash)
	}
	return recovery.NewInventory(r.local.Graph.Frontier(), gaps, aside)
}

// LostWith returns what may go with a copy of the vault, while this store stays.
func (r *Replica) LostWith(going recovery.Inventory) recovery.Loss {
	return r.auditor.Lost(going, r.Inventory())
}
