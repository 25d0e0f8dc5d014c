// Package scripts writes the simulator's random scripts. A script follows from its seed alone.
package scripts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"keystead.example/keystead/lab/liar"
)

// author writes the script of one seed. It does not know how the run is going, so
// each command is a "try".
type author struct {
	*rand.Rand
	strings.Builder
	devices           []string
	paths             []string // nil for the usual four
	relays, mailboxes int
	serial            int
	steady            bool // devices keep their identities
}

// themes are the kinds of trouble. Each seed has only some, and so goes deeper into those.
var themes = []func(*author){
	(*author).crashes, (*author).partitions, (*author).liars, (*author).outages, (*author).files, (*author).deletions,
	(*author).locks, (*author).clocks, (*author).restores, (*author).clones, (*author).membership, (*author).recoveries,
	(*author).thieves, (*author).days, (*author).bundles, (*author).races, (*author).absences, (*author).returns,
	(*author).slowLinks, (*author).shortWakes, (*author).overload,
}

// Forgeries are the kinds that the forge command takes.
var Forgeries = []string{"body", "consent", "evidence", "keep", "receipt", "removal", "signature", "statement"}

// Random returns the script of a seed.
func Random(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 0))}
	a.devices = []string{"A", "B", "C", "D", "E"}[:pick(a, 2, 3, 3, 3, 4, 4, 5)]
	a.relays, a.mailboxes = pick(a, 0, 1, 2, 2, 3), pick(a, 1, 1, 2, 3, 4)
	fmt.Fprintf(a, "setup relays=%d mailboxes=%d quota=%s checkpoint=%d\n", a.relays, a.mailboxes, pick(a, "0", "0", "48k"), pick(a, 0, 0, 4, 9))
	fmt.Fprintf(a, "setup span=%d\n", []int{0, 3, 8}[seed%3])
	a.vault()
	var chosen []func(*author)
	for _, i := range a.Perm(len(themes))[:1+a.IntN(5)] {
		chosen = append(chosen, themes[i])
	}
	if a.IntN(2) == 0 {
		chosen = append(chosen[:min(len(chosen), 3)], pick(a, erasures...), pick(a, erasures...))
	}
	for range 6 + a.IntN(14) {
		pick(a, chosen...)(a)
		a.work()
	}
	if a.relays > 0 && a.relays <= 2 && a.IntN(2) == 0 {
		a.WriteString("settle r1\n") // One honest path is enough.
	}
	a.WriteString("settle\n")
	if a.IntN(4) == 0 {
		a.WriteString("idle\nsettle\n")
	}
	return a.String()
}

// gentle are the themes that leave the members and their identities as they are.
var gentle = []func(*author){(*author).crashes, (*author).partitions, (*author).files, (*author).deletions, (*author).locks, (*author).bundles}

// Traitor returns the script of a seed in which the device B lies until it is removed, and after.
// lies are the kinds to choose from.
func Traitor(seed uint64, lies []string) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 1)), steady: true}
	a.devices, a.relays, a.mailboxes = []string{"A", "B", "C", "D"}[:pick(a, 2, 3, 3, 4)], pick(a, 0, 1, 2), pick(a, 1, 2)
	fmt.Fprintf(a, "setup relays=%d mailboxes=%d checkpoint=%d\n", a.relays, a.mailboxes, pick(a, 0, 0, 4, 9))
	a.vault()
	lies = []string{pick(a, lies...), pick(a, lies...)}
	betray := func(a *author) {
		a.try("start B")
		a.try("wait 1s")
		a.try("betray B", pick(a, lies...))
		if a.IntN(2) == 0 {
			a.try("stop B")
		}
	}
	chosen := []func(*author){betray, pick(a, gentle...), pick(a, gentle...), pick(a, (*author).islands, (*author).weeks, betray)}
	run := func(rounds int) {
		for range rounds {
			a.work()
			pick(a, chosen...)(a)
		}
	}
	run(4 + a.IntN(10))
	if len(a.devices) > 2 && a.IntN(2) == 0 {
		a.dupes(betray)
	} else {
		a.WriteString(removeTraitor)
	}
	run(a.IntN(4))
	// The survivors must agree, and then have a vault that works.
	a.WriteString("settle\n")
	for _, d := range slices.Delete(a.devices, 1, 2) {
		fmt.Fprintln(a, "set", d, a.path(), a.fresh("v"))
	}
	a.WriteString("settle\n")
	if a.IntN(4) == 0 {
		a.WriteString("idle\n")
	}
	return a.String()
}

