package sim

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/signature"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/model"
)

// figures are what one situation cost. Bytes are those of IP, as package sim estimates them.
type figures map[string]float64

var columns = []string{
	"seconds", "round trips", "all kB", "B's kB", "sent", "received", "handshakes", "signed", "verified",
	"device fsyncs", "mailbox fsyncs", "wakes", "state kB",
}

// situation is a script in three parts. Counting starts after the first. After the second,
// time runs until every running device has everything. The third is counted but not timed.
type situation struct {
	name                  string
	before, action, after string
	wakes                 bool    // B is awake for only ten seconds at a time
	seeds                 int     // over which the figures are averaged, if any change of timing moves one seed's by more than a fifth
	limits                figures // what the project aims at, unless a comment says that it misses
	reached               spent   // about a fifth above what was measured, so that no count creeps up
}

type spent struct{ kB, sent, signed, verified, deviceFsyncs, mailboxFsyncs float64 }

func (s spent) figures() figures {
	return figures{
		"all kB": s.kB, "sent": s.sent, "signed": s.signed, "verified": s.verified,
		"device fsyncs": s.deviceFsyncs, "mailbox fsyncs": s.mailboxFsyncs,
	}
}

const (
	servers = "setup relays=2 mailboxes=3 latency=0\n"
	rest    = "wait 10m\n"
	// backlog is 1.1 MB of records. Plain TCP takes 36 s and 1,160 kB for that at 256 kbit/s.
	backlog = "edits %s 70 15k\n"
)

func vaultOf(devices int) string {
	names := strings.Split("A B C D E F", " ")
	for len(names) < devices {
		names = append(names, fmt.Sprint("N", len(names)))
	}
	return "vault " + strings.Join(names[:devices], " ") + "\n" + rest
}

