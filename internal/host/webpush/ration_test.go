package webpush

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

// play gives a ration news at these times, which is never acknowledged, and returns when it pushes.
func play(edits []time.Duration, until time.Duration, hurry bool, answer func(try int) Result) (pushes []time.Duration) {
	var r Ration
	var news uint64
	start := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	now, since := start, start
	for _, next := range append(edits, until) {
		for news != 0 {
			at, ever := r.Due(now, news, hurry)
			if !ever || at.After(start.Add(next)) {
				break
			}
			if at.After(now) {
				now = at
			}
			r.Spend(now, since)
			r.Note(now, news, answer(len(pushes)))
			pushes = append(pushes, now.Sub(start))
		}
		if now = start.Add(next); r.News == news {
			since = now
		}
		news++
	}
	return pushes
}

func accept(int) Result { return Result{} }

func every(gap time.Duration, n int) (times []time.Duration) {
	for i := range n {
		times = append(times, time.Duration(i)*gap)
	}
	return times
}

func TestABurstCostsAFewPushesAndSpacedEditsNeverWait(t *testing.T) {
	const ms = time.Millisecond
	if got, want := play(every(10*ms, 300), 20*time.Second, false, accept), []time.Duration{0, 500 * ms, 1500 * ms, 3500 * ms}; !slices.Equal(got, want) {
		t.Errorf("300 edits in 3 s are pushed at %v, want %v", got, want)
	}
	spaced := every(time.Second, allowance)
	if got := play(spaced, 40*time.Second, false, accept); !slices.Equal(got, spaced) {
		t.Errorf("an edit a second is pushed at %v", got)
	}
}

func TestTheServicesAnswersSetTheNextPush(t *testing.T) {
	const s, h = time.Second, time.Hour
	for name, c := range map[string]struct {
		result Result
		want   []time.Duration
	}{
		"accepted and dropped": {Result{}, []time.Duration{0, 30 * s, 630 * s}},
		"failing":              {Result{Verdict: Failed}, []time.Duration{0, s, 3 * s, 7 * s}},
		"rate-limited":         {Result{Verdict: Failed, RetryAfter: 90 * s}, []time.Duration{0, 90 * s, 180 * s, 270 * s}},
		"silencing":            {Result{Verdict: Failed, RetryAfter: 9999 * h}, []time.Duration{0, 24 * h}},
		"too large":            {Result{Verdict: TooLarge}, []time.Duration{0, firstGap, firstGap + h, firstGap + 2*h}},
		"refused":              {Result{Verdict: Refused}, []time.Duration{0, h, 2 * h, 3 * h}},
		"gone":                 {Result{Verdict: Gone}, []time.Duration{0, 24 * h}},
	} {
		c.result.Err = errors.New(name)
		got := play([]time.Duration{0}, 30*h, false, func(int) Result { return c.result })
		if got = got[:min(len(got), 4)]; !slices.Equal(got, c.want) {
			t.Errorf("%s: pushes at %v, want %v", name, got, c.want)
		}
	}
}

func TestNoSpanOfTimeHasMoreThanItsAllowanceAndTheLastEditIsPushed(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var edits []time.Duration
		var last time.Duration
		for _, gap := range rapid.SliceOfN(rapid.IntRange(1, 90_000), 1, 300).Draw(t, "gaps") {
			last += time.Duration(gap) * time.Millisecond
			edits = append(edits, last)
		}
		pushes := play(edits, last+refill, rapid.Bool().Draw(t, "hurry"), accept)
		for j, to := range pushes {
			for i, from := range pushes[:j] {
				if j-i+1 > allowance+int((to-from)/refill) {
					t.Fatalf("%d pushes in %v", j-i+1, to-from)
				}
			}
		}
		if pushes[len(pushes)-1] < last {
			t.Fatalf("the edit at %v is not pushed within %v", last, refill)
		}
	})
}

func TestAClockThatWasAheadSilencesNothing(t *testing.T) {
	var r Ration
	now := time.Now()
	future := now.AddDate(5, 0, 0)
	r.Spend(future, future)
	if at, _ := r.Due(now, 1, false); at.Sub(now) > firstRetry {
		t.Fatalf("the next push is due in %v", at.Sub(now))
	}
}

func TestPushesThatAreNeverAnsweredBackOff(t *testing.T) {
	var r Ration
	now := time.Now()
	for range 5 {
		r.Spend(now, now)
	}
	if at, _ := r.Due(now, 1, true); at.Sub(now) != 16*firstRetry {
		t.Fatalf("the next push is due in %v", at.Sub(now))
	}
}

func TestAPeerThatIsFetchingIsWokenMoreOftenButNotForEver(t *testing.T) {
	var r Ration
	began := time.Unix(1_800_000_000, 0)
	now, pushes, soon := began, 0, 0
	for at, ever := now, true; ever && pushes < 100; at, ever = r.DueWhileFetching(now, 1, false) {
		now = at
		r.Spend(now, now)
		r.Note(now, 1, Result{Verdict: Accepted})
		if pushes++; now.Sub(began) <= 90*time.Second {
			soon++
		}
	}
	if soon != 4 || pushes != 9 {
		t.Fatalf("%d pushes, %d of them in the first 90 s", pushes, soon)
	}
}
