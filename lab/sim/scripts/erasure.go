package scripts

import (
	"slices"
	"strings"
)

// erasures are the themes that get history erased while some device still needs it. Chance
// alone seldom does, since that takes a checkpoint, an absent peer and seven days.
var erasures = []func(*author){(*author).weeks, (*author).islands, (*author).relics, (*author).exiles, (*author).exiles}

// week lets devices grow eight days older, and leaves the others off. A stop of any length counts as one day.
func (a *author) week(devices string) {
	a.try("repeat", pick(a, 8, 8, 8, 8, 6), "stop all ; wait", pick(a, "25h", "25h", "5d"), "; start", devices, "; wait 2s")
}

// checkpoint has a device write one, by purging a record.
func (a *author) checkpoint(d string) {
	path := a.path()
	if a.IntN(2) == 0 {
		path = a.fresh("junk")
		a.try("set", d, path, a.fresh("v"))
	}
	a.try("purge", d, path)
	a.try("wait", "3s")
}

// others lists some devices but one. It has at least one if there is another.
func (a *author) others(but string) string {
	others := slices.DeleteFunc(slices.Clone(a.devices), func(d string) bool { return d == but })
	a.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return strings.Join(others[:len(others)-a.IntN(min(2, len(others)))], ",")
}

// interlude is often nothing, and otherwise what an owner may do to one device at an awkward time.
func (a *author) interlude(d string) {
	kind := a.IntN(16)
	if a.steady && kind < 3 {
		return
	}
	switch kind {
	case 0:
		a.try("renew", d)
	case 1:
		a.try("recover", d, "keep")
	case 2:
		a.try("rejoin", a.device(), d)
	case 3, 4:
		a.try("lock", d)
	case 5:
		a.try("attach", d, a.path(), a.fresh("f"), "9k")
	case 6:
		a.try("edits", d, 2, "30k") // more than one piece of a snapshot
	case 7:
		a.try("crash", d, a.IntN(20))
	}
}

// weeks has the others erase history that one device lacks, so that it comes back across a gap.
func (a *author) weeks() {
	away := a.device()
	rest := a.others(away)
	writer, _, _ := strings.Cut(rest, ",")
	a.try("offline", away)
	a.try("set", away, a.path(), a.fresh("v"))
	if a.IntN(3) == 0 {
		a.checkpoint(away)
	}
	a.try("set", writer, a.path(), a.fresh("v"))
	a.interlude(writer)
	a.checkpoint(writer)
	for range pick(a, 1, 1, 1, 1, 1, 1, 1, 5) { // five outlast the attic
		a.week(rest)
	}
	a.try("start all")
	a.interlude(away)
	a.try("online", away)
}

// islands has two devices write checkpoints apart.
func (a *author) islands() {
	first, second := a.device(), a.device()
	a.try("offline", first)
	for _, d := range []string{first, second} {
		a.try("set", d, a.path(), a.fresh("v"))
		a.checkpoint(d)
	}
	a.try("online", first)
}

// relics brings back a copy of a device from before several checkpoints.
func (a *author) relics() {
	d := a.device()
	a.try("backup", d)
	for range 2 + a.IntN(2) {
		a.try("set", d, a.path(), a.fresh("v"))
		a.checkpoint(pick(a, d, a.device()))
	}
	a.try("offline", d)
	a.try("restore", d, pick(a, "folder", "disk", "disk"))
	a.try("set", d, a.path(), a.fresh("v"))
	if a.IntN(2) == 0 {
		a.checkpoint(d)
	}
	a.interlude(d)
	a.try("online", d)
}

// exiles has a removed device go on writing, purging and erasing with a companion, and then meet a dormant one.
func (a *author) exiles() {
	for len(a.devices) < 3 {
		a.try("pair", a.devices[0], a.newDevice())
		a.try("wait 2s")
	}
	order := a.Perm(len(a.devices))
	remover, exile, dormant := a.devices[order[0]], a.devices[order[1]], a.devices[order[2]]
	a.try("cut", dormant, "servers")
	a.try("set", pick(a, remover, exile), a.path(), a.fresh("v"))
	a.work()
	a.try("cut", exile, "servers")
	companion := dormant
	if len(order) > 3 && a.IntN(2) == 0 {
		companion = a.devices[order[3]]
		a.try("cut", companion, "servers")
	}
	a.try("remove", remover, exile)
	a.try("wait 1s")
	if companion == dormant && !a.crowded() && a.IntN(4) > 0 {
		companion = a.newDevice()
		a.try("pair", exile, companion)
		a.try("cut", companion, "servers")
	}
	a.try("lan", exile+","+companion, 3)
	a.try("set", pick(a, exile, exile, companion), a.path(), a.fresh("v"))
	a.interlude(exile)
	a.checkpoint(pick(a, exile, exile, companion))
	a.week(exile + "," + companion)
	a.try("start", dormant)
	a.interlude(dormant)
	a.try("lan", dormant, 3)
	a.try("wait", pick(a, "300ms", "5s", "5s"))
	a.try("set", dormant, a.path(), a.fresh("v"))
	if a.IntN(3) == 0 {
		a.checkpoint(dormant)
	}
	if a.IntN(5) == 0 {
		a.week(exile + "," + dormant)
	}
	if a.IntN(2) == 0 {
		a.try("destroy", pick(a, exile, exile+","+companion))
	}
	a.try("lan all 0")
	a.try("start all")
	a.try("mend all servers")
	a.work()
	a.interlude(dormant)
}

const removeTraitor = "crash A\nunlock A\nremove A B\n"

// dupes removes the traitor B, which then lies to C before that has heard.
func (a *author) dupes(betray func(*author)) {
	a.try("cut B,C servers")
	a.WriteString(removeTraitor)
	a.try("wait 1s")
	a.try("start C")
	a.try("lan B,C 3")
	betray(a)
	a.try("wait 3s")
	a.try("set C", a.path(), a.fresh("v"))
	if a.IntN(2) == 0 {
		a.checkpoint("C")
	}
	if a.IntN(3) == 0 {
		a.week("C")
	}
	a.try("lan all 0")
	a.try("start all")
	a.try("mend C servers")
}
