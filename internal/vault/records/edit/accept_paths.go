package edit

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// yieldPaths gives a numbered path to each record that the acceptances drafted so far would put in another's place.
// The older of two records has their path, and the owner may have saved the newer one because the other was held.
func (e *Editor) yieldPaths(accepted map[uint64][]records.Write) {
	var near, owners []*records.Merged
	for _, id := range slices.Sorted(maps.Keys(accepted)) {
		r := e.State.Shown(id)
		for _, w := range accepted[id] {
			path := r.Path()
			if w.Key == codec.KeyPath {
				path = w.Value
			}
			if owner := e.State.Owner(path); owner.Active() && owner != r && !owner.Hollow() {
				near, owners = append(near, r), append(owners, owner)
			}
		}
	}
	if owners == nil {
		return
	}
	after, settled := e.State.Preview(slices.Concat(near, owners), e.Bodies), map[*records.Merged]bool{}
	for _, owner := range owners {
		claims := after.ClaimsTo(names.Normal(owner.Path()))
		at := slices.Index(claims, after.Shown(owner.ID()))
		if at < 0 || !claims[at].Active() {
			continue
		}
		for _, r := range claims[:at] {
			if !settled[r] {
				h := e.Header(r.ID(), 1)
				settled[r], h.Clock = true, min(max(h.Clock, after.Clock()+1), codec.MaxClock)
				e.Emit(h, []Staged{Over(r.Heads(nil), codec.Cell{Key: codec.KeyPath, Value: e.FreePath(r.Path(), nil)})}, nil)
			}
		}
	}
}
