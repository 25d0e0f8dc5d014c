// Package link is the table of a device's paths: what is known of each, how long answers take, whether the
// device's own connection is full, and what waits to be sent. It knows no peer, and opens and closes nothing.
package link

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
)

// Table is a device's links.
type Table struct {
	clock *clock.Clock

	All     []*Link
	ByPath  map[wire.Path]*Link
	Leaving bool // the paths are about to close

	// sends and Rejections gather until the next Flush hands them over.
	sends      []Send
	Rejections []Rejection

	Own      gauge.Link // this device's own, which all paths share
	PeerTrip gauge.Trip // of any peer
	// late is how long a peer has taken that was given up too soon, as of LateAt.
	late, LateAt time.Duration
	MailboxAt    time.Duration // when one was last asked, or answered
	MailboxRest  time.Duration // until when mailboxes have had their share of a narrow link
}

// NewTable returns a table with no links.
func NewTable(c *clock.Clock) *Table { return &Table{clock: c, ByPath: map[wire.Path]*Link{}} }

// Add enters a path, as neither wanted nor open.
func (t *Table) Add(path wire.Path, place crypt.Secret) *Link {
	l := &Link{Path: path, Place: place}
	t.All, t.ByPath[path] = append(t.All, l), l
	return l
}

// Forget takes a link out of the table.
func (t *Table) Forget(l *Link) {
	t.All = slices.DeleteFunc(t.All, func(o *Link) bool { return o == l })
	delete(t.ByPath, l.Path)
}

// Any reports whether some link passes a test.
func (t *Table) Any(pass func(*Link) bool) bool { return slices.ContainsFunc(t.All, pass) }

// RelayOpen reports whether a relay has a connection.
func (t *Table) RelayOpen() bool {
	return t.Any(func(l *Link) bool { return l.Open && !l.Leased && l.Role == wire.Relay })
}

// RelayHoped reports whether a relay is open, or may be soon.
func (t *Table) RelayHoped() bool {
	return t.Any(func(l *Link) bool { return l.Wanted && l.Role == wire.Relay && !l.Failing })
}

// Relayless reports whether no relay has a connection, and one is failing.
func (t *Table) Relayless() bool {
	return !t.RelayOpen() && t.Any(func(l *Link) bool { return l.Role == wire.Relay && l.Failing })
}

// RoleWorks reports whether any server of a role works.
func (t *Table) RoleWorks(role wire.Role) bool {
	return t.Any(func(l *Link) bool { return l.Role == role && l.Works() })
}
