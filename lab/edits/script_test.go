package edits

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/cryptotest"

	"keystead.example/keystead/internal/vault/records/edit"
)

// Times are in milliseconds. Each device dates its edits some steps behind the one before it.
const (
	start    = 1_800_000_100_000
	stepTime = 10_000
	skew     = 33_000
)

// A step is written "name device pick record". Its numbers choose among whatever there is, so any part of a script is a script.
type step struct {
	name                 string
	device, pick, record int
}

func (s step) String() string {
	return strings.TrimSuffix(strings.TrimSuffix(fmt.Sprintf("%s %d %d %d", s.name, s.device, s.pick, s.record), " 0"), " 0")
}

type script []step

func (s script) String() string {
	var steps []string
	for _, each := range s {
		steps = append(steps, each.String())
	}
	return strings.Join(steps, "; ")
}

// insisting returns the script with moves that do not wait, as with --no-sync.
func (s script) insisting() script {
	s = slices.Clone(s)
	for i := range s {
		if s[i].name == "move-early" {
			s[i].name = "move-anyway"
		}
	}
	return s
}

func parse(t *testing.T, text string) (s script) {
	for line := range strings.SplitSeq(text, ";") {
		words := append(strings.Fields(line), "0", "0", "0", "0")
		var n [3]int
		for i := range n {
			var err error
			if n[i], err = strconv.Atoi(words[i+1]); err != nil || n[i] < 0 || !slices.Contains(slices.Concat(usual, optional, []string{"move-anyway"}), words[0]) {
				t.Fatalf("%q is no step", line)
			}
		}
		s = append(s, step{words[0], n[0] % 3, n[1], n[2]})
	}
	return s
}

// A seed draws from the usual steps and about half of the others, so that the rare ones meet.
var (
	usual    = strings.Fields("set set set sync sync sync sync")
	optional = strings.Fields(`create import unset mv rm rm untrash untrash restore archive attach detach resolve undo undo
		purge purge-history purge-history purge-now empty accept accept accept discard remove remove
		checkpoint checkpoint restart rehearse recover move move-early meet create-twice import-twice resolve-twice accept-twice`)
)

// crossing has the steps whose crossings failed most.
var crossing = strings.Fields(`set set set unset sync sync sync sync meet rm untrash restore undo resolve mv purge purge-history purge-history
	accept accept accept accept accept accept-twice discard discard discard remove remove move-early move-early checkpoint`)

// drawDense returns a short script of those on one record.
func drawDense(seed uint64) script {
	random := rand.New(rand.NewPCG(seed, 0))
	s := script{{name: []string{"create", "import", "import-twice"}[random.IntN(3)]}, {name: "meet"}}
	for range 24 {
		s = append(s, step{crossing[random.IntN(len(crossing))], random.IntN(3), random.IntN(12), 0})
	}
	return append(s, step{name: "meet"}, step{name: "checkpoint"}, step{name: "rehearse"})
}

func draw(seed uint64) script {
	random := rand.New(rand.NewPCG(seed, 0))
	names := slices.Concat(usual, only(optional, func(string) bool { return random.IntN(2) == 0 }))
	s := script{{name: []string{"create", "create", "import", "create-twice", "import-twice"}[random.IntN(5)]}, {name: "meet"}}
	for range 40 {
		s = append(s, step{names[random.IntN(len(names))], random.IntN(3), random.IntN(12), random.IntN(8) / 6 * (1 + random.IntN(3))})
	}
	return append(s, step{name: "meet"}, step{name: "checkpoint"}, step{name: "rehearse"})
}

func (w *world) do(s step) {
	d, other, third := w.devices[s.device], w.devices[(s.device+1+s.pick%2)%3], w.devices[(s.device+2-s.pick%2)%3]
	switch name, twice := strings.CutSuffix(s.name, "-twice"); {
	case twice:
		w.twice(name, s, d, other)
	case name == "sync":
		w.note("with %d", slices.Index(w.devices[:], other))
		w.sync(d, other)
	case name == "meet":
		w.syncAll(d)
	case name == "checkpoint":
		w.checkpoint(d)
	case name == "restart":
		w.restart(d)
	case name == "rehearse":
		w.rehearse(d)
	case name == "recover":
		w.recoverFrom(d)
	case name == "remove":
		w.note("device %d", slices.Index(w.devices[:], other))
		w.remove(d, other, third)
	case name == "move":
		w.syncAll(d)
		before := w.look(d.store)
		w.move(d)
		requireSame("move", before, w.look(d.store))
	case name == "move-early":
		w.endWait(d, func() error { return d.state().AwaitAll() })
		w.move(d)
	case name == "move-anyway":
		w.move(d)
	case name == "purge-history" && s.pick%2 == 1: // Otherwise the owner gives up if he has to wait.
		w.endWait(d, func() error {
			_, err := edit.PurgeHistory(d.state(), w.wall(), strings.NewReader(strings.Repeat("x", 64)), w.look(d.store).version(s.record))
			return err
		})
		w.command(name, d, s.record, s.pick)
	case name == "set" && len(w.look(d.store)) == 0:
		w.command("create", d, 0, 0)
	default:
		w.command(name, d, s.record, s.pick)
	}
}

