package replica

import (
	"slices"

	"keystead.example/keystead/internal/vault/attic"
)

// A store's age misses the time for which a device is off, so by that alone one that is seldom used would keep its attic
// for months. The 30 days therefore also end by the calendar, if every device's clock says so: this one's may jump, and a
// peer's may be a thief's.

// atticIsDue reports whether a peer's word lets an entry be dated or ended.
func (r *Replica) atticIsDue() bool {
	if len(r.attic.Files()) == 0 {
		return false
	}
	surely, now := r.attic.TimeBounds()
	expired := func(e attic.File) bool { return e.Expired(r.state.Age, surely) }
	return now != 0 && (slices.ContainsFunc(r.attic.Files(), attic.File.Undated) || slices.ContainsFunc(r.attic.Files(), expired) && !r.atticAwaitsAgreement())
}
