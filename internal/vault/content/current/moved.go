package current

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// Mover returns the device that has said that the owner has moved to a new vault. The records decide that.
// A locked device goes by what they last showed, and by the headers of the edits since.
func (cr *Records) Mover() (by format.DeviceID, moved bool) {
	if cr.Merged() {
		cr.noteMove(cr.records)
	}
	if cr.state.Mover == nil {
		return by, false
	}
	return *cr.state.Mover, true
}

// HearOfMove takes the header of an edit that is being stored.
func (cr *Records) HearOfMove(edit *format.Revision) {
	switch {
	case edit.Op == nil || !cr.trust.Roster().Get(edit.Author).Paired():
	case edit.Op.Leaves:
		cr.state.Mover = new(edit.Author)
	case edit.Op.Stays:
		cr.state.Mover = nil
	}
}

func (cr *Records) noteMove(s *records.State) {
	switch _, by, moved := s.MovedTo(); {
	case moved && (cr.state.Mover == nil || *cr.state.Mover != by.Author):
		cr.state.Mover = &by.Author
	case !moved && cr.state.Mover != nil:
		cr.state.Mover = nil
	default:
		return
	}
	cr.observer.Unsaved(true)
}
