package paths

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	firstBackoff = 250 * time.Millisecond
	// MaxBackoff is the longest from one dial of a server to the next. Any server may be the
	// only honest one, so this stays within the promise of 30 seconds.
	MaxBackoff = 24 * time.Second
	// A server that has failed for spareAfter or been dropped twice, while another
	// does its job, is tried at close to that pace.
	spareAfter = time.Minute
	// stableAfter is how long a connection must last to reset the back-off, so
	// that a server gains nothing by welcoming a device and hanging up.
	stableAfter = 10 * time.Second
	// maxRetryAfter bounds the wait that a server can ask for. Its operator may lift the limit at any moment.
	maxRetryAfter = MaxBackoff - TurnGap
	// Both time-outs end just after one of the kernel's SYNs (1, 3, 7 and 15 s).
	shortDial = 8 * time.Second
	longDial  = 16 * time.Second
	// A server that has taken a connection has it in a queue. Waiting costs it nothing, where another dial
	// would join the back and waste a handshake. So it counts as down after LateDial, but has until LongestDial.
	LateDial    = shortDial
	LongestDial = 22 * time.Second
)

// How soon a path that is down is dialled, at the latest, once there is new hope.
const (
	AfterNetworkChange = firstBackoff
	AfterOutage        = 2 * firstBackoff
)

// Backoff counts one path's failures in a row. It reads no clock, so the simulator runs it too.
type Backoff struct {
	failures int
	since    time.Time
}

// Failure is the end of a dial or of a connection.
type Failure struct {
	At      time.Time
	Spare   bool // another path of the same role is up
	Dropped bool // the device gave up on the server
}

// Next counts a failure and returns the delay before the next dial is due. It must
// then wait for its turn in the device's Budget. upTo draws a random time from zero to its argument.
func (b *Backoff) Next(f Failure, upTo func(time.Duration) time.Duration) time.Duration {
	if b.failures == 0 {
		b.since = f.At
	}
	b.failures++
	if f.Spare && (f.At.Sub(b.since) > spareAfter || f.Dropped && b.failures > 1) {
		return MaxBackoff/2 + upTo(MaxBackoff/2)
	}
	return upTo(min(firstBackoff<<min(b.failures-1, 16), TurnGap))
}

// Lasted starts afresh if a connection was stable, counted from its dial, and reports whether it was.
func (b *Backoff) Lasted(d time.Duration) bool {
	if d > stableAfter {
		*b = Backoff{}
	}
	return d > stableAfter
}

// dialTimeout now and then allows for a very slow network or resolver.
func (b *Backoff) dialTimeout() time.Duration {
	if b.failures%4 == 2 {
		return longDial
	}
	return shortDial
}

func upTo(d time.Duration) time.Duration { return rand.N(d + 1) }

// lastingRefusals are those that only a person can put right.
var lastingRefusals = []wire.RefusalCode{wire.RefusedVersion, wire.RefusedOutdated, wire.RefusedToken}

// RetryAfter returns the least wait that err calls for.
func RetryAfter(err error) time.Duration {
	refused, ok := errors.AsType[*transport.RefusedError](err)
	switch {
	case !ok:
		return 0
	case refused.RetryAfter == 0 && slices.Contains(lastingRefusals, refused.Code):
		return MaxBackoff / 2
	}
	return min(refused.RetryAfter, maxRetryAfter)
}
