package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/peers"
)

// AgreementOn says, for each of some usable checkpoints, which peers have not agreed to it.
func (cs *Set) AgreementOn(checkpoints []*Checkpoint) (all []agreement.Checkpoint) {
	agreedBy := map[*peers.Peer][]*Checkpoint{}
	for _, p := range cs.peers.All() {
		agreedBy[p] = cs.agreedBy(p)
	}
	for _, k := range checkpoints {
		facts := agreement.Checkpoint{ID: k.Hash, Stored: k.Stored}
		for _, p := range cs.peers.All() {
			if !cs.amongOrUnder(agreedBy[p], k) {
				facts.Silent = append(facts.Silent, p.ID)
			}
		}
		all = append(all, facts)
	}
	return all
}

// IsAgreed reports whether this device has erased to a checkpoint by agreement. It is then never judged again: the device
// goes on using it, and answers a removal that would cut it with a keep.
func (k *Checkpoint) IsAgreed() bool { return k.Agreed && k.Verdict != Refuted }

// maxAgreements bounds the bytes that are stored with a checkpoint, which grow with the square of the devices.
const maxAgreements = 128 << 10

// Agreements returns the peers' statements, to be stored with a checkpoint that they have just made agreed.
// Any of them may later forget that, and sign a removal which a keep must answer.
func (cs *Set) Agreements() (statements [][]byte) {
	room := maxAgreements
	for _, p := range cs.peers.All() {
		if room -= len(p.Stated.Raw); room >= 0 {
			statements = append(statements, p.Stated.Raw)
		}
	}
	return statements
}

// SignedByAny returns those of some statements that one of some devices has signed.
func (cs *Set) SignedByAny(signers map[format.DeviceID]bool, statements [][]byte) (signed []*format.SignedStatement) {
	for _, raw := range statements {
		s, err := format.ParseStatement(cs.local.Vault, raw)
		if err == nil && signers[s.Device] && s.SignedBy(cs.trust.Roster().Get(s.Device).Identity) {
			signed = append(signed, s)
		}
	}
	return signed
}

// withAgreed adds to some tips of an unpaired device's what the agreed checkpoints have of it. The keep will say the
// same, but a restored device cannot sign that until it has been refilled.
func (cs *Set) withAgreed(id format.DeviceID, tips []format.Ref) []format.Ref {
	for _, k := range cs.That((*Checkpoint).IsAgreed) {
		if under := k.StandsFor(id); cs.local.Graph.ContentBetween(id, tips, under) {
			tips = slices.Concat(tips, under)
		}
	}
	return tips
}

func (cs *Set) SupersedesABase(k *Checkpoint) bool {
	return slices.ContainsFunc(cs.Bases(), func(base *Checkpoint) bool { return cs.Supersedes(k, base) })
}

// Uses is StartsFrom, for a peer whose word counts.
func (cs *Set) Uses(p *peers.Peer, k *Checkpoint) bool { return cs.amongOrUnder(cs.agreedBy(p), k) }

// agreedBy is usedBy, unless the peer's word does not count, or it knows of an act which could change that here.
func (cs *Set) agreedBy(p *peers.Peer) []*Checkpoint {
	if cs.peers.LacksActsOf(p) || !cs.peers.Vouches(p) {
		return nil
	}
	return cs.usedBy(p)
}

// StartsFrom reports whether a peer's records start from a checkpoint, or from a usable one that supersedes it.
func (cs *Set) StartsFrom(p *peers.Peer, k *Checkpoint) bool { return cs.amongOrUnder(cs.usedBy(p), k) }

// usedBy returns the usable checkpoints that a peer's records start from.
func (cs *Set) usedBy(p *peers.Peer) (used []*Checkpoint) {
	for _, k := range cs.usable {
		if slices.Contains(p.Stated.Uses, k.Hash.Short()) {
			used = append(used, k)
		}
	}
	return used
}

func (cs *Set) amongOrUnder(some []*Checkpoint, k *Checkpoint) bool {
	return slices.Contains(some, k) || cs.SupersededBy(some, k)
}
