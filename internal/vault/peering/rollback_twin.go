package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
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
	Copy      uint32       `cbor:"4,keyasint,omitempty"`
}

// Twin stands for the copy that has last spoken, if one has lately.
func (rb *Rollback) Twin() *peers.Peer {
	t := &rb.state.Twin
	if t.Statement == nil || rb.local.Since(t.At) > wire.Retention {
		return nil
	}
	s, err := format.ParseStatement(rb.local.Vault, t.Statement)
	if err != nil || s.Device != rb.local.ID {
		return nil
	}
	rb.trust.Complete(s)
	twin := peers.Asker(s, t.Marks)
	twin.SetMember(rb.trust.Self())
	return twin
}

// MetCopy reports whether this device has had proof of another with its key, and so has raised `restored`.
// Only then does it give a twin anything, or a thief's copy could follow the vault unnoticed.
func (rb *Rollback) MetCopy() bool { return rb.state.Copy.Leap != 0 }

// Lane says which of its slots in a mailbox this device uses.
func (rb *Rollback) Lane() uint8 { return rb.state.Copy.Lane }

// MayHaveTwin reports whether this device is one that exchanges with a copy.
func (rb *Rollback) MayHaveTwin() bool { return rb.trust.Self().Paired() && rb.local.Joining == nil }

// highestHeld keeps, for each author among some marks, the highest that is held here, or an empty one.
func (rb *Rollback) highestHeld(marks []format.Ref) (kept []format.Ref) {
	for _, mark := range marks {
		if rb.trust.Roster().Get(mark.Author) == nil {
			continue
		}
		i := slices.IndexFunc(kept, func(k format.Ref) bool { return k.Author == mark.Author })
		if i < 0 {
			i, kept = len(kept), append(kept, format.Ref{Author: mark.Author})
		}
		if mark.Seq > kept[i].Seq && rb.local.Graph.Holds(mark) {
			kept[i] = mark
		}
	}
	return kept
}

// OwnMarks samples this device's chain, ever more thinly from its tip. Twins use the same numbers, so their tips
// mislead each other, and these show about where they parted.
func (rb *Rollback) OwnMarks() []format.Ref {
	marks, top := []format.Ref{{Author: rb.local.ID}}, history.TopOf(rb.local.Graph.Tips(rb.local.ID), rb.local.ID)
	for back := uint64(1); back < top; back *= 2 {
		marks = append(marks, format.Ref{Author: rb.local.ID, Seq: top - back, Hash: rb.local.Graph.HashAt(rb.local.ID, top-back)})
	}
	return marks
}

// NoteTwin keeps a twin's checked statement, and the Copy of its letter.
func (rb *Rollback) NoteTwin(s *format.SignedStatement, number uint32) {
	rb.state.Twin = twinState{Statement: s.Raw, At: rb.local.Wall, Copy: number}
}

// NoteTwinsMarks follows the storing of that letter's revisions.
func (rb *Rollback) NoteTwinsMarks(marks []format.Ref) { rb.state.Twin.Marks = rb.highestHeld(marks) }
