package scripts

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// Phones returns the script of a seed in which devices have slow links, wake for
// seconds and wait for their processors, amid other trouble.
func Phones(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 3))}
	a.devices = []string{"A", "B", "C", "D", "E"}[:pick(a, 2, 3, 3, 4, 5)]
	a.relays, a.mailboxes = pick(a, 0, 1, 2, 2), pick(a, 1, 2, 3)
	fmt.Fprintf(a, "setup relays=%d mailboxes=%d checkpoint=%d\n", a.relays, a.mailboxes, pick(a, 0, 0, 9))
	fmt.Fprintf(a, "vault %s\n", strings.Join(a.devices, " "))
	others := []func(*author){(*author).crashes, (*author).partitions, (*author).liars, (*author).outages, (*author).deletions}
	chosen := []func(*author){(*author).slowLinks, (*author).bulk, (*author).shortWakes, (*author).overload, pick(a, others...)}
	a.slowLinks()
	for range 6 + a.IntN(10) {
		pick(a, chosen...)(a)
		a.work()
	}
	a.WriteString("settle\n")
	return a.String()
}

func (a *author) slowLinks() {
	a.try("link", a.device(), pick(a, "40ms", "150ms", "600ms"), pick(a, "64", "256", "256", "2000/256", "0"), pick(a, "0", "0", "1%"))
}

func (a *author) bulk() {
	if d := a.device(); a.IntN(2) == 0 {
		a.try("edits", d, 2+a.IntN(20), "6k")
	} else {
		a.try("attach", d, a.path(), a.fresh("f"), pick(a, "30k", "100k", "300k"))
	}
}

// shortWakes has a device come and go while the others edit.
func (a *author) shortWakes() {
	d, verbs := a.device(), pick(a, [2]string{"sleep", "wake"}, [2]string{"stop", "start"})
	for range 1 + a.IntN(3) {
		a.try(verbs[0], d)
		a.work()
		a.try("wait", pick(a, "20s", "5m"))
		a.try(verbs[1], d)
		a.try("wait 10s")
	}
	a.try(verbs[0], d)
}

// overload makes devices wait for their processors, and then has all of them dial at once.
func (a *author) overload() {
	a.try("cpu", pick(a, a.device(), "all"), pick(a, "0s", "20ms", "100ms", "400ms"))
	if a.IntN(2) == 0 {
		a.try("reboot servers")
	}
	a.try("wait", pick(a, "1s", "20s"))
}
