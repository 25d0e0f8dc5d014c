package replica

import "time"

// Once a vault has moved, only one mailbox at home stays in use. But home is all that a recovery from an old
// backup knows, and that one mailbox may lie. So a device visits the other usual ones there now and then,
// to read, and at once after it has signed a removal, to leave word of it.

const (
	homeVisitEvery = 6 * time.Hour
	// homeVisitLasts is how long a device stays once it has read them, for what it has asked of them since.
	homeVisitLasts = 30 * time.Second
)

// OwesHomeVisit reports whether the mailboxes at home are due to be read.
func (r *Replica) OwesHomeVisit() bool {
	return r.state.VisitedHome > r.local.Wall || r.local.Since(r.state.VisitedHome) > homeVisitEvery
}

// VisitsHome reports whether all the usual mailboxes at home should be open.
func (r *Replica) VisitsHome() bool {
	return r.OwesHomeVisit() || r.local.Since(r.state.VisitedHome) < homeVisitLasts
}

// NoteHomeVisit says that they have been read, and have any word of a removal.
func (r *Replica) NoteHomeVisit() {
	r.state.VisitedHome = r.local.Wall
	r.Touch()
}
