package ops

import "keystead.example/keystead"

// Doubts lists what the device knows that it lacks.
var Doubts = query("doubts", WorksLocked, (*vault).Doubts)

// InDoubt adds, to the error for a field that a record does not show, any reason to think that it has one.
func InDoubt(notFound error, r keystead.Record, field string) error {
	if doubts := r.Doubts.About(field); len(doubts) > 0 {
		return &keystead.DoubtError{Err: notFound, Doubts: doubts}
	}
	return notFound
}
