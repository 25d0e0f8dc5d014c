package paths

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/transport"
	"keystead.example/keystead/internal/wire"
)

const (
	firstBackoff = 250 * time.Millisecond
	// maxBackoff puts a server that returns in use within ten seconds.
	maxBackoff = 9 * time.Second
	// A server that has failed for spareAfter or been dropped twice, while another
	// does its job, is tried less often. The other may be lying, so this stays
	// within the promise of 30 seconds.
	spareAfter   = time.Minute
	spareBackoff = 24 * time.Second
	// stableAfter is how long a connection must last to reset the back-off, so
	// that a server gains nothing by welcoming a device and hanging up.
	stableAfter = 10 * time.Second
	// maxRetryAfter bounds the wait that a server can ask for.
	maxRetryAfter = 2 * time.Minute
	// Both time-outs end just after one of the kernel's SYNs (1, 3, 7 and 15 s).
	shortDial = 8 * time.Second
	longDial  = 16 * time.Second
)

// backoff counts one path's failures in a row.
type backoff struct {
	failures int
	since    time.Time
}

// next counts a failure and returns the delay before the next dial. Each of
// the device's down paths waits as many seconds on average as there are of
// them, which makes one dial a second in all, until maxBackoff forbids it.
func (b *backoff) next(down int, spare, dropped bool) time.Duration {
	if b.failures == 0 {
		b.since = time.Now()
	}
	b.failures++
	if spare && (time.Since(b.since) > spareAfter || dropped && b.failures > 1) {
		return jitter(spareBackoff/2, spareBackoff)
	}
	if b.failures == 1 {
		return jitter(0, firstBackoff)
	}
	span := min(firstBackoff<<min(b.failures-1, 16), 2*time.Second) * time.Duration(max(down, 1))
	if span <= maxBackoff {
		return jitter(0, span)
	}
	return jitter(min(span-maxBackoff, maxBackoff-time.Second), maxBackoff)
}

// dialTimeout now and then allows for a very slow network or resolver.
func (b *backoff) dialTimeout() time.Duration {
	if b.failures%4 == 2 {
		return longDial
	}
	return shortDial
}

func jitter(low, high time.Duration) time.Duration {
	return low + rand.N(high-low+1)
}

// lastingRefusals are those that only a person can put right.
var lastingRefusals = []wire.RefusalCode{wire.RefusedVersion, wire.RefusedOutdated, wire.RefusedToken}

// retryAfter returns the least wait that err calls for.
func retryAfter(err error) time.Duration {
	refused, ok := errors.AsType[*transport.RefusedError](err)
	switch {
	case !ok:
		return 0
	case refused.RetryAfter == 0 && slices.Contains(lastingRefusals, refused.Code):
		return spareBackoff / 2
	}
	return min(refused.RetryAfter, maxRetryAfter)
}
