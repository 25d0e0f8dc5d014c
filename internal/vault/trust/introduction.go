package trust

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Introduction is a sponsor's word on who the members are. Each renewal lengthens the chain of admissions
// that proves it, so an old vault's do not fit in a welcome. The newcomer, which trusts its sponsor for the
// vault itself, goes by that word until it has fetched the acts, and only then stops joining.
type Introduction struct {
	_ struct{} `cbor:",toarray"`
	// Signers are the paired devices and those that signed the welcome's acts, unless those acts admit them.
	Signers []*format.Identity
	Paired  []format.DeviceID
}

func (i *Introduction) Vouched() []*format.Identity {
	if i == nil {
		return nil
	}
	return i.Signers
}

func (i *Introduction) Valid() bool {
	malformed := func(d *format.Identity) bool { return d == nil || d.Validate() != nil }
	return !slices.ContainsFunc(i.Vouched(), malformed)
}

// Introduce returns what a newcomer needs beside some acts. It vouches for no device that those admit, since
// the newcomer could never take that one, or itself, to be suspended, and would refuse its own dismissal.
func (ac *Acts) Introduce(acts []*Act) *Introduction {
	intro := new(Introduction)
	for _, m := range ac.roster.Members {
		if m.Paper {
			continue
		}
		if m.Paired() {
			intro.Paired = append(intro.Paired, m.ID)
		}
		admitted := slices.ContainsFunc(acts, func(a *Act) bool { return a.Kind == format.Admit && a.Op.Device.ID() == m.ID })
		if !admitted && (m.Paired() || slices.ContainsFunc(acts, func(a *Act) bool { return a.Author == m.ID })) {
			intro.Signers = append(intro.Signers, m.Identity)
		}
	}
	return intro
}

// AfterTheirSigners returns the acts in order of arrival, but each after the admission of its
// signer, and the devices that those admit. It leaves out an act whose signer none admits.
func (ac *Acts) AfterTheirSigners() (order []*Act, admitted map[format.DeviceID]bool) {
	admitted = map[format.DeviceID]bool{ac.stored[ac.local.Vault].Author: true, ac.roster.Paper.ID: true}
	early := map[format.DeviceID][]*Act{}
	var place func(*Act)
	place = func(a *Act) {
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
	for _, a := range slices.SortedFunc(maps.Values(ac.stored), ByArrival) {
		place(a)
	}
	return order, admitted
}
