package letters

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
)

// Welcome is what a newcomer needs to find and trust the other members.
type Welcome struct {
	_        struct{}        `cbor:",toarray"`
	Acts     []format.Signed // the genesis first
	Frontier []format.Ref
	// Intro stands in for the changes of membership that are left out of Acts, if any are.
	Intro *trust.Introduction
	// Edition is the server list in use, packed. It is empty unless the vault follows a publisher.
	Edition []byte
}

func WelcomeContext(device format.DeviceID) format.Hash { return format.Sum("welcome", device[:]) }

// Welcome returns the message that starts an admitted device, sealed to its keys.
func (lw *Writer) Welcome(id format.DeviceID) ([]byte, error) {
	w := Welcome{Frontier: lw.trust.BriefFrontier()}
	var acts []*trust.Act
	for a := range lw.trust.All() {
		if a.Kind.IsMembership() && lw.trust.Holds(a.Hash) {
			acts = append(acts, a)
		}
	}
	short := len(Within(trust.RevisionsOf(acts), trust.ActSize, welcomeLimit)) < len(acts)
	if short {
		acts = []*trust.Act{lw.trust.Get(lw.local.Vault), lw.trust.Get(lw.trust.Roster().Get(id).Admission.Hash)}
		// By the end of its chain others can tell it that its sponsor was out, and it can check that.
		chain, _ := lw.trust.ChainEnd(lw.trust.Self(), func(*format.Revision) bool { return false }, welcomeLimit/4)
		// A peer that has not heard of more of the chain than that may have removed a device further back.
		heard := func(a *format.Revision) bool { return lw.offers.isKnownToAllBut(id, a) }
		if unheard, _ := lw.trust.ChainEnd(lw.trust.Self(), heard, 2*chainLimit); len(unheard) > len(chain) {
			chain = unheard
		}
		for _, a := range chain {
			if a.Kind != format.Genesis {
				acts = append(acts, lw.trust.Get(a.Hash))
			}
		}
		for _, a := range lw.trust.Roster().Rolls() {
			if !slices.Contains(chain, a) {
				acts = append(acts, lw.trust.Get(a.Hash))
			}
		}
		if _, removal := lw.places.Rendezvous(); removal != nil {
			acts = append(acts, lw.trust.Get(removal.Hash))
		}
	}
	if named, lists := lw.places.ServerLists(1); lists != nil {
		acts = append(acts, lw.trust.Get(named[0].Hash))
		for _, s := range lists[0].Mailboxes {
			if a := lw.trust.Evidence(s.Key); a != nil && trust.ActSize(a) < InlineLimit {
				acts = append(acts, lw.trust.Get(a.Hash))
			}
		}
	}
	for _, own := range lw.places.OwnServers() {
		acts = append(acts, lw.trust.Get(own.Act.Hash))
	}
	if short {
		w.Intro = lw.trust.Introduce(acts)
	}
	slices.SortFunc(acts, trust.ByArrival)
	w.Edition = lw.editions.Packed(servers.EditionID(lw.editions.Serial(), 0))
	for _, a := range acts {
		w.Acts = append(w.Acts, a.Raw)
	}
	data := format.Encode(&w)
	if len(data) > wire.MaxData-PartOverhead {
		return nil, errors.New("the server list and the last removal are too large to pair a device: set a shorter list")
	}
	return lw.seal(lw.trust.Roster().Get(id).Identity, WelcomeContext(id), data)
}
