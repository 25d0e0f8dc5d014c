package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/trust"
)

// twinRoom bounds what one letter brings a twin. It fits the largest revision, and a reply in a mailbox.
const twinRoom = format.MaxRevision + 16<<10

// Copied reports whether another folder is known to run under this device's keys.
func (x *Exchange) Copied() bool { return x.replica.Rollback.Copy() != 0 }

// TwinLetter returns a letter under this device's own key, with marks for chains whose tips have misled the twin.
func (x *Exchange) TwinLetter(purpose format.Purpose, marks []format.Ref) *format.Letter {
	x.replica.Statements.Outdate() // so that the twin can tell it from a replay
	letter := x.Letter(purpose)
	letter.Marks, letter.Copied = slices.Concat(marks, x.replica.Rollback.OwnMarks()), x.replica.Rollback.MetCopy()
	return letter
}

// EncloseForTwin adds to such a letter the next of what the twin lacks: acts, then the chunks that it wants, then revisions.
func (x *Exchange) EncloseForTwin(letter *format.Letter, wants []format.Hash) *format.Letter {
	twin := x.replica.Rollback.Twin()
	if twin == nil {
		return letter
	}
	acts := letters.Within(x.replica.Offers.ActsFor(twin), trust.ActSize, twinRoom)
	room := twinRoom - sizeOf(acts, nil)
	wants = slices.DeleteFunc(slices.Clone(wants), func(h format.Hash) bool { return !x.replica.Wanted.HoldsChunk(h) })
	for _, h := range letters.Within(letters.Page(wants, x.replica.Readback.ChunkSize, format.MaxChunk), x.replica.Readback.ChunkSize, room) {
		x.replica.Readback.EncloseChunk(letter, h)
		room -= x.replica.Readback.ChunkSize(h)
	}
	nodes := letters.Within(letters.Page(x.replica.Offers.RevisionsFor(twin), letters.NodeSize, livePage), letters.NodeSize, room)
	x.encloseSmallChunks(letter, nodes, InlineLimit)
	return x.replica.Enclose(letter, acts, nodes)
}

// SealForTwin closes a letter that only a copy of this device can open.
func (x *Exchange) SealForTwin(letter *format.Letter) []byte {
	return x.replica.Envelopes.Seal(letter, x.replica.Self().LinkDH)
}

// DiffersFromTwin reports whether a twin has spoken, and either of the two lacks what the other has.
func (x *Exchange) DiffersFromTwin() bool {
	twin := x.replica.Rollback.Twin()
	return twin != nil && (x.replica.Contact.MustFetchFrom(twin) || x.replica.Offers.HasRevisionsFor(twin) || len(x.replica.Wanted.MissingChunks()) > 0 && x.replica.Wanted.HasChunksFor(twin))
}

// LeaveForTwin has the next check-in leave a letter for a twin.
func (b *Mailbox) LeaveForTwin(letter *format.Letter) {
	b.Reply(b.x.replica.Self().LinkDH, b.x.SealForTwin(letter))
}
