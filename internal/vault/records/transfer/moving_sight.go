package transfer

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// noteSight says what the authors of some brought values had seen, since each is held as a change of its own. Without that a
// password would go with whichever address its key's earlier value had. The note is in the edit of the last value, and so
// is accepted with it.
func (b *bringing) noteSight(r *records.Merged, news []records.Write) {
	isField := func(w records.Write) bool { return w.Key[0] == codec.TagField }
	if !slices.ContainsFunc(news, isField) {
		return
	}
	made, earlier := records.Copies{}, records.Copies{}
	for c := range r.All() {
		for w := range c.Writes() {
			switch {
			case b.wanted[w.Slot()] && len(b.made[w.Slot()]) == 1 && (isField(w) || w.Key == codec.KeyState):
				made.Add(c, b.made[w.Slot()][0])
			case !b.wanted[w.Slot()] && isField(w):
				for _, id := range b.counterparts(w) {
					earlier.Add(c, id)
				}
			}
		}
	}
	notes := b.from.SightOf(r).Notes(made, earlier)
	for _, w := range slices.Backward(news) {
		if isField(w) {
			h := codec.Header{Record: w.Of.Header().Record, Clock: b.clock, Time: w.Of.Header().Time}
			emitSight(b.editorFor(w, codec.BodyQuarantined), h, notes)
			return
		}
	}
}
