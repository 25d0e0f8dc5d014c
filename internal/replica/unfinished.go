package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/records"
)

// A large edit is several revisions, which arrive one by one. The merged records have each as it comes, since
// checkpoints are written and checked by what is held. The owner is shown records without them until the last has come.

// shownRecords is the records without the unfinished edits.
type shownRecords struct {
	state *records.State // nil if there are none
	// from and rest say what it was made beside: the merged records, and how many other revisions.
	from *records.State
	rest int
	// served says that it has been read, so that nobody knows which records will seem to change at the end.
	served bool
}

// unfinished returns the stored revisions of the edits whose last has yet to come, and how many edits those are.
// Nothing more will come of a device that is not paired, and what is under a base can no longer be left out.
func (r *Replica) unfinished() (parts []*history.Node, edits int) {
	for _, author := range r.graph.Authors() {
		for _, tip := range r.graph.Tips(author) {
			var run []*history.Node
			for n := r.graph.Get(tip.Hash); n != nil && n.More; n = r.previous(n) {
				run = append(run, n)
			}
			if run != nil && r.roster.Get(author).Paired() && !r.coversAny(run, r.bases()...) {
				parts, edits = append(parts, run...), edits+1
			}
		}
	}
	return parts, edits
}

func (r *Replica) previous(n *history.Node) *history.Node {
	i := slices.IndexFunc(n.Parents, func(p format.Ref) bool { return p.Author == n.Author && p.Seq == n.Seq-1 })
	if i < 0 {
		return nil
	}
	return r.graph.Get(n.Parents[i].Hash)
}

func (r *Replica) coversAny(nodes []*history.Node, checkpoints ...*checkpoint) bool {
	set := r.setOf(checkpoints...)
	return slices.ContainsFunc(nodes, func(n *history.Node) bool { return set.Has(n.Ref) })
}

// Shown is Records as the owner is to read and edit them: with all of each edit, or none.
func (r *Replica) Shown() (*records.State, error) {
	merged, err := r.Records()
	if err != nil {
		return nil, err
	}
	parts, _ := r.unfinished()
	if parts == nil {
		r.shown.state, r.shown.from = nil, nil
		return merged, nil
	}
	if rest := len(r.graph.Log()) - len(parts); r.shown.from != merged || r.shown.rest != rest {
		before := r.latest(slices.DeleteFunc(slices.Clone(r.usable), func(k *checkpoint) bool { return r.coversAny(parts, k) }))
		nodes := slices.DeleteFunc(r.outside(before), func(n *history.Node) bool { return slices.Contains(parts, n) })
		whole, err := r.replayAs(before, nodes, r.judgeNow())
		if err != nil {
			return nil, err
		}
		if r.holes.digest != nil {
			r.doWithoutHoles(whole.state)
		}
		r.shown = shownRecords{state: whole.state, from: merged, rest: rest}
	}
	r.shown.served = true
	return r.shown.state, r.err
}

// takeServed reports whether records were shown without an unfinished edit since the last call that found none left.
func (r *Replica) takeServed() bool {
	served := r.shown.served
	if served {
		_, edits := r.unfinished()
		r.shown.served = edits > 0
	}
	return served
}
