package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/membership"
)

// A disk that was put back cannot know what it has forgotten. If it takes new keys before it has synced, its cut of the
// old ones leaves out its own later pairings and server lists. A peer that can prove that it had those before the cut
// lists them in a keep. That does nothing by itself: the folder signs them again, so they fall if it is removed.

// successorOf returns the device that has taken another's place, if nothing but that step has removed the other.
func (r *Replica) successorOf(m *membership.Member) *membership.Member {
	if len(m.Removals) != 1 || m.Voucher == nil || !r.roster.Replaces(m.Removals[0], m.Cut()) {
		return nil
	}
	if signer := r.roster.Get(m.Removals[0].Author); !signer.Paper {
		return signer
	}
	for _, a := range r.recoveriesOf(m.ID) {
		if slices.Contains(m.Cut().Acts, a.Hash) {
			return r.roster.Get(a.Op.Device.ID())
		}
	}
	return nil
}

// forgottenActs returns the target's pairings and server lists that came in time, and that the bound has yet to list.
func (v vouching) forgottenActs() []format.Hash {
	removal := v.bound.Removal
	if removal == nil || len(v.target.Removals) != 1 || !slices.ContainsFunc(v.peers, func(p *Peer) bool { return p.lags != nil }) {
		return nil
	}
	heir := v.successorOf(v.target)
	if heir == nil || v.peer(heir.ID) == nil {
		return nil
	}
	// The removal's own time will not do: a fast clock would let in whoever uses the old keys afterwards.
	made, proved := v.provedAt(v.peer(heir.ID), removal)
	seen := v.graph.Cover(v.target.ID, v.target.Cut().Tips, history.Likely)
	timely := v.actsBy(v.target.ID, func(a *act) bool {
		kind := a.Kind == format.Admit || a.Kind == format.Approve || a.Kind == format.Servers
		return proved && kind && !v.bound.Lists(a.Hash) && a.pos < v.acts[removal.Hash].pos && a.stored < made && !seen.HasRef(a.Ref())
	})
	slices.Reverse(timely)
	return hashesOf(timely[:min(len(timely), maxCutKeeps)])
}

// signForgotten approves the devices, and sets the server list, that peers have shown to be this folder's own doing.
func (r *Replica) signForgotten() error {
	old := r.roster.Predecessor(r.Self().Admission)
	if old == nil || r.successorOf(old) != r.Self() {
		return nil
	}
	forgotten := func(a *format.Revision) bool {
		return a.Author == old.ID && old.Bounds[0].Lists(a.Hash) && !r.roster.Counts(a)
	}
	for _, a := range r.actsBy(old.ID, func(a *act) bool { return forgotten(a.Revision) }) {
		id := a.Op.Target
		if a.Kind == format.Admit && r.roster.Predecessor(a) == nil {
			id = new(a.Op.Device.ID())
		} else if a.Kind != format.Approve {
			continue
		}
		if m := r.roster.Get(*id); m != nil && m.Standing() == membership.Suspended && !r.roster.RenewsRemoved(m) {
			if _, err := r.write(r.asSelf(), format.Header{Kind: format.Approve, Op: &format.Op{Target: id}}, nil); err != nil {
				return err
			}
		}
	}
	lists := r.roster.Heads(format.Servers, func(a *format.Revision) bool { return r.roster.Counts(a) || forgotten(a) })
	if len(lists) == 0 || !forgotten(lists[0]) {
		return nil
	}
	op := &format.Op{Generation: lists[0].Op.Generation, After: hashesOf(lists)}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Servers, Op: op}, lists[0].Raw.Body)
	return err
}
