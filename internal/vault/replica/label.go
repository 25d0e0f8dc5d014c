package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/recovery"
)

// Label returns that of a copy of the vault as it stands.
func (r *Replica) Label() recovery.Label {
	gaps := slices.Collect(maps.Keys(r.checkpoints.Holes().Edits))
	for _, ref := range r.checkpoints.DoingWithout() {
		gaps = append(gaps, ref.Hash)
	}
	if r.wanted.ChunksToCome() > 0 { // Those that the owner has given up count too.
		gaps = append(gaps, r.chunks.Missing()...)
	}
	var aside []format.Hash
	for _, o := range r.carried.Entries() {
		aside = append(aside, o.Ref.Hash)
	}
	return recovery.NewLabel(r.local.Graph.Frontier(), gaps, aside)
}
