package scripts

import (
	"fmt"
	"math/rand/v2"
)

// tangles are the themes that change which edits apply, or which checkpoints are usable, after the fact.
var tangles = []func(*author){
	(*author).exiles, (*author).exiles, (*author).outcasts, (*author).outcasts, (*author).pardons, (*author).pardons,
	(*author).races, (*author).returns, (*author).clones, (*author).islands, (*author).weeks, (*author).relics,
}

// Tangles returns the script of a seed in which removals, approvals and checkpoints cross
// over one or two records. It is short, and reaches in hundreds of seeds what Script does in many thousands.
func Tangles(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 5))}
	a.devices, a.relays, a.mailboxes = []string{"A", "B", "C", "D"}[:pick(a, 3, 3, 4)], pick(a, 0, 1, 1), 1
	a.paths = []string{"bank", "mail"}[:pick(a, 1, 1, 2)]
	fmt.Fprintf(a, "setup relays=%d mailboxes=1 checkpoint=%d\n", a.relays, pick(a, 0, 0, 2, 4))
	a.vault()
	for range 2 + a.IntN(3) {
		a.scribble(a.devices...)
		pick(a, tangles...)(a)
	}
	a.scribble(a.devices...)
	a.WriteString("settle\n")
	return a.String()
}

// scribble has some devices change records a few times, often before they have heard of each other's changes.
func (a *author) scribble(devices ...string) {
	for range a.IntN(4) {
		switch d := pick(a, devices...); a.IntN(10) {
		case 0, 1:
			a.try("purge", d, a.path())
		case 2:
			a.try(pick(a, "delete "+d+" "+a.path(), "accept "+d, "discard "+d))
		default:
			a.try("set", d, a.path()+pick(a, "", "", ".note"), a.fresh("v"))
		}
		a.try("wait", pick(a, "0s", "100ms", "2s", "2s"))
	}
}

// outcasts is like exiles, with more edits on each side, and a way back for the removed device's edits.
func (a *author) outcasts() {
	if a.crowded() {
		return
	}
	order := a.Perm(len(a.devices))
	remover, exile, dormant := a.devices[order[0]], a.devices[order[1]], a.devices[order[2]]
	a.try("cut", exile+","+dormant, "servers")
	a.try("remove", remover, exile)
	a.scribble(remover, dormant)
	companion := a.newDevice()
	a.try("pair", exile, companion)
	a.try("cut", companion, "servers")
	a.try("lan", exile+","+companion, 3)
	a.try("wait 2s")
	a.scribble(exile, companion)
	a.scribble(exile, companion)
	a.checkpoint(pick(a, exile, companion))
	a.week(exile + "," + companion)
	a.try("start", dormant)
	a.try("lan", dormant, 3)
	a.try("wait 5s")
	a.scribble(dormant, dormant, exile, companion)
	a.try("lan all 0")
	a.try("start all")
	a.try("mend all servers")
	a.try("wait", pick(a, "100ms", "2s", "10s"))
	a.scribble(remover, dormant)
	a.pardon(remover, pick(a, exile, companion))
}

func (a *author) pardons() { a.pardon(a.device(), a.device()) }

// pardon gives a device a new identity or standing, by which held edits may come to apply.
func (a *author) pardon(by, d string) {
	switch a.IntN(5) {
	case 0:
		a.try("approve", by, "all")
	case 1:
		a.try("recover", d, "keep")
	case 2:
		a.try("rejoin", by, d)
	case 3:
		a.try("renew", pick(a, by, d))
	default:
	}
	a.try("wait", pick(a, "0s", "100ms", "3s"))
}
