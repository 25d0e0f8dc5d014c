package link

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/clock"
)

// A device fetches from one source at a time, so that it pays for each missing byte once. Pages and chunks
// have a lane each, and chunks wait while pages move, so that an attachment never delays a password.
const (
	PageLane = iota
	ChunkLane
	Lanes
)

// Link is one path, whether or not it is open.
type Link struct {
	wire.Path
	Place crypt.Secret
	leasing
	AloneAt, PeopledAt time.Duration // when its server said that nobody else is in the channel, or did not

	Wanted    bool
	Open      bool // messages can be sent
	Welcomed  bool // and the server has agreed to serve them
	Failing   bool // it could not be reached, or stopped doing its job
	NearCap   bool // its server will soon stop for the rest of the month
	FirstDial bool // since it was wanted
	LateDial  bool // that dial was reported as down for taking long, and may yet succeed
	Rank      int
	Spare     bool          // it is not one of the usual servers
	Outer     bool          // it is open only for a visit
	Standby   bool          // it is open only in case a peer can reach no other
	Released  bool          // its turn after an outage has come
	Since     time.Duration // when it was last wanted or unwanted, or a direct link came up
	RTT       time.Duration
	LeastTrip time.Duration        // to its server, since it opened
	FailedAt  [Lanes]time.Duration // so that paths which brought nothing take turns
	PromptAt  time.Duration        // when a peer last answered promptly by it
	TrailedAt time.Duration        // when it last brought a letter long after another path had
	DroppedAt time.Duration        // when this device last gave up on it
	RefusedAt time.Duration        // when the server or the network last said no, as opposed to nothing
	ShowedAt  time.Duration        // when the latest request was sent that its mailbox has answered soundly
	HeardAt   time.Duration        // when it last carried anything to this device

	Shown   bool          // any copy of this device there has had a sign of it since it opened
	Greet   bool          // it has yet to be greeted in this round
	GreetAt time.Duration // before which that waits
	// CalledBy says when each peer's call was last answered here, and Hushed until when another device calls for each.
	CalledBy, Hushed map[format.DeviceID]time.Duration
	// After a costly failure, strangers' letters and their pages of admissions are not checked until these times.
	StrangersAfter, PagesAfter time.Duration
	AskedWho                   [8]time.Duration // when strangers were last asked here, by connection

	Box      *Box          // of an open mailbox
	MadeWay  bool          // its answer was ended for another's, and none has come since
	Patience time.Duration // how long its answers may take, after some have taken too long
	Losses   clock.Retry   // until when it is sent no parts, after it has lost some that it had taken
	// When a peer's receipt of another incarnation was last looked into, and last showed a loss.
	RecheckedAt, LossSeenAt time.Duration
	RecheckedChanges        uint64
}

// leasing is how a link is carried.
type leasing struct {
	Leased   bool
	Held     bool // the driver has been told to keep a connection
	MissedAt time.Duration
	LeasedAt time.Duration
	// Remembered says that its round trip is from an earlier run, and so perhaps from another network.
	Remembered bool
	GapAt      time.Duration // when a Packet last failed to reach the lease
	DeafAt     time.Duration // when the peers were last asked because their calls may have been lost
}

// Contact is one connection in a channel, or with Conn 0 all of them.
type Contact struct {
	Link *Link
	Conn uint32
}

// Dearness orders paths by what a message costs: a direct link, a relay, a mailbox.
func (l *Link) Dearness() int {
	return slices.Index([]wire.Role{wire.Direct, wire.Relay, wire.Mailbox}, l.Role)
}

// Works reports whether a server has agreed to serve this link, and has not failed since.
func (l *Link) Works() bool { return l.Welcomed && !l.Failing }

// Unproved reports whether this is a usual server that has yet to do its job.
func (l *Link) Unproved() bool {
	return (l.Wanted || l.Failing) && !l.Spare && (!l.Works() || l.Box != nil && !l.Box.Answered())
}

// Connecting reports whether a link is open, and yet cannot do what it is wanted for.
// A mailbox with nobody else in its channel has nothing to stream.
func (l *Link) Connecting() bool {
	deserted := l.Box != nil && l.Welcomed && l.AloneAt != 0
	return l.Open && l.Leased && (l.Held && !deserted || !l.Welcomed && l.Box == nil)
}

// IsUnheard reports whether a link is to a mailbox that has yet to show its slots, or their replies. One that counts as
// failing may only be slow or full.
func IsUnheard(l *Link) bool {
	if l.Box != nil {
		return !l.Box.Answered() || l.Box.AwaitsReply() || l.Box.HasPutOff()
	}
	return l.Role == wire.Mailbox && l.Wanted && (!l.Failing || l.LateDial)
}
