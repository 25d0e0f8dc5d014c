package alarms

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// A keep says that every device had agreed to a checkpoint, and a stolen one can sign that while it is locked. A device
// that would have been asked knows whether it agreed. If it did not, it refuses the keep from its signer. As with an
// allowance, one that another peer passes on is not judged again, so honest devices never differ over it.

var errFalseKeep = errors.New("a keep for edits that this device never agreed to")

// NoteAsks marks a peer that erases only what this device has used: it knows this one, and has erased nothing else so far.
func (al *Raiser) NoteAsks(p *peers.Peer) {
	if p.Asks || p.Echoed == 0 || p.Stated.Restored || p.Stated.Outdated() || p.Stated.Roster != al.trust.Roster().Digest {
		return
	}
	p.Asks = len(slices.DeleteFunc(al.checkpoints.BasesOf(p), func(k *checkpoint.Checkpoint) bool { return k.Unused })) == len(p.Stated.Bases)
}

// forgetAsks follows an approval or a roll. This device may have been out until then, unknown to itself.
func (al *Raiser) forgetAsks() {
	for _, p := range al.peers.All() {
		p.Asks = false
	}
}

// CheckKeep returns an error for a keep that this device knows to be false, and raises the alarm. A disk that was put back
// unnoticed would take a true one for false, so the owner can let it in by acknowledging that.
func (al *Raiser) CheckKeep(sender format.DeviceID, keep *format.Revision) error {
	p := al.peers.Get(sender)
	if keep.Kind != format.Keep || keep.Author != sender || p == nil || !p.Asks || al.trust.Get(keep.Hash) != nil || !al.canJudge() {
		return nil
	}
	f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{sender}, Detail: findings.FalseKeep}
	told := al.findings.Get(f.Name())
	if told != nil && told.Acknowledged || !slices.ContainsFunc(keep.Op.Cuts, al.neverAgreedTo) {
		return nil
	}
	if told == nil || told.Resolved {
		al.findings.Report(f)
	}
	return errFalseKeep
}

// canJudge reports whether this device is still asked, and its keys are not known to have said more than its store has.
func (al *Raiser) canJudge() bool {
	return al.trust.Self().Paired() && !al.local.IsRestored() && !al.local.IsCopied() &&
		!al.findings.Any(func(f *findings.Finding) bool { return f.Kind == findings.Restored && f.Devices[0] == al.local.ID })
}

func (al *Raiser) neverAgreedTo(c format.Cut) bool {
	m := al.trust.Roster().Get(c.Device)
	if m == nil {
		return len(c.Tips) > 0
	}
	known := slices.Concat(al.checkpoints.Kept(m), al.trust.Roster().RecoveredTips(m))
	for _, k := range al.checkpoints.All() {
		if !k.Unused {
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
func (al *Raiser) endFalseKeeps(signer format.DeviceID) {
	al.findings.ResolveAll(func(f *findings.Finding) bool {
		return f.Kind == findings.Contested && f.Detail == findings.FalseKeep && f.Devices[0] == signer && !f.Resolved
	})
}
