package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

var introductionKey = []byte("introduction")

// vouchForRecoveries takes the sponsor's word for each recovery whose past a short welcome has cut off.
func (r *Replica) vouchForRecoveries() {
	if r.trust.Introduction() == nil {
		return
	}
	for _, a := range r.trust.Roster().Of(format.Admit) {
		if r.trust.Roster().LacksPast(a) {
			r.trust.Introduction().Signers = append(r.trust.Introduction().Signers, a.Op.Device)
		}
	}
	r.setIntroduction(r.trust.Introduction())
	r.buildRoster()
}

func (r *Replica) setIntroduction(intro *trust.Introduction) {
	switch {
	case intro != nil:
		r.tx.Put(kv.Meta, introductionKey, format.Encode(intro))
	case r.trust.Introduction() != nil:
		r.tx.Put(kv.Meta, introductionKey, nil)
	}
	r.trust.SetIntroduction(intro)
	r.state.Introduced = intro != nil
}

func (r *Replica) loadIntroduction() {
	if !r.state.Introduced || r.trust.Introduction() != nil {
		return
	}
	var intro *trust.Introduction
	if format.DecodeStored(r.tx.Get(kv.Meta, introductionKey), &intro) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	r.trust.SetIntroduction(intro)
}

// endIntroduction stops going by the sponsor's word once the stored acts match a peer's, and bear it out.
func (r *Replica) endIntroduction() {
	matches := func(p *peers.Peer) bool { return p.Stated.Roster == r.trust.Roster().Digest }
	if r.trust.Introduction() == nil || !r.peers.Any(matches) {
		return
	}
	order, admitted := r.trust.AfterTheirSigners()
	if len(order) < r.trust.Count() || slices.ContainsFunc(r.trust.Introduction().Signers, func(d *format.Identity) bool { return !admitted[d.ID()] }) {
		return
	}
	// Acts are passed on, and a backup is checked, in the order of their positions.
	var last uint64
	for _, a := range order {
		if a.Pos < last {
			r.tx.Put(kv.Acts, kv.PosKey(a.Pos), nil)
			a.Pos = r.nextPos()
			r.storeAct(a.Revision)
		}
		last = a.Pos
	}
	before := r.trust.Roster()
	heeded := slices.DeleteFunc(slices.Clone(before.Members), func(m *membership.Member) bool { return !r.joining.Heeds(m) })
	r.setIntroduction(nil)
	r.buildRoster()
	r.eraser.ConfirmIntroduced(heeded)
	r.rosterChanged()
	r.alarms.StandingChanged(before)
	r.advanced()
}
