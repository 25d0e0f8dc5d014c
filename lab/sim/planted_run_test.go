package sim

import (
	"bufio"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"keystead.example/keystead/lab/sim/env"
)

// plant shows that the checks can fail. It is off because a whole run takes about an hour of processor time, with some 300
// bugs. .ci/run turns it on. Do so after a change to a check, a scenario or the exchange's timing. See journal/simulator.md.
var plant = flag.Bool("plant", false, "build with each planted bug in turn, and require that it is caught")

// catchersFile lists what last caught each bug. That is tried first, and a run with -plant brings the file up to date.
const catchersFile = "testdata/catchers.txt"

// attempt is a way to catch a bug: "sim" or "test", and then the arguments of that command.
type attempt []string

// table is some bugs, and the attempts of which one must catch each. A control must pass the usual ones. The
// further ones take long, and keep a change of timing that hides a bug from a few seeds from failing the run.
type table struct {
	bugs           []bug
	usual, further []attempt
}

// raceSeeds is as in package suite.
const raceSeeds = 20

// manySeeds is how many a scenario gets once it has missed its bug with those of a race.
const manySeeds = 300

func seedsOf(scenario string, n int) attempt {
	return attempt{"sim", "--seeds", fmt.Sprint(n), scenario}
}

func isRace(scenario string) bool {
	return strings.Contains(string(env.Must(os.ReadFile(scenario))), "\n# a race\n")
}

// isInSuite reports whether package suite makes all of an attempt's runs. A run depends only on its script and seed, so a
// control would just repeat them, which takes over twenty minutes of processor time.
func (a attempt) isInSuite() bool {
	if a[0] != "sim" || len(a) < 4 || a[1] != "--seeds" {
		return false
	}
	return !slices.ContainsFunc(a[3:], func(file string) bool {
		return !strings.HasPrefix(file, "scenarios/") || a[2] != "1" && (a[2] != fmt.Sprint(raceSeeds) || !isRace(file))
	})
}

func tables() []table {
	scenarios := env.Must(filepath.Glob("scenarios/*.txt"))
	only := func(pass func(file string) bool) []string {
		return slices.DeleteFunc(slices.Clone(scenarios), func(file string) bool { return !pass(file) })
	}
	// The first failure is enough, so the slowest scenarios come last.
	slow := func(file string) bool { return strings.Contains(file, "kills") }
	simulator := []attempt{
		append(attempt{"sim", "--seeds", "1"}, only(func(file string) bool { return !slow(file) })...),
		append(attempt{"sim", "--seeds", fmt.Sprint(raceSeeds)}, only(isRace)...),
		{"sim", "--seeds", "100"},
		{"sim", "--seeds", "100", "--traitor", "statements,checkpoints"},
		append(attempt{"sim", "--seeds", "1"}, only(slow)...),
	}
	// The simulator has no forged snapshots of version 1, short trails or withheld seals.
	upgrades := []attempt{
		{"test", "../../internal/vault/replica"},
		{"test", "../../internal/vault/old/legacy"},
		append(attempt{"sim", "--seeds", "3"}, only(func(file string) bool { return strings.Contains(file, "/upgrade-") })...),
		{"sim", "--seeds", "200", "--upgrades"},
	}
	// The library's tests run in real time, so a busy machine could fail a control by them.
	moreUpgrades := []attempt{
		{"test", "../../internal/vault/..."},
		{"test", "../../test", "-run", "Release|Old|Upgrade"},
		{"sim", "--seeds", "1000", "--upgrades"},
	}
	sweeps := []attempt{
		{"sim", "--seeds", "400", "--tangles", "--midway"},
		{"sim", "--seeds", "400", "--thieves", "--midway"},
		{"sim", "--seeds", "400", "--tangles"},
		{"sim", "--seeds", "600"},
	}
	atRandom := slices.Clone(oldRulesOfRemoval)
	for i := range atRandom {
		atRandom[i].name += ", at random"
	}
	all := []table{
		{slices.Concat(planted, plantedInHistory, plantedInLosses, plantedInTheft, oldRulesOfRemoval), simulator, sweeps},
		{atRandom, []attempt{{"sim", "--seeds", "1000", "--thieves"}, {"sim", "--seeds", "1000", "--thieves", "--midway"}}, nil},
		{plantedInRecords, append([]attempt{{"test", "../../internal/vault/records/..."}}, simulator...), sweeps},
		{plantedInUpgrade, upgrades, moreUpgrades},
		{plantedInReplica, []attempt{{"test", "../../internal/vault/replica"}}, []attempt{{"test", "../../internal/vault/..."}}},
		// In scripts a restored device first finds its own deposit, and calls for that reason.
		{
			[]bug{{"unknown depositor not asked", "sync/schedule/brief.go", "if l.Open && slices", "if false && slices"}},
			[]attempt{{"test", "../../internal/sync/core", "-run", "^TestADeviceAsksWhoseDepositItHasRead$"}},
			nil,
		},
	}
	for _, rule := range rules {
		own := "scenarios/" + rule.scenario + ".txt"
		b := bug{rule.scenario + " in " + rule.file, rule.file, rule.old, rule.new}
		for slices.ContainsFunc(all, func(t table) bool { return t.bugs[0].name == b.name }) {
			b.name += " again"
		}
		all = append(all, table{[]bug{b}, []attempt{seedsOf(own, raceSeeds), seedsOf(own, manySeeds)}, simulator})
	}
	return all
}

