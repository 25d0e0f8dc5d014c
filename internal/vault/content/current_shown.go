package content

import (
	"cmp"

	"keystead.example/keystead/internal/vault/records"
)

// TakeChangedPaths returns the paths of the records that have changed since WatchRecords or the last
// call. They are not known while locked, nor once the records have had to be merged anew.
func (cr *Current) TakeChangedPaths() (paths []string, known bool) {
	if !cr.Merged() {
		return nil, false
	}
	paths, known = cr.records.TakeChanged()
	if cr.takeServed() {
		return nil, false
	}
	return paths, known
}

// shownRecords is the records without the unfinished edits, and with the stranded ones.
type shownRecords struct {
	state *records.State // nil if there are none
	// from, pos and parts say what it was made beside: the merged records, the log's position, and how many revisions differ.
	from  *records.State
	pos   uint64
	parts int
	// served says that it has been read, so that nobody knows which records will seem to change at the end.
	served bool

	// sound is what can be read while the records cannot be merged, as of a count of the store's changes.
	sound   *records.State
	soundAt uint64
}

// takeServed reports whether records were shown without an unfinished edit since the last call that found none left.
func (cr *Current) takeServed() bool {
	served := cr.shown.served
	if served {
		_, edits := cr.unfinished.Hidden()
		cr.shown.served = edits > 0
	}
	return served
}

// LastShown returns the records that the owner was last given.
func (cr *Current) LastShown() *records.State {
	return cmp.Or(cr.shown.state, cr.records, cr.shown.sound)
}

// ShowOnce calls read with other records, which stand for the shown ones meanwhile.
func (cr *Current) ShowOnce(state *records.State, read func(*records.State)) {
	cr.noteMove(state)
	shown := cr.shown
	cr.shown.state = state
	read(state)
	cr.shown = shown
}

// ShowOther returns records that differ from the merged ones by a number of revisions. It calls merge unless it still has the result.
func (cr *Current) ShowOther(parts int, merge func() (*records.State, error)) (*records.State, error) {
	merged := cr.records
	if cr.shown.sound = nil; parts == 0 {
		cr.shown.state, cr.shown.from = nil, nil
		return merged, nil
	}
	if cr.shown.from != merged || cr.shown.pos != cr.local.Pos || cr.shown.parts != parts {
		state, err := merge()
		if err != nil {
			return nil, err
		}
		cr.shown = shownRecords{state: state, from: merged, pos: cr.local.Pos, parts: parts}
	}
	cr.shown.served = true
	return cr.shown.state, cr.tx.Err()
}

// ShowSound returns what rot has left of the records. It calls merge unless it still has the result.
func (cr *Current) ShowSound(merge func() (*records.State, error)) (_ *records.State, err error) {
	cr.shown.state, cr.shown.from = nil, nil
	if cr.shown.sound == nil || cr.shown.soundAt != cr.local.Changes {
		cr.shown.sound, err = merge()
		cr.shown.soundAt = cr.local.Changes
	}
	return cr.shown.sound, err
}
