package peering

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// A keep says that every device had agreed to a checkpoint, and a stolen one can sign that while it is locked. So it
// carries their statements. One that lacks the remover's, or that of a receiver which would have been asked, is refused
// from its signer until the owner has answered. As with an allowance, one that another peer passes on is not judged again,
// so honest devices never differ over it.

var errFalseKeep = errors.New("a keep with no proof that its edits were agreed to")

// NoteAsks marks a peer that erases only what this device has used: it knows this one, and has erased nothing else so far.
func (al *Alarms) NoteAsks(p *peers.Peer) {
	if p.Asks || p.Echoed == 0 || p.Stated.Restored || p.Stated.Outdated() || p.Stated.Roster != al.trust.Roster().Digest {
		return
	}
	p.SetAsks(len(slices.DeleteFunc(al.checkpoints.BasesOf(p), func(k *checkpoint.Checkpoint) bool { return k.Unused })) == len(p.Stated.Bases))
}

// forgetAsks follows an approval or a roll. This device may have been out until then, unknown to itself.
func (al *Alarms) forgetAsks() {
	for _, p := range al.peers.All() {
		p.SetAsks(false)
	}
}

// CheckKeep returns an error for a keep that this device knows to be false, and raises the alarm. A disk that was put back
// unnoticed would take a true one for false, so the owner can let it in by acknowledging that.
func (al *Alarms) CheckKeep(sender format.DeviceID, keep *format.Revision) error {
	p := al.peers.Get(sender)
	if keep.Kind != format.Keep || keep.Author != sender || p == nil || al.trust.Get(keep.Hash) != nil {
		return nil
	}
	f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{sender}, Detail: findings.FalseKeep}
	told := al.findings.Get(f.Name())
	self := al.trust.Self()
	lacksOwn := p.Asks && self.Paired() && slices.ContainsFunc(keep.Op.Cuts, al.notAgreedBy(al.trust.Roster().Ancestry(self), keep))
	if told != nil && told.Acknowledged || !lacksOwn && !al.lacksRemovers(keep) {
		return nil
	}
	// A newcomer has yet to get the checkpoints that would prove it.
	if al.local.Joining == nil && (told == nil || told.Resolved) {
		al.findings.Report(f)
	}
	return errFalseKeep
}

// lacksRemovers reports whether a keep goes past a cut, and nothing shows that the cut's signer had agreed to that.
func (al *Alarms) lacksRemovers(keep *format.Revision) bool {
	roster := al.trust.Roster()
	// A newcomer has the whole vault on its sponsor's word, and a recovery keeps what it was showing.
	if roster.InRecovery(keep) || al.local.Joining != nil && al.trust.Self().Admission.Author == keep.Author {
		return false
	}
	answered := slices.Clone(roster.Rolls()) // A keep extends those without naming them.
	for _, h := range keep.Op.After {
		answered = append(answered, al.trust.Get(h).Revision)
	}
	return slices.ContainsFunc(answered, func(removal *format.Revision) bool {
		remover := roster.Remover(removal)
		if remover == nil || remover[keep.Author] {
			return false
		}
		unagreed := al.notAgreedBy(remover, keep)
		return slices.ContainsFunc(keep.Op.Cuts, func(c format.Cut) bool {
			named := slices.Contains(keep.Op.After, removal.Hash)
			return (named || slices.ContainsFunc(removal.Op.Cuts, func(o format.Cut) bool { return o.Device == c.Device })) && unagreed(c)
		})
	})
}

// notAgreedBy returns the test of whether a cut of a keep's goes beyond all the checkpoints that a folder is known to have used.
func (al *Alarms) notAgreedBy(folder map[format.DeviceID]bool, keep *format.Revision) func(format.Cut) bool {
	said := al.checkpoints.SignedByAny(folder, keep.Op.Agreed)
	for _, p := range al.peers.All() {
		if folder[p.ID] {
			said = append(said, p.Stated)
		}
	}
	used := func(k *checkpoint.Checkpoint) bool {
		return folder[k.Author] || folder[al.local.ID] && !k.Unused ||
			slices.ContainsFunc(said, func(s *format.SignedStatement) bool { return slices.Contains(s.Uses, k.Hash.Short()) })
	}
	return func(c format.Cut) bool { return al.goesBeyond(c, used) }
}

// goesBeyond reports whether a keep's cut has more than applies already, or than some checkpoints took as applied.
func (al *Alarms) goesBeyond(c format.Cut, agreed func(*checkpoint.Checkpoint) bool) bool {
	m := al.trust.Roster().Get(c.Device)
	if m == nil {
		return len(c.Tips) > 0
	}
	known := slices.Concat(al.checkpoints.Kept(m), al.trust.Roster().RecoveredTips(m))
	for _, k := range al.checkpoints.All() {
		if agreed(k) {
			known = append(known, k.StandsFor(m.ID)...)
		}
	}
	tips := c.Tips
	if al.seals.AdmittedOld(m.ID) { // Its tips of version 1 are not in the graph.
		tips = slices.DeleteFunc(slices.Clone(tips), func(t format.Ref) bool { return !al.local.Graph.Holds(t) })
	}
	return len(c.Acts) > 0 || !history.ContainsAll(known, tips) && !history.HasAll(al.local.Graph.Under(known), tips)
}

// endFalseKeeps ends the alarm about a device that is out, or whose keep has been stored after all.
func (al *Alarms) endFalseKeeps(signer format.DeviceID) {
	al.findings.ResolveAll(func(f *findings.Finding) bool {
		return f.Kind == findings.Contested && f.Detail == findings.FalseKeep && f.Devices[0] == signer && !f.Resolved
	})
}