// Copies returns the script of a seed in which copies of a device keep running beside it.
func Copies(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 2)), steady: true}
	a.devices, a.relays, a.mailboxes = []string{"A", "B", "C", "D"}[:pick(a, 2, 2, 3, 4)], pick(a, 0, 1, 2), pick(a, 1, 2, 3)
	fmt.Fprintf(a, "setup relays=%d mailboxes=%d quota=%s checkpoint=%d\n", a.relays, a.mailboxes, pick(a, "0", "0", "48k"), pick(a, 0, 4, 9))
	a.vault()
	others := append(slices.Clone(gentle), (*author).liars, (*author).outages, (*author).restores, (*author).days, (*author).islands, (*author).weeks)
	chosen := []func(*author){(*author).files, pick(a, others...), pick(a, others...)}
	for range 1 + a.IntN(2) {
		original := a.device()
		a.try(pick(a, "offline", "online"), original)
		a.try("clone", original, a.newDevice())
		a.try("online", original)
		for range 2 + a.IntN(10) {
			pick(a, chosen...)(a)
			a.work()
		}
		a.WriteString("meet\n")
	}
	if a.IntN(3) == 0 {
		// They must fall silent, and still agree promptly afterwards.
		fmt.Fprintf(a, "idle\nset %s %s %s\nmeet\n", a.device(), a.path(), a.fresh("v"))
	}
	a.WriteString("settle\n")
	return a.String()
}

func pick[T any](a *author, options ...T) T { return options[a.IntN(len(options))] }

// vault makes the vault, whose owner confirms each of his removals at once, late or never.
func (a *author) vault() { fmt.Fprintf(a, "vault %s\nconfirms any\n", strings.Join(a.devices, " ")) }

func (a *author) try(words ...any) { a.WriteString("try " + fmt.Sprintln(words...)) }

func (a *author) device() string { return pick(a, a.devices...) }

func (a *author) path() string {
	if a.paths != nil {
		return pick(a, a.paths...)
	}
	return pick(a, "bank", "mail", "shop", "wifi")
}

func (a *author) fresh(prefix string) string {
	a.serial++
	return fmt.Sprint(prefix, a.serial)
}

func (a *author) newDevice() string {
	a.devices = append(a.devices, a.fresh("N"))
	return a.devices[len(a.devices)-1]
}

func (a *author) crowded() bool { return len(a.devices) >= 6 }

func (a *author) mailbox() string { return fmt.Sprint("m", 1+a.IntN(a.mailboxes)) }

func (a *author) servers() string {
	if a.relays == 0 {
		return pick(a, a.mailbox(), "servers")
	}
	return pick(a, fmt.Sprint("r", 1+a.IntN(a.relays)), a.mailbox(), a.mailbox(), "relays", "relays,"+a.mailbox(), "mailboxes", "servers")
}

// work is an edit or none, and a pause that is often too short for it to arrive.
func (a *author) work() {
	if a.IntN(3) > 0 {
		a.try("set", a.device(), a.path()+pick(a, "", ".note"), a.fresh("v"))
	}
	a.try("wait", pick(a, "0s", "5ms", "30ms", "100ms", "400ms", "2s", "6s"))
}

func (a *author) crashes() { a.try("crash", a.device(), a.IntN(12)) }

func (a *author) partitions() {
	switch d := a.device(); a.IntN(6) {
	case 0:
		a.try(pick(a, "cut", "cut", "mend"), d, a.servers())
	case 1:
		a.try("lan", d+","+a.device(), a.IntN(3))
	default:
		a.try(pick(a, "offline", "online", "offline", "online", "stop", "start", "sleep", "wake", "sync"), d)
	}
}

func (a *author) liars() {
	behaviour := pick(a, append(liar.Behaviours(), Silent, Drip, Twins, liar.Stale, liar.SplitView)...)
	switch a.IntN(5) {
	case 0:
		a.try("truth", a.servers())
	case 1:
		a.try("lie", a.servers(), behaviour)
	default:
		a.try("lie", a.servers(), behaviour, a.device()+","+a.device())
	}
}

func (a *author) outages() {
	if a.IntN(2) == 0 {
		a.try(pick(a, "snapshot", "rollback"), a.mailbox())
	} else {
		a.try(pick(a, "down", "up", "reboot"), a.servers())
	}
}

func (a *author) files() {
	if a.IntN(3) == 0 {
		a.try("edits", a.device(), 2+a.IntN(8), pick(a, "0", "6k"))
	} else {
		a.try("attach", a.device(), a.path(), a.fresh("f"), pick(a, "1k", "1k", "9k", "30k"))
	}
}

func (a *author) deletions() { a.try(pick(a, "delete", "delete", "purge"), a.device(), a.path()) }

func (a *author) locks() { a.try(pick(a, "lock", "lock", "unlock", "nas"), a.device()) }

