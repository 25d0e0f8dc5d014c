package replica

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
)

// Overrule has the paper key remove a device, which may be removed already, and void each removal that it or
// its puppets signed unknown to its first remover, or sign from now on. It returns the devices that are paired
// again. It works on such a device too.
func (r *Replica) Overrule(paper *crypt.Device, id format.DeviceID) (back []*membership.Member, err error) {
	r.Tick()
	w, target := writer{paper.Identity.ID(), paper.Link, paper.Author}, r.roster.Get(id)
	switch {
	case w.id != r.roster.Paper.ID:
		return nil, ErrPaperKey
	case r.author == nil:
		return nil, ErrLocked
	case r.state.Joining != nil:
		return nil, ErrJoining
	case target == nil || target.Paper:
		return nil, fmt.Errorf("device: %w", ErrNotFound)
	case id == r.id:
		return nil, errRemovesItself
	}
	before := r.roster
	if err := r.signRemoval(w, &format.Op{Cuts: []format.Cut{r.firstCut(target)}, Overrules: true}); err != nil {
		return nil, err
	}
	back = slices.DeleteFunc(slices.Clone(r.roster.Members), func(m *membership.Member) bool {
		return !m.Paired() || before.Get(m.ID).Paired()
	})
	if r.Self().Paired() {
		err = r.shareKeys(true)
	}
	return back, err
}

// firstCut returns the cut of a device that the earliest removal by an admitted device made, or else a new one.
func (r *Replica) firstCut(m *membership.Member) format.Cut {
	removals := slices.DeleteFunc(slices.Clone(m.Removals), func(a *format.Revision) bool { return r.roster.Get(a.Author).Voucher == nil })
	if len(removals) == 0 {
		return r.cutOf(m.ID)
	}
	first := slices.MinFunc(removals, func(a, b *format.Revision) int { return byArrival(r.acts[a.Hash], r.acts[b.Hash]) })
	return first.Op.Cuts[slices.IndexFunc(first.Op.Cuts, func(c format.Cut) bool { return c.Device == m.ID })]
}

// moveOn gives the vault a new address if a removed device may know the present one. That is so after two
// removals have crossed: each was sent to the other's target. Devices that do this at once all follow both.
func (r *Replica) moveOn() {
	heads := r.roster.Heads(format.Remove, (*format.Revision).Whole)
	if len(heads) < 2 {
		return
	}
	followed := map[format.Hash]bool{}
	for todo := []format.Hash{heads[0].Hash}; len(todo) > 0; todo = todo[1:] {
		if a := r.acts[todo[0]]; a != nil && !followed[a.Hash] {
			followed[a.Hash], todo = true, append(todo, a.Op.After...)
		}
	}
	crossed := func(a *format.Revision) bool { return !followed[a.Hash] && len(a.Op.Cuts) > 0 && a.Whole() }
	// A thief can sign more heads than one act can follow. Trying again and again would not help.
	if slices.ContainsFunc(r.roster.Of(format.Remove), crossed) && len(heads) <= format.MaxMembers {
		r.fail(r.signRemoval(r.asSelf(), new(format.Op)))
	}
}
