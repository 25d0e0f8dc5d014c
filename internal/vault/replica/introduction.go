package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
)

// introduction is a sponsor's word on who the members are. Each renewal lengthens the chain of admissions
// that proves it, so an old vault's do not fit in a welcome. The newcomer, which trusts its sponsor for the
// vault itself, goes by that word until it has fetched the acts, and only then stops joining.
type introduction struct {
	_ struct{} `cbor:",toarray"`
	// Signers are the paired devices and those that signed the welcome's acts, unless those acts admit them.
	Signers []*format.Identity
	Paired  []format.DeviceID
}

var introductionKey = []byte("introduction")

func (i *introduction) vouched() []*format.Identity {
	if i == nil {
		return nil
	}
	return i.Signers
}

func (i *introduction) valid() bool {
	malformed := func(d *format.Identity) bool { return d == nil || d.Validate() != nil }
	return !slices.ContainsFunc(i.vouched(), malformed)
}

// introduction returns what a newcomer needs beside some acts. It vouches for no device that those admit, since
// the newcomer could never take that one, or itself, to be suspended, and would refuse its own dismissal.
func (r *Replica) introduction(acts []*act) *introduction {
	intro := new(introduction)
	for _, m := range r.roster.Members {
		if m.Paper {
			continue
		}
		if m.Paired() {
			intro.Paired = append(intro.Paired, m.ID)
		}
		admitted := slices.ContainsFunc(acts, func(a *act) bool { return a.Kind == format.Admit && a.Op.Device.ID() == m.ID })
		if !admitted && (m.Paired() || slices.ContainsFunc(acts, func(a *act) bool { return a.Author == m.ID })) {
			intro.Signers = append(intro.Signers, m.Identity)
		}
	}
	return intro
}

// vouchForRecoveries takes the sponsor's word for each recovery whose past a short welcome has cut off.
func (r *Replica) vouchForRecoveries() {
	if r.intro == nil {
		return
	}
	for _, a := range r.roster.Of(format.Admit) {
		if r.roster.LacksPast(a) {
			r.intro.Signers = append(r.intro.Signers, a.Op.Device)
		}
	}
	r.setIntroduction(r.intro)
	r.buildRoster()
}

func (r *Replica) setIntroduction(intro *introduction) {
	switch {
	case intro != nil:
		r.tx.Put(kv.Meta, introductionKey, format.Encode(intro))
	case r.intro != nil:
		r.tx.Put(kv.Meta, introductionKey, nil)
	}
	r.intro, r.state.Introduced = intro, intro != nil
}

func (r *Replica) loadIntroduction() {
	if r.state.Introduced && r.intro == nil && format.DecodeStored(r.tx.Get(kv.Meta, introductionKey), &r.intro) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
}

// heeds reports whether a device that the stored acts leave paired may be a peer. Admissions arrive ahead of
// removals, so a newcomer heeds only those that its welcome named, and those that they have admitted since.
func (r *Replica) heeds(m *membership.Member) bool {
	if r.intro == nil {
		return true
	}
	for range maxTrial {
		if slices.Contains(r.intro.Paired, m.ID) {
			return true
		}
		a := m.Voucher
		if a == nil || a.Kind == format.Genesis || a.Seq <= history.TopOf(r.state.Joining, a.Author) {
			return false
		}
		if m = r.roster.Get(a.Author); m.Paper {
			return true
		}
	}
	return false
}

// endIntroduction stops going by the sponsor's word once the stored acts match a peer's, and bear it out.
func (r *Replica) endIntroduction() {
	matches := func(p *Peer) bool { return p.Stated.Roster == r.roster.Digest }
	if r.intro == nil || !slices.ContainsFunc(r.peers, matches) {
		return
	}
	order, admitted := r.afterTheirSigners()
	if len(order) < len(r.acts) || slices.ContainsFunc(r.intro.Signers, func(d *format.Identity) bool { return !admitted[d.ID()] }) {
		return
	}
	// Acts are passed on, and a backup is checked, in the order of their positions.
	var last uint64
	for _, a := range order {
		if a.pos < last {
			r.tx.Put(kv.Acts, kv.PosKey(a.pos), nil)
			a.pos = r.nextPos()
			r.storeAct(a.Revision)
		}
		last = a.pos
	}
	before := r.roster
	heeded := slices.DeleteFunc(slices.Clone(before.Members), func(m *membership.Member) bool { return !r.heeds(m) })
	r.setIntroduction(nil)
	r.buildRoster()
	r.confirmIntroduced(heeded)
	r.rosterChanged()
	r.standingChanged(before)
	r.advanced()
}

// afterTheirSigners returns the acts in order of arrival, but each after the admission of its
// signer, and the devices that those admit. It leaves out an act whose signer none admits.
func (r *Replica) afterTheirSigners() (order []*act, admitted map[format.DeviceID]bool) {
	admitted = map[format.DeviceID]bool{r.acts[r.self.Vault].Author: true, r.roster.Paper.ID: true}
	early := map[format.DeviceID][]*act{}
	var place func(*act)
	place = func(a *act) {
		if !admitted[a.Author] {
			early[a.Author] = append(early[a.Author], a)
			return
		}
		if order = append(order, a); a.Kind != format.Admit {
			return
		}
		id := a.Op.Device.ID()
		waiting := early[id]
		admitted[id], early[id] = true, nil
		for _, w := range waiting {
			place(w)
		}
	}
	for _, a := range slices.SortedFunc(maps.Values(r.acts), byArrival) {
		place(a)
	}
	return order, admitted
}
