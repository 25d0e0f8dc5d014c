package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
)

// A large edit is several revisions, which arrive one by one. The merged records have each as it comes, since
// checkpoints are checked by what is held. The owner is shown records without them until the last has come.

// shownRecords is the records without the unfinished edits.
type shownRecords struct {
	state *records.State // nil if there are none
	// from, pos and parts say what it was made beside: the merged records, the log's position, and how many were left out.
	from  *records.State
	pos   uint64
	parts int
	// served says that it has been read, so that nobody knows which records will seem to change at the end.
	served bool
}

// hides reports whether the rest of an edit may still come, and the records can be merged without the part that has.
func (r *Replica) hides(run []*history.Node) bool {
	tip := run[0]
	// A later revision that is here already is on another branch, or the part would be no tip.
	mayFollow := func(t format.Ref) bool { return t.Author == tip.Author && t.Seq > tip.Seq && !r.local.Graph.Holds(t) }
	hasMore := func(p *Peer) bool { return slices.ContainsFunc(p.Frontier, mayFollow) }
	renewing := func(a *format.Revision) bool { return mayFollow(a.Ref()) && r.peers.Get(a.Op.Device.ID()) != nil }
	mayCome := r.trust.Roster().Get(tip.Author).Paired() || r.peers.Any(hasMore) || slices.ContainsFunc(r.trust.RenewalsBy(tip.Author), renewing)
	return mayCome && !r.coversAny(run, r.checkpoints.Bases()...)
}

// unfinished returns the stored revisions that are hidden until the last of their edits has come, and how many edits those are.
func (r *Replica) unfinished() (parts []*history.Node, edits int) {
	for run := range r.local.Graph.LooseEnds {
		if r.hides(run) {
			parts, edits = append(parts, run...), edits+1
		}
	}
	return parts, edits
}

// mayEndInPart counts the bases of the fourth release that stop short of what a peer has of some chain. That release
// neither left out a part nor named it, and a link does not say that more follows.
func (r *Replica) mayEndInPart() (count int) {
	goesOn := func(t format.Ref) bool {
		hasMore := func(p *Peer) bool { return history.TopOf(p.Frontier, t.Author) > t.Seq }
		return r.local.Graph.Top(t.Author) == t.Seq && r.peers.Any(hasMore)
	}
	for _, k := range r.checkpoints.All() {
		if k.Base && !k.Op.NamesAll && slices.ContainsFunc(k.Parents, goesOn) {
			count++
		}
	}
	return count
}

func (r *Replica) isHidden(n *history.Node) bool {
	if !n.More {
		return false
	}
	parts, _ := r.unfinished()
	return slices.Contains(parts, n)
}

// A part that cannot be hidden is shown, since it may be the last copy of its values. That raises an alarm.

func cutAt(last format.Ref) findings.Finding {
	f := findings.Finding{Kind: findings.CutEdit, Devices: []format.DeviceID{last.Author}, Detail: last.Hash.String()}
	f.ID = f.Name()
	return f
}

// reportCut raises one alarm at a time for each author, or a thief could crowd out all others.
// One that has ended comes again if the rest stops applying.
func (r *Replica) reportCut(last format.Ref) {
	cut := cutAt(last)
	told := func(f *findings.Finding) bool {
		if f.ID == cut.ID {
			return !f.Resolved || !r.mayBeCutAgain(last)
		}
		return f.Kind == findings.CutEdit && f.Devices[0] == last.Author && !f.Acknowledged && !f.Resolved
	}
	if r.state.Joining == nil && !r.findings.Any(told) {
		r.findings.Report(cut)
	}
}

func (r *Replica) reportCutEdits() {
	r.resolveCuts()
	r.reportHeldRests()
	r.reportPartsInSnapshots()
	for run := range r.local.Graph.LooseEnds {
		if !r.hides(run) && r.checkpoints.Applier()(run[len(run)-1].Ref) {
			r.reportCut(run[0].Ref)
		}
	}
}

// noteSequel takes in a revision that may follow part of an edit. An author that was restored goes on without the rest.
func (r *Replica) noteSequel(n *history.Node, rev *format.Revision) {
	// A forked author names the tips of all its branches, and the part may be on a shorter one.
	for _, parent := range n.Parents {
		if parent.Author != n.Author {
			continue
		}
		part := r.local.Graph.Get(parent.Hash)
		if part == nil || !part.More {
			continue
		}
		continued := func(m *history.Node) bool { return m != n && m.Seq == part.Seq+1 && r.local.Graph.Previous(m) == part }
		if rev.Kind != format.Edit || rev.Op == nil || !rev.Op.Continues || r.local.Graph.Previous(n) != part {
			if !slices.ContainsFunc(r.local.Graph.Chain(n.Author), continued) {
				r.reportCut(part.Ref)
			}
		}
	}
}

// linkCopies marks the copies of two revisions as one edit, if the originals were and neither copy is empty.
func (r *Replica) linkCopies(before, c copied, of *carriedEdit) {
	if of.Signed == nil || before.op == nil || c.op == nil || len(before.draft.Bodies) == 0 || len(c.draft.Bodies) == 0 {
		return
	}
	rev, err := format.ParseRevision(r.self.Vault, format.Signed{Header: of.Signed.Header, Sig: of.Signed.Sig, Body: of.Body})
	if err == nil && rev.Op != nil && rev.Op.Continues && before.op.Original != nil && before.op.Original.Author == c.op.Original.Author {
		before.op.More, c.op.Continues = true, true
	}
}

func (r *Replica) coversAny(nodes []*history.Node, checkpoints ...*checkpoint.Checkpoint) bool {
	set := r.checkpoints.SetOf(checkpoints...)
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
	if r.shown.from != merged || r.shown.pos != r.state.Pos || r.shown.parts != len(parts) {
		before := r.checkpoints.Latest(slices.DeleteFunc(slices.Clone(r.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return r.coversAny(parts, k) }))
		nodes := slices.DeleteFunc(r.lineage.Outside(before), func(n *history.Node) bool { return slices.Contains(parts, n) })
		whole, err := r.replayAs(before, nodes, r.lineage.JudgeNow())
		if err != nil {
			return nil, err
		}
		if r.checkpoints.Holes().Digest != nil {
			r.doWithoutHoles(whole.state)
		}
		r.shown = shownRecords{state: whole.state, from: merged, pos: r.state.Pos, parts: len(parts)}
	}
	r.shown.served = true
	return r.shown.state, r.tx.Err()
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
