package webpush

import "time"

const (
	// News that comes within a gap of the last push waits for its end, and doubles the next gap.
	firstGap, longestGap = 500 * time.Millisecond, 30 * time.Second
	// A subscription may be sent allowance pushes at once, and earns another each refill.
	allowance, refill = 30, time.Minute
	// After a failure the wait doubles from firstRetry.
	firstRetry, longestRetry = time.Second, time.Hour
	// longestSilence bounds what a service can ask for, and is how long its word that a subscription is gone is taken.
	longestSilence = 24 * time.Hour
)

// repeats are the waits after which news that was accepted, and never acknowledged, is pushed again.
var repeats = [...]time.Duration{30 * time.Second, 10 * time.Minute}

// fetchRepeats take their place while the peer asks for attachments. It gets only a few seconds from each wake.
var fetchRepeats = [...]time.Duration{
	30 * time.Second, 30 * time.Second, 30 * time.Second, time.Minute, time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute,
}

// Ration decides when one subscription may be sent a push. It has no clock, and can be stored
// between processes. News is named by a number that is never zero.
type Ration struct {
	News     uint64 `json:"news"`     // the last that was accepted
	Repeats  int    `json:"repeats"`  // how often it has been accepted again
	Failures int    `json:"failures"` // since the last that was accepted
	// Own is the sender's own latest news as of the last that was accepted, which may have been another's.
	Own uint64 `json:"own"`
	// Small says that the service has refused a body of BodySize.
	Small bool          `json:"small"`
	Last  time.Time     `json:"last"`
	Gap   time.Duration `json:"gap"`
	// Debt is how long after Last the whole allowance is back, and Silence how long nothing may be sent.
	Debt    time.Duration `json:"debt"`
	Silence time.Duration `json:"silence"`
	// Trouble says why the last push failed, if it did.
	Trouble string `json:"trouble"`
}

// Due returns when to push some news, if ever. With hurry it does not wait for more news to
// join it, as suits a process that is about to end.
func (r *Ration) Due(now time.Time, news uint64, hurry bool) (at time.Time, ever bool) {
	return r.due(now, news, hurry, repeats[:])
}

// DueWhileFetching is Due for a peer that has asked for attachments.
func (r *Ration) DueWhileFetching(now time.Time, news uint64, hurry bool) (at time.Time, ever bool) {
	return r.due(now, news, hurry, fetchRepeats[:])
}

func (r *Ration) due(now time.Time, news uint64, hurry bool, repeats []time.Duration) (at time.Time, ever bool) {
	if r.Last.After(now) {
		r.Last = now // The clock has gone back.
	}
	wait := max(r.Silence, r.Debt-(allowance-1)*refill)
	switch {
	case news != r.News && !hurry:
		wait = max(wait, r.Gap)
	case news != r.News:
	case r.Repeats >= 0 && r.Repeats < len(repeats):
		wait = max(wait, repeats[r.Repeats])
	default:
		return time.Time{}, false
	}
	return r.Last.Add(min(wait, longestSilence)), true
}

// Spend notes that a push is leaving, for news that has waited since some time. It counts as
// failed until Note says otherwise, since the process may end before any answer comes.
func (r *Ration) Spend(now, since time.Time) {
	if since.Before(r.Last.Add(r.Gap)) {
		r.Gap = min(2*r.Gap, longestGap)
	} else {
		r.Gap = firstGap
	}
	r.Debt = r.Debt - min(now.Sub(r.Last), r.Debt) + refill
	r.Failures++
	r.Last, r.Silence = now, r.retryWait()
}

func (r *Ration) retryWait() time.Duration {
	return min(firstRetry<<min(max(r.Failures-1, 0), 20), longestRetry)
}

// Note takes in what became of the push of some news.
func (r *Ration) Note(now time.Time, news uint64, result Result) {
	if result.Verdict == Accepted {
		if r.Repeats++; news != r.News {
			r.News, r.Repeats = news, 0
		}
		r.Failures, r.Silence, r.Trouble = 0, 0, ""
		return
	}
	var wait time.Duration
	switch {
	case result.Verdict == TooLarge && !r.Small:
		r.Small = true
	case result.Verdict == Failed:
		wait = r.retryWait()
	case result.Verdict == Gone:
		wait = longestSilence
	default:
		wait = longestRetry
	}
	r.Silence, r.Trouble = max(now.Sub(r.Last), 0)+min(max(wait, result.RetryAfter), longestSilence), result.Err.Error()
}

// BodySize returns the size for the next body.
func (r *Ration) BodySize() int {
	if r.Small {
		return smallBodySize
	}
	return BodySize
}

// MaxMessage returns the most that the next body holds.
func (r *Ration) MaxMessage() int { return r.BodySize() - bodyOverhead }
