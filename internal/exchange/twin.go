package exchange

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
)

// twinRoom bounds what one letter brings a twin. It fits the largest revision, and a reply in a mailbox.
const twinRoom = format.MaxRevision + 16<<10

// TwinLetter returns a letter under this device's own key, with marks for chains whose tips have misled the twin.
func (x *Exchange) TwinLetter(purpose format.Purpose, marks []format.Ref) *format.Letter {
	x.Outdate() // so that the twin can tell it from a replay
	letter := x.Letter(purpose)
	letter.Marks, letter.Copied = slices.Concat(marks, x.OwnMarks()), x.MetCopy()
	return letter
}

// EncloseForTwin adds to such a letter the next of what the twin lacks: acts, then the chunks that it wants, then revisions.
func (x *Exchange) EncloseForTwin(letter *format.Letter, wants []format.Hash) *format.Letter {
	twin := x.Twin()
	if twin == nil {
		return letter
	}
	acts := replica.Within(x.ActsFor(twin), replica.ActSize, twinRoom)
	room := twinRoom - sizeOf(acts, nil)
	wants = slices.DeleteFunc(slices.Clone(wants), func(h format.Hash) bool { return !x.HoldsChunk(h) })
	for _, h := range replica.Within(replica.Page(wants, x.ChunkSize, format.MaxChunk), x.ChunkSize, room) {
		x.EncloseChunk(letter, h)
		room -= x.ChunkSize(h)
	}
	nodes := replica.Within(replica.Page(x.RevisionsFor(twin), replica.NodeSize, livePage), replica.NodeSize, room)
	x.encloseSmallChunks(letter, nodes, InlineLimit)
	return x.Enclose(letter, acts, nodes)
}

// SealForTwin closes a letter that only a copy of this device can open.
func (x *Exchange) SealForTwin(letter *format.Letter) []byte { return x.Seal(letter, x.Self().LinkDH) }

// DiffersFromTwin reports whether a twin has spoken, and either of the two lacks what the other has.
func (x *Exchange) DiffersFromTwin() bool {
	twin := x.Twin()
	return twin != nil && (x.MustFetchFrom(twin) || x.HasRevisionsFor(twin) || len(x.MissingChunks()) > 0 && x.HasChunksFor(twin))
}

// LeaveForTwin has the next check-in leave a letter for a twin.
func (b *Mailbox) LeaveForTwin(letter *format.Letter) {
	b.Reply(b.x.Self().LinkDH, b.x.SealForTwin(letter))
}
