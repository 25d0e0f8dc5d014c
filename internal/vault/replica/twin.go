package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// A twin is a running copy of this device. It is no peer: what it holds never counts towards synced, current
// or erasing. But the two can read letters that they seal to their own key, and so give each other revisions.

// twinState is what a twin last said, so that a device can leave it edits without being online together.
type twinState struct {
	Statement []byte       `cbor:"1,keyasint,omitempty"`
	Marks     []format.Ref `cbor:"2,keyasint,omitempty"`
	At        int64        `cbor:"3,keyasint,omitempty"`
}

// Twin stands for the copy that has last spoken, if one has lately.
func (r *Replica) Twin() *Peer {
	t := &r.state.Twin
	if t.Statement == nil || r.local.Since(t.At) > wire.Retention {
		return nil
	}
	s, err := format.ParseStatement(r.self.Vault, t.Statement)
	if err != nil || s.Device != r.local.ID {
		return nil
	}
	r.trust.Complete(s)
	twin := peers.Asker(s, t.Marks)
	twin.Member = r.trust.Self()
	return twin
}

// MetCopy reports whether this device has had proof of another with its key, and so has raised `restored`.
// Only then does it give a twin anything, or a thief's copy could follow the vault unnoticed.
func (r *Replica) MetCopy() bool { return r.state.Copy.Leap != 0 }

// Lane says which of its slots in a mailbox this device uses.
func (r *Replica) Lane() uint8 { return r.state.Copy.Lane }

// MayHaveTwin reports whether this device is one that exchanges with a copy.
func (r *Replica) MayHaveTwin() bool { return r.trust.Self().Paired() && r.state.Joining == nil }

// TakeFromTwin stores what a letter under this device's own key holds. It reports false if that is none of a twin's.
func (r *Replica) TakeFromTwin(m *Mail) bool {
	s := m.Stated
	if s == nil || s.Device != r.local.ID || m.old.Letter != nil || !r.MayHaveTwin() {
		return false
	}
	foreign := !r.local.Graph.HoldsAll(history.Of(s.Frontier(), r.local.ID))
	if !foreign && slices.ContainsFunc(r.state.Issued, func(own Issued) bool { return own.Counter == s.Counter && own.Time == s.Time }) {
		return false
	}
	if !s.SignedBy(r.trust.Self().Identity) {
		m.refuse(errStatement)
		return false
	}
	// A higher counter is proof of a copy, as is a revision of its own that this device lacks. The leap gives the
	// twin its proof, and after that neither need leap.
	warned := r.MetCopy() && r.findings.Raised(findings.Restored, r.local.ID)
	if s.Counter > r.counter && (!warned || !m.Copied) || foreign && !r.MetCopy() {
		r.metCounter(s.Counter)
		m.Progress = true
	}
	if !r.MetCopy() {
		return true
	}
	r.state.Twin = twinState{Statement: s.Raw, At: r.local.Wall}
	r.takeActs(m)
	r.takeRevisions(m)
	r.review()
	r.takeChunks(m)
	r.review()
	r.state.Twin.Marks = r.highestHeld(m.Marks)
	r.cfg.Observer.Unsaved(true)
	return true
}

// highestHeld keeps, for each author among some marks, the highest that is held here, or an empty one.
func (r *Replica) highestHeld(marks []format.Ref) (kept []format.Ref) {
	for _, mark := range marks {
		if r.trust.Roster().Get(mark.Author) == nil {
			continue
		}
		i := slices.IndexFunc(kept, func(k format.Ref) bool { return k.Author == mark.Author })
		if i < 0 {
			i, kept = len(kept), append(kept, format.Ref{Author: mark.Author})
		}
		if mark.Seq > kept[i].Seq && r.local.Graph.Holds(mark) {
			kept[i] = mark
		}
	}
	return kept
}

// OwnMarks samples this device's chain, ever more thinly from its tip. Twins use the same numbers, so their tips
// mislead each other, and these show about where they parted.
func (r *Replica) OwnMarks() []format.Ref {
	marks, top := []format.Ref{{Author: r.local.ID}}, history.TopOf(r.local.Graph.Tips(r.local.ID), r.local.ID)
	for back := uint64(1); back < top; back *= 2 {
		marks = append(marks, format.Ref{Author: r.local.ID, Seq: top - back, Hash: r.local.Graph.HashAt(r.local.ID, top-back)})
	}
	return marks
}