// A planted bug whose text has moved guards nothing, and the run that would show that takes minutes.
func TestPlantedTextsHaveNotMoved(t *testing.T) {
	for _, table := range tables() {
		for _, b := range table.bugs {
			b.source(t)
		}
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("takes minutes; run with -plant")
	}
	var mu sync.Mutex
	before, after := readCatchers(), map[string]attempt{}
	t.Cleanup(func() { writeCatchers(t, after) })
	cache := warmCache(t, "../../internal/vault/replica", "../../internal/vault/records", "../../internal/vault/old/legacy", "../../test")
	unchanged := env.Must(cache.archives("-deps", simulatorPackage))
	for _, table := range tables() {
		for _, b := range table.bugs {
			after[b.name] = before[b.name]
			t.Run(b.name, func(t *testing.T) {
				t.Parallel()
				m := mutant{t: t, cache: cache.linkedCopy(t), overlay: b.overlay(t), control: b.old == b.new, file: b.file, unchanged: unchanged}
				attempts := slices.DeleteFunc(slices.Clone(table.usual), attempt.isInSuite)
				if !m.control {
					attempts = slices.Concat(retries(before[b.name]), table.usual, table.further)
				}
				catcher, failure := m.hunt(attempts)
				if t.Logf("%.160s", failure); (catcher == nil) != m.control {
					t.Error("wrong verdict")
					return
				}
				mu.Lock()
				defer mu.Unlock()
				after[b.name] = catcher
			})
		}
	}
}

func readCatchers() map[string]attempt {
	catchers := map[string]attempt{}
	for line := range strings.Lines(string(env.Must(os.ReadFile(catchersFile)))) {
		name, words, _ := strings.Cut(line, "\t")
		catchers[name] = strings.Fields(words)
	}
	return catchers
}

func writeCatchers(t *testing.T, catchers map[string]attempt) {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(catchers)) {
		if len(catchers[name]) > 0 {
			text = fmt.Appendf(text, "%s\t%s\n", name, strings.Join(catchers[name], " "))
		}
	}
	if err := os.WriteFile(catchersFile, text, 0o600); err != nil {
		t.Error(err)
	}
}

// source returns the file that a bug changes, and its text.
func (b bug) source(t *testing.T) (file, text string) {
	file = env.Must(filepath.Abs("../../internal/" + b.file))
	data, err := os.ReadFile(file)
	if n := strings.Count(string(data), b.old); n != 1 {
		t.Errorf("%q: %s has its text %d times (%v): bring the table up to date", b.name, b.file, n, err)
	}
	return file, string(data)
}

