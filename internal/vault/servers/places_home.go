package servers

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// Once a vault has moved, only one mailbox at home stays in use. But home is all that a recovery from an old
// backup knows, and that one mailbox may lie. So a device visits the other usual ones there now and then,
// to read, and at once after it has signed a removal, to leave word of it.

const (
	homeVisitEvery = 6 * time.Hour
	// homeVisitLasts is how long a device stays once it has read them, for what it has asked of them since.
	homeVisitLasts = 30 * time.Second
)

// OwesHomeVisit reports whether the mailboxes at home are due to be read.
func (pl *Places) OwesHomeVisit() bool {
	return pl.state.VisitedHome > pl.local.Wall || pl.local.Since(pl.state.VisitedHome) > homeVisitEvery
}

// VisitsHome reports whether all the usual mailboxes at home should be open.
func (pl *Places) VisitsHome() bool {
	return pl.OwesHomeVisit() || pl.local.Since(pl.state.VisitedHome) < homeVisitLasts
}

// NoteHomeVisit says that they have been read, and have any word of a removal.
func (pl *Places) NoteHomeVisit() {
	pl.state.VisitedHome = pl.local.Wall
	pl.observer.Unsaved(false)
}

// SetHome takes the first place's secret from the vault's first revision.
func (pl *Places) SetHome(genesis *format.Revision) { pl.secret = addressSecret(genesis) }

// OweHomeVisit makes a visit due at once.
func (pl *Places) OweHomeVisit() { pl.state.VisitedHome = 0 }

// NoteEdition follows a new edition. If that drops a mailbox which the list before this one has too, a backup from that
// list's time will look there. So a visit must leave word of where the vault has gone.
func (pl *Places) NoteEdition(before *serverlist.List) {
	if !pl.HasChangedServers() {
		return
	}
	_, lists := pl.trust.PinnedLists(2)
	had, has := before.InService(), pl.editions.Servers().InService()
	dropped := func(s wire.Server) bool {
		_, was := had.Find(wire.Mailbox, s.Key)
		_, is := has.Find(wire.Mailbox, s.Key)
		return was && !is
	}
	if len(lists) == 2 && slices.ContainsFunc(lists[1].Mailboxes, dropped) {
		pl.OweHomeVisit()
	}
}