// Limits on transfers are 1.5 times plain TCP's time, and 1.3 or 1.4 times its bytes.
var situations = []situation{
	{
		name:   "wake by relay",
		before: "setup relays=2 mailboxes=0 latency=0\n" + vaultOf(2) + "stop B\nedits A 10\nwait 1m\nlink B 600ms",
		action: "start B", after: "wait 10s",
		limits:  figures{"round trips": 3.4},
		reached: spent{21, 7, 5, 16, 5, 0},
	},
	{
		name:   "wake by mailbox",
		before: servers + vaultOf(2) + "stop B\nrepeat 10 edits A 1 ; wait 1s\nwait 1m\nstop A\nlink B 600ms",
		action: "start B", after: "wait 10s",
		limits:  figures{"round trips": 3.4},
		reached: spent{30, 22, 14, 30, 6, 5},
	},
	{
		name:   "backlog down",
		before: servers + vaultOf(2) + "stop B\n" + fmt.Sprintf(backlog, "A") + "wait 1m\nstop A\nlink B 150ms 256",
		action: "start B", after: "wait 10s",
		limits:  figures{"seconds": 54, "B's kB": 1500},
		reached: spent{1600, 190, 14, 105, 60, 5},
	},
	{
		name:    "backlog down in wakes",
		before:  servers + vaultOf(2) + "stop B\n" + fmt.Sprintf(backlog, "A") + "wait 1m\nstop A\nlink B 150ms 256",
		wakes:   true,
		limits:  figures{"wakes": 6, "B's kB": 1500},
		reached: spent{1800, 250, 33, 135, 65, 5},
	},
	{
		name:   "backlog up",
		before: servers + vaultOf(2) + "link B 150ms 256",
		action: fmt.Sprintf(backlog, "B"), after: "wait 10s",
		limits:  figures{"seconds": 54, "B's kB": 1500},
		reached: spent{3300, 420, 160, 145, 150, 17},
	},
	{
		name:    "backlog up to the absent",
		before:  servers + vaultOf(2) + "stop A\nwait 1m\nlink B 150ms 256",
		action:  fmt.Sprintf(backlog, "B") + "wait 54s\nstop B\nstart A",
		limits:  figures{"seconds": 56},
		reached: spent{3700, 290, 320, 320, 100, 210},
	},
	{
		name:    "password behind attachment",
		before:  servers + vaultOf(2) + "set A bank\nwait 1m\nlink B 150ms 256",
		action:  "attach A bank file 2000000\nwait 10s\nset A mail one\nwithin 5s expect B value mail one",
		limits:  figures{"seconds": 97},
		reached: spent{6300, 540, 95, 105, 95, 42},
	},
	{
		name:   "attachment to four",
		before: servers + vaultOf(5) + "set B bank\nwait 1m\nlink B 150ms 1000",
		action: "attach B bank file 3000000", after: "wait 1m",
		limits:  figures{"seconds": 37, "B's kB": 4420},
		reached: spent{31900, 1300, 105, 180, 75, 10},
	},
	{
		name:   "attachment from afar",
		before: servers + vaultOf(2) + "set A bank\nwait 1m\nlink B 300ms 20000\nsync B\nwait 1m",
		action: "attach A bank file 8000000",
		// Early trials of other sources made that 7.2 s.
		limits:  figures{"seconds": 6.8},
		reached: spent{31400, 300, 110, 117, 13, 90},
	},
	{
		name:   "edit, 5 of 5",
		before: servers + vaultOf(5),
		action: "edits A 1 300", after: "wait 25s",
		limits:  figures{"all kB": 22, "state kB": 6.1},
		reached: spent{23, 9, 9, 15, 8, 1},
	},
	{
		name:   "edit, 32 of 32",
		before: servers + vaultOf(32),
		action: "edits A 1 300", after: "wait 25s",
		limits:  figures{"all kB": 400, "state kB": 33.8},
		reached: spent{380, 41, 40, 115, 40, 1},
	},
	{
		name:   "edit, 2 of 5",
		before: servers + vaultOf(5) + "stop C,D,E\nwait 40s",
		action: "edits A 1 300", after: "wait 3m",
		// It misses the aim of 35 kB, since the second device reads the deposit and does not take a notice's word for it.
		reached: spent{41, 60, 20, 29, 6, 8},
	},
	{
		name:   "six return",
		before: servers + vaultOf(6) + "offline all\nedits all 2 300\nwait 5s\nstop all\nonline all\nwait 1h",
		action: "start all", after: "wait 25s",
		// Missed: it should take 150 kB at most.
		limits:  figures{"mailbox fsyncs": 18},
		reached: spent{310, 88, 65, 225, 56, 18},
	},
	{
		name:   "empty wake",
		before: servers + vaultOf(5) + "stop B\nwait 1h\nstart B\nwait 10s\nstop B\nwait 1m",
		action: "start B", after: "wait 10s",
		limits:  figures{"B's kB": 12, "mailbox fsyncs": 0},
		reached: spent{20, 11, 6, 9, 3, 0},
	},
	{
		name:   "six return, overloaded",
		before: servers + vaultOf(6) + "offline all\nedits all 2 300\nwait 5s\nstop all\nonline all\nwait 1h\ncpu all 200ms",
		action: "start all", after: "wait 1m", seeds: 6,
		limits:  figures{"seconds": 30},
		reached: spent{720, 250, 200, 460, 95, 26},
	},
}

// TestCosts holds each situation to its limits, and with -v prints what it cost. It must not run
// in parallel with other tests, since signatures are counted for the whole process.
// COSTS_TRACE=1 prints every message that is counted.
func TestCosts(t *testing.T) {
	testrun.Long(t)
	table := fmt.Sprintf("\n%-27s%s\n", "", strings.Join(columns, "  "))
	for _, s := range situations {
		t.Run(s.name, func(t *testing.T) {
			got, err := s.average(t)
			if err != nil {
				t.Error(err)
			}
			table += fmt.Sprintf("%-25s", s.name)
			for _, name := range columns {
				table += fmt.Sprintf("%*.*f", len(name)+2, decimals(got[name]), got[name])
				for _, limits := range []figures{s.limits, s.reached.figures()} {
					if limit, ok := limits[name]; ok && got[name] > limit {
						t.Errorf("%s: %.1f, and the limit is %v", name, got[name], limit)
					}
				}
			}
			table += "\n"
		})
	}
	t.Log(table)
}

