package current

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// Mover returns the device that has said that the owner has moved to a new vault. Only the records show that,
// so it is remembered for a locked device.
func (cr *Records) Mover() (by format.DeviceID, moved bool) {
	if cr.Merged() {
		cr.noteMove(cr.records)
	}
	if cr.state.Mover == nil {
		return by, false
	}
	return *cr.state.Mover, true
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
