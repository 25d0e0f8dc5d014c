package replica

import (
	"slices"

	"keystead.example/keystead/internal/vault/attic"
)

// atticIsDue reports whether a peer's word lets an entry be dated or ended.
func (r *Replica) atticIsDue() bool {
	if len(r.attic.Files()) == 0 {
		return false
	}
	surely, now := r.attic.TimeBounds()
	expired := func(e attic.File) bool { return e.Expired(r.state.Age, surely) }
	return now != 0 && (slices.ContainsFunc(r.attic.Files(), attic.File.Undated) || slices.ContainsFunc(r.attic.Files(), expired) && !r.atticAwaitsAgreement())
}