// overlay returns a file for the go command's -overlay flag, which plants the bug and leaves the source as it is.
func (b bug) overlay(t *testing.T) string {
	file, text := b.source(t)
	if t.Failed() {
		t.FailNow()
	}
	changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
	// Later lines keep their numbers, which a package's importers can see.
	before, after, _ := strings.Cut(text, b.old)
	lost := max(0, strings.Count(b.old, "\n")-strings.Count(b.new, "\n"))
	env.Must(0, os.WriteFile(changed, []byte(before+b.new+strings.Replace(after, "\n", strings.Repeat("\n", 1+lost), 1)), 0o600))
	env.Must(0, os.WriteFile(overlay, env.Must(json.Marshal(map[string]map[string]string{"Replace": {file: changed}})), 0o600))
	return overlay
}

// mutant is the product with one bug planted.
type mutant struct {
	t         *testing.T
	cache     buildCache
	overlay   string
	control   bool   // the overlay changes nothing
	file      string // the one that it replaces, under internal/
	unchanged string // the simulator's archives, with no bug
	simulator string // built when it is first needed
}

// retries returns what last caught a bug, and then more seeds of that scenario: a change of timing often moves a bug to another.
func retries(last attempt) []attempt {
	if len(last) == 0 {
		return nil
	}
	if file := last[len(last)-1]; strings.HasSuffix(file, ".txt") {
		return []attempt{last, seedsOf(file, manySeeds)}
	}
	return []attempt{last}
}

// hunt returns the least that must be run to see the first failure, and that failure. It returns nil if all pass.
func (m *mutant) hunt(attempts []attempt) (catcher attempt, failure string) {
	for _, a := range attempts {
		run := m.simulate
		if a[0] == "test" {
			run = m.test
		}
		if catcher, failure = run(a[1:]); catcher != nil {
			break
		}
	}
	return catcher, failure
}

var (
	failedTest = regexp.MustCompile(`--- FAIL: (\w+)`)
	failedRun  = regexp.MustCompile(`^FAIL (?:(\S+), )?seed (\d+): `)
)

func (m *mutant) test(args []string) (catcher attempt, failure string) {
	out, err := m.cache.goCommand(append([]string{"test", "-vet=off", "-failfast", "-overlay", m.overlay}, args...)...).CombinedOutput()
	if found := failedTest.FindStringSubmatch(string(out)); found != nil {
		catcher = attempt{"test", args[0], "-run", "^" + found[1] + "$"}
		if out, err := m.cache.goCommand(slices.Concat(catcher, attempt{"-vet=off"})...).CombinedOutput(); err != nil {
			m.t.Fatalf("%s fails with no bug planted, so it proves nothing: %v\n%s", found[1], err, out)
		}
		return catcher, found[0]
	}
	if err != nil {
		m.t.Fatalf("%v\n%s", err, out)
	}
	return nil, ""
}

// simulate runs the simulator until it reports a failure. args begin with the seeds to run.
func (m *mutant) simulate(args []string) (catcher attempt, failure string) {
	if m.simulator == "" {
		m.buildSimulator()
	}
	cmd := exec.Command(m.simulator, append([]string{"-q"}, args...)...)
	out, err := cmd.StdoutPipe()
	if err = cmp.Or(err, cmd.Start()); err != nil {
		m.t.Fatal(err)
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		found := failedRun.FindStringSubmatch(lines.Text())
		if found == nil {
			continue
		}
		catcher = attempt{"sim", "--seed", found[2], found[1]}
		if found[1] == "" {
			catcher = append(catcher[:3], args[2:]...)
		}
		if m.control || passesAsItIs(catcher) {
			return catcher, lines.Text()
		}
	}
	return nil, ""
}

// passesAsItIs reports whether a run of the simulator passes with no bug planted. If not, its failure proves nothing.
func passesAsItIs(run attempt) bool {
	cmd := Command()
	cmd.SetArgs(append([]string{"-q"}, run[1:]...))
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return cmd.Execute() == nil
}
