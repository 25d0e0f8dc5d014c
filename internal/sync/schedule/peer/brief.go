package peer

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/trust"
)

// Urgent acts say who a letter's sender is, and who has been removed. An admission holds a post-quantum key, so
// they can come to many kilobytes. A peer is sent them once on the chance that it is there, and once when it has
// spoken. If both copies are lost it asks for them: by a pull, or by saying that it does not know the sender.

// Occasion is why a letter goes to a peer.
type Occasion int

const (
	OnChance Occasion = iota
	InReply
	occasions
)

// briefing is which urgent acts a peer has been sent, and where it has asked for them. It starts afresh when
// the peer returns.
type briefing struct {
	Sent      [occasions][]*format.Revision
	briefedAt time.Duration // when they were last sent again on the chance
	// StrangeOn holds the paths on which it has asked who this device is. The next is answered at IntroduceAt.
	StrangeOn    []link.Contact
	IntroduceAt  time.Duration
	IntroducedOn map[link.Contact]time.Duration
	StrangeAt    time.Duration // when it last showed, by a live path, that it does not know this device
}

// UrgentActs returns the urgent acts for a letter, and notes that its readers have been sent them.
func (t *Table) UrgentActs(on Occasion, readers ...*Peer) []*format.Revision {
	acts := t.replica.Offers.UrgentActs(Known(readers...))
	if len(letters.Within(acts, trust.ActSize, tuning.FreeActs)) == len(acts) {
		return acts // A plain removal costs little, so it rides in every letter.
	}
	due := plainRemovals(acts)
	for _, p := range readers {
		if on == OnChance && !t.clock.Within(p.SpokeAt, tuning.BriefFor) && t.clock.Throttle(&p.briefedAt, tuning.BriefFor) {
			p.Sent[on] = nil // It was probably not there.
		}
		needed := t.replica.Offers.UrgentActs(Known(p))
		for _, a := range needed {
			due[a] = due[a] || !slices.Contains(p.Sent[on], a)
		}
		p.Sent[on] = needed
	}
	return slices.DeleteFunc(acts, func(a *format.Revision) bool { return !due[a] })
}

// plainRemovals picks the latest removals that a reader can check without the other acts, as many as cost little.
func plainRemovals(acts []*format.Revision) map[*format.Revision]bool {
	plain, room := map[*format.Revision]bool{}, tuning.FreeActs
	for _, a := range slices.Backward(acts) {
		admitsSigner := func(o *format.Revision) bool { return o.Kind == format.Admit && o.Op.Device.ID() == a.Author }
		if a.Kind == format.Remove && trust.ActSize(a) <= room && !slices.ContainsFunc(acts, admitsSigner) {
			plain[a], room = true, room-trust.ActSize(a)
		}
	}
	return plain
}