// twice gives one command on two devices that agree. Only a creation, whose values differ, may give more than it does once.
func (w *world) twice(name string, s step, a, b *device) {
	meet := func() { w.sync(a, b) }
	if name == "create" || name == "import" {
		meet = func() { w.syncAll(a) } // Twins that part are not modelled.
	}
	meet()
	w.command(name, a, s.record, s.pick)
	once := w.look(a.store)
	w.command(name, b, s.record, s.pick)
	if name == "create" || name == "import" {
		for _, e := range w.events[len(w.events)-2:] {
			e.untraced = true
		}
	}
	if meet(); name != "create" {
		requireSame("twice", once, w.look(a.store))
	}
}

// mode says whether a script runs on replicas or bare stores.
type mode struct{ replicas bool }

// play runs a script up to its first fault. The result depends on nothing else.
func play(t *testing.T, s script, m mode, skip ...string) (w *world, found *fault) {
	cryptotest.SetGlobalRandom(t, 1)
	defer func() {
		switch p := recover().(type) {
		case nil:
		case *fault:
			found = p
		default:
			t.Logf("in %v", s)
			panic(p)
		}
	}()
	first := newBare()
	if m.replicas {
		first = newReplica(t)
	}
	w = newWorld(first)
	for _, each := range s {
		w.now++
		if !slices.Contains(skip, each.name) {
			w.do(each)
		}
	}
	return w, nil
}

// shrink drops steps and lowers numbers for as long as a fault of the same kind shows.
func shrink(t *testing.T, s script, m mode, kind string) script {
	for before := ""; before != s.String(); {
		before = s.String()
		try := func(less script) {
			if w, f := run(t, less, m); f != nil && f.kind == kind {
				s = less[:w.now]
			}
		}
		try(s)
		for _, size := range []int{8, 3, 1} {
			for i := len(s) - size; i >= 0; i = min(i, len(s)) - size {
				try(slices.Delete(slices.Clone(s), i, i+size))
			}
		}
		for i, at := range s {
			for _, plainer := range []step{{at.name, at.device, at.pick % 2, 0}, {strings.TrimSuffix(at.name, "-twice"), at.device, 0, 0}} {
				if i < len(s) && plainer != s[i] {
					try(slices.Replace(slices.Clone(s), i, i+1, plainer))
				}
			}
		}
	}
	return s
}

// run plays a script, and again without its checkpoints and restarts, which must change no later result either.
func run(t *testing.T, s script, m mode) (*world, *fault) {
	w, found := play(t, s, m)
	first := slices.IndexFunc(s, func(s step) bool { return s.name == "checkpoint" || s.name == "restart" })
	if found != nil || first < 0 || first == len(s)-2 && s[first+1].name == "rehearse" {
		return w, found
	}
	plain, found := play(t, s, m, "checkpoint", "restart", "rehearse")
	if found != nil {
		return plain, found
	}
	for i, d := range w.devices {
		if with, without := w.look(d.store), plain.look(plain.devices[i].store); with.String() != without.String() {
			return w, &fault{"housekeeping", fmt.Sprintf("%v\nbut with no checkpoint or restart%v", with, without)}
		}
	}
	return w, nil
}

// explain runs a script, and says what each step did.
func explain(t *testing.T, s script, m mode) string {
	w, found := run(t, s, m)
	var b strings.Builder
	fmt.Fprintf(&b, "-script '%v'\n", s)
	for i, each := range s {
		fmt.Fprintf(&b, "%3d  %-20v %s\n", i+1, each, w.notes[i+1])
	}
	if found != nil {
		b.WriteString(found.Error())
	}
	return b.String()
}
