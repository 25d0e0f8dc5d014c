// Package sim runs the real sync core on a fake clock, network and disk, and checks
// Keystead's promises after every step against a model of its own.
//
// Everything that it runs is a script: a scenario file, or one made from a seed.
// docs/simulator.md describes the language and the checks.
package sim

import (
	"container/heap"
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

const day = 24 * time.Hour

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Failure is a broken promise, or a scenario's expectation that was not met.
type Failure struct {
	Check  string // which one
	Detail string
	Line   int
}

func (f *Failure) Error() string { return fmt.Sprintf("line %d: %s: %s", f.Line, f.Check, f.Detail) }

// fail ends the run. Run recovers the panic.
func fail(check, format string, args ...any) {
	panic(&Failure{Check: check, Detail: fmt.Sprintf(format, args...)})
}

func must[T any](v T, err error) T {
	if err != nil {
		fail("error", "%v", err)
	}
	return v
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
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

// world is one vault, its devices and its servers.
type world struct {
	workAside
	datagramSettings
	ctx    context.Context
	seed   uint64
	now    time.Duration
	agenda agenda
	events uint64
	budget uint64 // of events
	random *rand.Rand
	trace  io.Writer // nil for none
	digest hash.Hash // of every byte stored or sent

	settings
	devices  []*device
	servers  []*server
	links    uint64
	hardware map[*device]*hardware
	keys     map[format.DeviceID]*crypt.Device
	paper    *crypt.Device
	model
	stats Stats
}

// settings are those of the setup command.
type settings struct{ relays, mailboxes, quota, checkpoint, span, latency int }

// Stats counts what runs did, to show that the checks had something to check.
type Stats map[string]int

func newWorld(ctx context.Context, seed, budget uint64, trace io.Writer) *world {
	w := &world{
		ctx: ctx, seed: seed, budget: budget, trace: trace, digest: sha256.New(), settings: settings{relays: 3, mailboxes: 4, latency: 40},
		keys: map[format.DeviceID]*crypt.Device{}, model: newModel(), stats: Stats{}, hardware: map[*device]*hardware{},
	}
	w.random = rand.New(w.stream("network"))
	return w
}

// stream returns randomness of its own for each name, so that dropping a line of a
// script disturbs the rest little.
func (w *world) stream(name string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %s", w.seed, name)))
}

func (w *world) time() time.Time { return epoch.Add(w.now) }

// maxEvents bounds a run's time and memory.
const maxEvents = 10_000_000

// The ways in which a run is cut short.
const (
	stopped = "stopped"
	tooLong = "too-long"
)

func (w *world) after(d time.Duration, do func()) {
	if w.ctx.Err() != nil {
		fail(stopped, "%v", context.Cause(w.ctx))
	}
	if w.events++; w.events > w.budget {
		fail(tooLong, "more than %d events", w.budget)
	}
	heap.Push(&w.agenda, event{w.now + max(d, 0), w.events, do})
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

// stormLimit is more events than any ten simulated seconds should hold.
const stormLimit = 30_000

func (w *world) elapse(d time.Duration) {
	end, from, count := w.now+d, w.now, 0
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		e := heap.Pop(&w.agenda).(event)
		if w.now = e.at; w.now-from > 10*time.Second {
			from, count = w.now, 0
		}
		if count++; count > stormLimit {
			fail("silence", "more than %d events in ten seconds", stormLimit)
		}
		e.do()
	}
	w.now = end
}

// await lets time go by until check passes, and returns its last error if that takes too long.
func (w *world) await(limit time.Duration, check func() error) error {
	start := w.now
	for {
		err, spent := check(), w.now-start
		if err == nil || spent >= limit {
			return err
		}
		w.pass(min(max(spent/4, 100*time.Millisecond), limit-spent))
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%12.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// name returns the name under which a device joined.
func (w *world) name(id format.DeviceID) string {
	if k := w.keys[id]; k != nil {
		return k.Identity.Name
	}
	return id.String()
}
