// Package env is the simulator's clock, randomness, counters and trace, and the way in which a run fails.
package env

import (
	"container/heap"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"time"
)

const Day = 24 * time.Hour

var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Failure is a broken promise, or a scenario's expectation that was not met.
type Failure struct {
	Check  string // which one
	Detail string
	Line   int
}

func (f *Failure) Error() string { return fmt.Sprintf("line %d: %s: %s", f.Line, f.Check, f.Detail) }

// Fail ends the run. Run recovers the panic.
func Fail(check, format string, args ...any) {
	panic(&Failure{Check: check, Detail: fmt.Sprintf(format, args...)})
}

func Must[T any](v T, err error) T {
	if err != nil {
		Fail("error", "%v", err)
	}
	return v
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type agenda []event

func (a agenda) Len() int { return len(a) }

func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}

func (a *agenda) Push(e any) { *a = append(*a, e.(event)) }

func (a *agenda) Pop() any {
	e := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return e
}

// Stats counts what runs did, to show that the checks had something to check.
type Stats map[string]int

// Env is what all parts of one run share.
type Env struct {
	ctx    context.Context
	seed   uint64
	Now    time.Duration
	agenda agenda
	Events uint64
	budget uint64 // of events
	Random *rand.Rand
	Trace  io.Writer // nil for none
	Digest hash.Hash // of every byte stored or sent
	Stats  Stats
}

// New returns a run at its start. The budget is of events, and trace may be nil.
func New(ctx context.Context, seed, budget uint64, trace io.Writer) *Env {
	e := &Env{ctx: ctx, seed: seed, budget: budget, Trace: trace, Digest: sha256.New(), Stats: Stats{}}
	e.Random = rand.New(e.Stream("network"))
	return e
}

// Stream returns randomness of its own for each name, so that dropping a line of a
// script disturbs the rest little.
func (e *Env) Stream(name string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s", e.seed, name)))
}

func (e *Env) Time() time.Time { return Epoch.Add(e.Now) }

// The ways in which a run is cut short.
const (
	Stopped = "stopped"
	TooLong = "too-long"
)

func (e *Env) After(d time.Duration, do func()) {
	if e.ctx.Err() != nil {
		Fail(Stopped, "%v", context.Cause(e.ctx))
	}
	if e.Events++; e.Events > e.budget {
		Fail(TooLong, "more than %d events", e.budget)
	}
	heap.Push(&e.agenda, event{e.Now + max(d, 0), e.Events, do})
}

func (e *Env) UpTo(d time.Duration) time.Duration {
	return time.Duration(e.Random.Int64N(int64(d) + 1))
}

// stormLimit is more events than any ten simulated seconds should hold.
const stormLimit = 30_000

func (e *Env) Elapse(d time.Duration) {
	end, from, count := e.Now+d, e.Now, 0
	for len(e.agenda) > 0 && e.agenda[0].at <= end {
		next := heap.Pop(&e.agenda).(event)
		if e.Now = next.at; e.Now-from > 10*time.Second {
			from, count = e.Now, 0
		}
		if count++; count > stormLimit {
			Fail("silence", "more than %d events in ten seconds", stormLimit)
		}
		next.do()
	}
	e.Now = end
}

func (e *Env) Logf(format string, args ...any) {
	if e.Trace != nil {
		fmt.Fprintf(e.Trace, "%12.3f  %s\n", e.Now.Seconds(), fmt.Sprintf(format, args...))
	}
}