func decimals(f float64) int {
	if f >= 100 || f == math.Trunc(f) {
		return 0
	}
	return 1
}

// average returns the mean of each count, and the longest time.
func (s situation) average(t *testing.T) (figures, error) {
	mean, longest, seeds := figures{}, 0.0, max(s.seeds, 1)
	for seed := range uint64(seeds) {
		got, err := s.measure(t, seed+1)
		if err != nil {
			return got, err
		}
		for name, figure := range got {
			mean[name] += figure / float64(seeds)
		}
		longest = max(longest, got["seconds"])
	}
	mean["seconds"] = longest
	return mean, nil
}

func (s situation) measure(t *testing.T, seed uint64) (figures, error) {
	w := newWorld(t.Context(), seed, maxEvents, nil)
	if r := w.run(s.before); r.Failure != nil {
		t.Fatal(r.Failure)
	}
	// The trace shows where a cost comes from, and is off because it is long. Set it when a figure moves.
	// Its cost was not measured, and no journal entry covers it.
	if os.Getenv("COSTS_TRACE") != "" {
		w.env.Trace = t.Output()
	}
	start, before := w.env.Now, w.counts()
	failure := w.run(s.action).Failure
	wakes := 0
	for ; s.wakes && wakes < 20 && (wakes == 0 || !w.level(w.device("B"))); wakes++ {
		failure = w.run("wait 1m\nstart B\nwait 10s\nstop B").Failure
	}
	for w.env.Now-start < 10*time.Minute && failure == nil && !s.wakes && !w.level(w.survivors()...) {
		failure = w.run(fmt.Sprint("wait ", max((w.env.Now-start)/200, time.Millisecond))).Failure
	}
	took, level := w.env.Now-start, w.level(append(w.survivors(), w.device("B"))...)
	if failure == nil {
		failure = w.run(s.after).Failure
	}

	got := w.counts()
	for name := range got {
		got[name] -= before[name]
	}
	if got["wakes"] = float64(wakes); !s.wakes {
		got["seconds"] = took.Seconds()
	}
	if delay := w.device("B").hardware().up.Delay; delay != 0 {
		got["round trips"] = got["seconds"] / (2*delay + 3*time.Millisecond).Seconds()
	}
	got["state kB"] = float64(len(w.device("B").Disk.Tables[kv.Meta]["state"])) / 1000
	switch {
	case failure != nil:
		return got, failure
	case !level:
		return got, fmt.Errorf("not done after %v", took)
	}
	return got, nil
}

// level reports whether the devices have every revision and chunk on disk.
func (w *world) level(devices ...*device) bool {
	return !slices.ContainsFunc(devices, func(d *device) bool {
		lacks := func(r *model.Revision) bool { return !d.Disk.Holds.Has(r) && !d.Disk.Acts.Has(r) }
		return slices.ContainsFunc(w.model.Revisions, func(r *model.Revision) bool {
			return lacks(r) || slices.ContainsFunc(r.Chunks, func(h format.Hash) bool { return !d.Disk.HasChunk(h) })
		})
	})
}

func (w *world) counts() figures {
	signed, verified := signature.Counts()
	h := w.device("B").hardware()
	counts := figures{
		"all kB": float64(w.env.Stats["bytes"]) / 1000, "B's kB": float64(h.up.Bytes+h.down.Bytes) / 1000,
		"signed": float64(signed), "verified": float64(verified),
	}
	for name, stat := range map[string]string{
		"sent": "messages", "received": "messages received", "handshakes": "handshakes",
		"device fsyncs": "device commits", "mailbox fsyncs": "mailbox commits",
	} {
		counts[name] = float64(w.env.Stats[stat])
	}
	return counts
}
