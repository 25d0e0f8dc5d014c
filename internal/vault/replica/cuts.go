package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// An act that a cut leaves out counts as signed too late. However many a thief signs, his removal must fit in a
// revision. So a cut lists those that decide something, and only a few of the rest.
const (
	maxCutKeeps = 64
	maxCutActs  = format.MaxCutActs - format.MaxMembers - maxCutKeeps
	// maxCutLists is more than a device ever looks back.
	maxCutLists = 16
)

// cutOf returns what this device has seen of another.
func (r *Replica) cutOf(id format.DeviceID) format.Cut {
	acts := slices.Concat(r.recoveriesOf(id), r.judgedActs(id))
	acts = acts[:min(len(acts), format.MaxCutActs-maxCutKeeps)]
	keeps := r.actsBy(id, func(a *act) bool { return a.Kind == format.Keep })
	return format.Cut{Device: id, Tips: r.tipsToCut(id), Acts: hashesOfAll(append(acts, keeps[:min(len(keeps), maxCutKeeps)]...))}
}

// recoveriesOf returns the admissions by which the paper key has given a device's folder new keys.
func (r *Replica) recoveriesOf(id format.DeviceID) []*format.Revision {
	return r.actsBy(r.roster.Paper.ID, func(a *act) bool { return a.Kind == format.Admit && a.Op.Target != nil && *a.Op.Target == id })
}

// judgedActs returns a device's changes of members and servers, those that matter most first: its latest server lists,
// each admission that a device's standing or edits rest on, its first removal of each device, and then the latest of the rest.
func (r *Replica) judgedActs(id format.DeviceID) []*format.Revision {
	lists := slices.DeleteFunc(r.serverActs(), func(a *format.Revision) bool { return a.Author != id })
	needed := lists[:min(len(lists), maxCutLists)]
	rank := map[*format.Revision]int{}
	for _, m := range r.roster.Members {
		switch {
		case m.Paired():
			rank[m.Voucher] = 3
		case r.local.Graph.Top(m.ID) > 0:
			rank[m.Voucher] = 2
		}
		if own := slices.DeleteFunc(slices.Clone(m.Removals), func(a *format.Revision) bool { return a.Author != id }); len(own) > 0 {
			rank[slices.MinFunc(own, func(a, b *format.Revision) int { return byArrival(r.acts[a.Hash], r.acts[b.Hash]) })] = 1
		}
	}
	rest := r.actsBy(id, func(a *act) bool {
		return (a.Kind.IsMembership() || a.Kind == format.Servers) && !slices.Contains(needed, a.Revision)
	})
	slices.Reverse(rest)
	slices.SortStableFunc(rest, func(a, b *format.Revision) int { return rank[b] - rank[a] })
	spare := slices.IndexFunc(rest, func(a *format.Revision) bool { return rank[a] == 0 })
	if spare >= 0 {
		rest = rest[:min(len(rest), max(spare, maxCutActs-len(needed)))]
	}
	return slices.Concat(needed, rest)
}

// actsBy returns some of a device's acts, the oldest first.
func (r *Replica) actsBy(id format.DeviceID, pass func(*act) bool) []*format.Revision {
	var acts []*act
	for _, rev := range r.roster.Acts {
		if a := r.acts[rev.Hash]; a.Author == id && pass(a) {
			acts = append(acts, a)
		}
	}
	return revisionsOf(inSendingOrder(acts))
}

func hashesOf(acts []*format.Revision) []format.Hash {
	return hashesOfAll(acts[:min(len(acts), format.MaxMembers)])
}

func hashesOfAll(acts []*format.Revision) (hashes []format.Hash) {
	for _, a := range acts {
		hashes = append(hashes, a.Hash)
	}
	return hashes
}

// remove signs the removal of some devices, in as many acts like op as it takes.
func (r *Replica) remove(w writer, op format.Op, ids ...format.DeviceID) error {
	return r.removeWithCuts(w, op, r.cutOf, ids)
}

func (r *Replica) removeWithCuts(w writer, op format.Op, cutOf func(format.DeviceID) format.Cut, ids []format.DeviceID) error {
	for len(ids) > 0 {
		next, listed := op, 0
		for ; len(ids) > 0 && len(next.Cuts) < format.MaxCuts && listed < format.MaxMembers; ids = ids[1:] {
			cut := cutOf(ids[0])
			next.Cuts, listed = append(next.Cuts, cut), listed+len(cut.Acts)
		}
		if err := r.signRemoval(w, &next); err != nil {
			return err
		}
	}
	return nil
}
