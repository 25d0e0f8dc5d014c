package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// Unfinished finds the large edits of which one device has only a part.
type Unfinished struct{ *shared }

// A large edit is several revisions, which arrive one by one. The merged records have each as it comes, since
// checkpoints are checked by what is held. The owner is shown records without them until the last has come.

// hides reports whether the rest of an edit may still come, and the records can be merged without the part that has.
func (un *Unfinished) hides(run []*history.Node) bool {
	tip := run[0]
	// A later revision that is here already is on another branch, or the part would be no tip.
	mayFollow := func(t format.Ref) bool { return t.Author == tip.Author && t.Seq > tip.Seq && !un.local.Graph.Holds(t) }
	hasMore := func(p *peers.Peer) bool { return slices.ContainsFunc(p.Frontier, mayFollow) }
	renewing := func(a *format.Revision) bool { return mayFollow(a.Ref()) && un.peers.Get(a.Op.Device.ID()) != nil }
	mayCome := un.trust.Roster().Get(tip.Author).Paired() || un.peers.Any(hasMore) || slices.ContainsFunc(un.trust.RenewalsBy(tip.Author), renewing)
	return mayCome && !un.basis.CoversAny(run, un.checkpoints.Bases()...)
}

// Hidden returns the stored revisions that are hidden until the last of their edits has come, and how many edits those are.
func (un *Unfinished) Hidden() (parts []*history.Node, edits int) {
	for run := range un.local.Graph.LooseEnds {
		if un.hides(run) {
			parts, edits = append(parts, run...), edits+1
		}
	}
	return parts, edits
}

// MayEndInPart counts the bases that may have part of an edit whose rest a peer may have. Release 0.4.0 neither left out
// a part nor named it, and a link does not say that more follows, so any tip of its checkpoints may be one.
func (un *Unfinished) MayEndInPart() (count int) {
	goesOn := func(t format.Ref) bool {
		hasMore := func(p *peers.Peer) bool { return history.TopOf(p.Frontier, t.Author) > t.Seq }
		return un.local.Graph.Top(t.Author) == t.Seq && un.peers.Any(hasMore)
	}
	// An author states no tip in the middle of an edit.
	mayGoOn := func(t format.Ref) bool {
		author := un.peers.Get(t.Author)
		return goesOn(t) || author != nil && un.local.Graph.Top(t.Author) == t.Seq && history.TopOf(author.Frontier, t.Author) < t.Seq
	}
	for _, k := range un.checkpoints.All() {
		if k.Base && (slices.ContainsFunc(k.Op.Unfinished, goesOn) || !k.Op.NamesAll && slices.ContainsFunc(k.Parents, mayGoOn)) {
			count++
		}
	}
	return count
}

// IsHidden reports whether a revision is part of an edit whose rest may still come.
func (un *Unfinished) IsHidden(n *history.Node) bool {
	if !n.More {
		return false
	}
	parts, _ := un.Hidden()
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
func (un *Unfinished) reportCut(last format.Ref) {
	cut := cutAt(last)
	told := func(f *findings.Finding) bool {
		if f.ID == cut.ID {
			return !f.Resolved || !un.mayBeCutAgain(last)
		}
		return f.Kind == findings.CutEdit && f.Devices[0] == last.Author && !f.Acknowledged && !f.Resolved
	}
	if un.local.Joining == nil && !un.findings.Any(told) {
		un.findings.Report(cut)
	}
}

// ReportCutEdits brings the alarms for parts of edits up to date.
func (un *Unfinished) ReportCutEdits() {
	un.resolveCuts()
	un.reportHeldRests()
	un.reportPartsInSnapshots()
	for run := range un.local.Graph.LooseEnds {
		if !un.hides(run) && un.checkpoints.Applier()(run[len(run)-1].Ref) {
			un.reportCut(run[0].Ref)
		}
	}
}

// NoteSequel takes in a revision that may follow part of an edit. An author that was restored goes on without the rest.
func (un *Unfinished) NoteSequel(n *history.Node, rev *format.Revision) {
	// A forked author names the tips of all its branches, and the part may be on a shorter one.
	for _, parent := range n.Parents {
		if parent.Author != n.Author {
			continue
		}
		part := un.local.Graph.Get(parent.Hash)
		if part == nil || !part.More {
			continue
		}
		continued := func(m *history.Node) bool { return m != n && m.Seq == part.Seq+1 && un.local.Graph.Previous(m) == part }
		if rev.Kind != format.Edit || rev.Op == nil || !rev.Op.Continues || un.local.Graph.Previous(n) != part {
			if !slices.ContainsFunc(un.local.Graph.Chain(n.Author), continued) {
				un.reportCut(part.Ref)
			}
		}
	}
}
