package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// moveOn gives the vault a new address if a removed device may know the present one. That is so after two
// removals have crossed: each was sent to the other's target. Devices that do this at once all follow both.
func (r *Replica) moveOn() {
	heads := r.trust.Roster().Heads(format.Remove, (*format.Revision).Whole)
	if len(heads) < 2 {
		return
	}
	followed := map[format.Hash]bool{}
	for todo := []format.Hash{heads[0].Hash}; len(todo) > 0; todo = todo[1:] {
		if a := r.trust.Get(todo[0]); a != nil && !followed[a.Hash] {
			followed[a.Hash], todo = true, append(todo, a.Op.After...)
		}
	}
	crossed := func(a *format.Revision) bool { return !followed[a.Hash] && len(a.Op.Cuts) > 0 && a.Whole() }
	// A thief can sign more heads than one act can follow. Trying again and again would not help.
	if slices.ContainsFunc(r.trust.Roster().Of(format.Remove), crossed) && len(heads) <= format.MaxMembers {
		r.tx.Fail(r.signRemoval(r.asSelf(), new(format.Op)))
	}
}
