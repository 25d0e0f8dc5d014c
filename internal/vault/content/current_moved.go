package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// wordOfMove names its edit, since a removal that comes later may make that a held one.
type wordOfMove struct {
	Edit   format.Ref `cbor:"1,keyasint"`
	Leaves bool       `cbor:"2,keyasint,omitempty"`
}

// maxMoves bounds what a thief can make a locked device keep. A full list keeps the doubt until the next unlock.
const maxMoves = 64

// Mover returns the device that has said that the owner has moved to a new vault. The records decide that.
// A locked device goes by what they last showed, and by the headers of the edits since.
func (cr *Current) Mover() (by format.DeviceID, moved bool) {
	if !cr.Merged() {
		return cr.lastMover()
	}
	cr.noteMove(cr.records)
	_, origin, moved := cr.records.MovedTo()
	return origin.Author, moved
}

// lastMover goes by the last word that is not held.
func (cr *Current) lastMover() (by format.DeviceID, moved bool) {
	for _, w := range slices.Backward(cr.state.Moves) {
		if !cr.local.Graph.Holds(w.Edit) || cr.checkpoints.Applier()(w.Edit) {
			return w.Edit.Author, w.Leaves
		}
	}
	return by, false
}

// HearOfMove takes the header of an edit that is being stored.
func (cr *Current) HearOfMove(edit *format.Revision) {
	if edit.Op == nil || !edit.Op.Leaves && !edit.Op.Stays {
		return
	}
	if _, moved := cr.lastMover(); len(cr.state.Moves) < maxMoves || edit.Op.Leaves && !moved {
		cr.addMove(wordOfMove{edit.Ref(), edit.Op.Leaves})
	}
}

func (cr *Current) addMove(w wordOfMove) {
	cr.state.Moves = append(cr.state.Moves[:min(len(cr.state.Moves), maxMoves-1)], w)
}

// noteMove makes the headers agree with the records.
func (cr *Current) noteMove(s *records.State) {
	last, heard := cr.lastMover()
	switch _, by, moved := s.MovedTo(); {
	case moved && (!heard || last != by.Author):
		w := wordOfMove{records.RefOf(by), true}
		if n := len(cr.state.Moves); n > 0 && cr.state.Moves[n-1] == w {
			return
		}
		cr.addMove(w)
	case !moved && heard:
		cr.state.Moves = nil
	default:
		return
	}
	cr.observer.Unsaved(true)
}
