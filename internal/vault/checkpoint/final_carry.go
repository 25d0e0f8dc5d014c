package checkpoint

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
)

func StoredBy(pos uint64, upTo []byte) bool { return bytes.Compare(kv.PosKey(pos), upTo) <= 0 }

// CheckpointAt returns the highest line that needs no floor and has no edit from after a position in the log. It
// stands for release 0.4.0's line while the device is locked. That release wrote a purge's checkpoint after the line.
func (cs *Set) CheckpointAt(upTo []byte) (tips []format.Ref) {
	for _, k := range cs.usable {
		set := cs.SetOf(k)
		differs := func(n *history.Node) bool { return n.Kind.HasValues() && set.Has(n.Ref) != StoredBy(n.Pos, upTo) }
		switch {
		case StoredBy(k.Pos, upTo):
			tips = k.Parents
		case k.Base: // It has edits that the log lacks, and so have all after it.
			return tips
		case !slices.ContainsFunc(cs.local.Graph.Log(), differs):
			tips = k.Parents
		}
	}
	return tips
}
