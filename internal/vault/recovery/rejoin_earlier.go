package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
)

// A folder that is paired again cannot be read until it has the vault, and its sponsor may never send that.
// Meanwhile the store that it had before stands in for it.

// MaySucceed reports whether this store may have taken over another under version 1, which did not note whose edits
// it took. The other is then a store of that version, and has every edit that this one has to hand over.
func (rj *Rejoiner) MaySucceed(earlier RejoinerView) bool {
	old := earlier.rejoiner()
	if old.rollback.OldMark() == nil || old.local.Vault != rj.local.Vault {
		return false
	}
	left, lineage := map[format.Ref]bool{}, old.lineage.Trace()
	for _, o := range old.carried.Entries() {
		left[o.Ref] = true
	}
	return !slices.ContainsFunc(rj.carried.Entries(), func(o carried.Entry) bool { return o.IsEdit() && !left[o.Ref] && !lineage.Knows(o.Ref) })
}
