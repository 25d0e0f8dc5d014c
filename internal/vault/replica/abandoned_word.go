package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/txn"
)

// vouch is a peer's word on what it has swept. It counts once the copies that the peer made are here.
type vouch struct {
	word     *format.Swept
	frontier []format.Ref
}

func (r *Replica) noteVouch(m *Mail) {
	if m.Swept != nil && m.Stated != nil && !m.Stated.Restored {
		if r.vouches == nil {
			r.vouches = map[format.DeviceID]vouch{}
		}
		r.vouches[m.Sender.ID] = vouch{m.Swept, m.Stated.Frontier()}
	}
	r.takeVouches()
}

func (r *Replica) takeVouches() {
	for _, p := range r.peers.All() {
		if v, ok := r.vouches[p.ID]; ok && r.local.Graph.HoldsAll(v.frontier) && r.places.TakeWord(v.word) {
			r.dropLost(isKeyless)
		}
	}
}

// noteHad comes before the peers that have gone out are dropped. Nobody need copy a deposit of which this device has everything.
func (r *Replica) noteHad() {
	for _, p := range r.peers.All() {
		out := !r.trust.Roster().Get(p.ID).Paired()
		if out && p.Stated.Counter != 0 && len(p.Copies) == 0 && !p.Stated.Restored && r.local.Graph.HoldsAll(p.Frontier) && len(r.chunks.Missing()) == 0 {
			r.places.NoteHeard(p.LinkDH, p.Stated.Counter)
		}
	}
}

// settleSweep follows a hand-over.
func (r *Replica) settleSweep() {
	r.takeVouches()
	if r.places.SettleWord(!r.carried.HasLost()) {
		r.announceSwept()
	}
}

func (r *Replica) announceSwept() {
	if len(r.peers.All()) > 0 {
		r.places.AnnounceWord(r.rollback.Counter() + 1)
		r.advanced()
	}
}

// giveUp ends a doubt that a sweep has raised, on the owner's word. It reports false for any other reason.
func (r *Replica) giveUp(reason status.Reason) bool {
	switch reason {
	case status.Unswept:
		r.places.GiveUpSweep()
	case status.OwnSlots:
		r.places.GiveUpOwnSlots()
	case status.Sealed:
		r.places.GiveUpSealed()
		r.announceSwept()
	case status.NoKey:
		if !r.dropLost(r.status.IsKeyless()) {
			return false
		}
	default:
		return false
	}
	r.tx.Mark(txn.Upkeep | txn.Status)
	return true
}

func isKeyless(o *carried.Entry) bool { return o.Waiting }