func (a *author) clocks() {
	a.try("clock", a.device(), pick(a, "-10000d", "-1h", "0s", "3m", "9d", "4000d"))
}

func (a *author) bundles() { a.try("bundle", a.device(), a.device(), pick(a, "all", "new")) }

func (a *author) restores() {
	d := a.device()
	if a.IntN(3) > 0 {
		a.try("backup", d)
		a.try("set", d, a.path(), a.fresh("v"))
		a.work()
	}
	a.try("restore", d, pick(a, "folder", "disk"))
	a.try("set", pick(a, d, a.device()), a.path(), a.fresh("v"))
}

func (a *author) clones() {
	if a.crowded() {
		return
	}
	original, twin := a.device(), a.newDevice()
	a.try("clone", original, twin)
	a.try("set", twin, a.path(), a.fresh("v"))
	a.work()
	a.try("renew", twin, "keep")
}

func (a *author) membership() {
	switch d := a.device(); {
	case a.IntN(2) == 0 && !a.crowded():
		a.try("pair", d, a.newDevice())
	case a.IntN(3) == 0:
		a.try("approve", d, "all")
	default:
		a.try("remove", d, a.device())
	}
}

// races has a device go on acting after a removal that it has not heard of.
func (a *author) races() {
	remover, target := a.device(), a.device()
	a.try("offline", remover)
	a.try("set", target, a.path(), a.fresh("v"))
	a.work()
	a.try("remove", remover, target)
	a.try("wait", "1s")
	a.try("set", target, a.path(), a.fresh("v"))
	if a.IntN(2) == 0 && !a.crowded() {
		a.try("pair", target, a.newDevice())
	}
	a.work()
	a.try("online", remover)
	a.work()
	a.try("approve", a.device(), "all")
}

// absences keeps one device away while the others write, delete and erase their history.
func (a *author) absences() {
	away := a.device()
	a.try("offline", away)
	a.try("set", away, a.path(), a.fresh("v"))
	a.try("purge", a.device(), a.path())
	a.try("wait", "2s")
	a.try("stop", "all")
	a.try("wait", pick(a, "8d", "366d"))
	a.try("start", "all")
	// However long a device was off, that counts as one of the seven days.
	for range pick(a, 0, 7, 7) {
		a.try("stop", "all")
		a.try("wait", "25h")
		a.try("start", "all")
		a.try("wait", "2s")
	}
	a.work()
	a.try("online", away)
}

// returns pairs a folder again that has edits which the others lack, often after its removal.
func (a *author) returns() {
	sponsor, away := a.device(), a.device()
	if a.IntN(2) == 0 {
		a.try("offline", sponsor)
		a.work()
	}
	a.try("offline", away)
	a.try(pick(a, "set", "set", "delete", "purge"), away, a.path(), a.fresh("v"))
	if a.IntN(3) > 0 {
		a.try("remove", sponsor, away)
	}
	a.try("online", sponsor)
	a.work()
	a.try(pick(a, "set", "purge"), a.device(), a.path(), a.fresh("v"))
	a.try("set", away, a.path(), a.fresh("v"))
	if a.IntN(3) == 0 {
		a.try("crash", away, 1+a.IntN(30))
	}
	a.try("rejoin", sponsor, away)
}

func (a *author) recoveries() {
	switch d := a.device(); a.IntN(6) {
	case 0:
		a.try("recover", d, pick(a, "keep", "keep", "alone"))
	case 1:
		a.try("crash", d, a.IntN(4))
		a.try("renew", d)
	case 2:
		if !a.crowded() {
			a.try("backup", d)
			a.work()
			a.try("rescue", d, a.newDevice(), "keep")
		}
	default:
	}
}

func (a *author) thieves() {
	thief := a.devices[1]
	a.try("steal", thief)
	switch a.IntN(8) {
	case 0:
		a.try("remove", thief, a.device())
	case 1:
		a.try("remove", a.device(), thief)
	case 2:
		if !a.crowded() {
			a.try("pair", thief, a.newDevice())
		}
	default:
		a.try("forge", thief, pick(a, Forgeries...), a.device())
	}
}

// days lets a long time pass with most devices off, which keeps it cheap.
func (a *author) days() {
	a.try("stop", "all")
	a.try("wait", pick(a, "7h", "2d", "4d", "8d", "60d", "366d"))
	for _, d := range a.devices {
		if a.IntN(3) > 0 {
			a.try("start", d)
		}
	}
}

// The lies that the simulator adds to those of package liar.
const (
	Silent = "silent" // accepts connections and never answers
	Drip   = "drip"   // sends everything, at a kilobyte a second
	Twins  = "twins"  // runs two incarnations of each box at once
)
