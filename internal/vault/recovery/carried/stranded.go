package carried

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// Applies reports whether a stranded edit takes effect, as it would in the history.
func (cl *List) Applies(o *Entry) bool {
	return o.InCut || o.Vouched || cl.trust.Roster().Get(o.Ref.Author).Paired()
}

// VouchFor comes before this device removes another, whose stranded edits are to go on applying.
func (cl *List) VouchFor(author format.DeviceID) {
	for i := range cl.carriedEdits {
		if o := &cl.carriedEdits[i]; o.Stranded && o.IsEdit() && o.Ref.Author == author && cl.Applies(o) {
			o.Vouched = true
			cl.tx.Put(kv.CarriedEdits, o.Key(), format.Encode(o))
		}
	}
}

// Stranded returns the stranded edits that take effect.
func (cl *List) Stranded() []Entry {
	return slices.DeleteFunc(slices.Clone(cl.carriedEdits), func(o Entry) bool { return !o.Stranded || !o.IsEdit() || !cl.Applies(&o) })
}
