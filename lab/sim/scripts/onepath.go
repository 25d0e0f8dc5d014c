package scripts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// OnePath returns the script of a seed in which one server works, and the others pass only some traffic or none.
func OnePath(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 9))}
	a.devices = []string{"A", "B", "C", "D"}[:pick(a, 2, 2, 3, 4)]
	a.relays, a.mailboxes = pick(a, 0, 2, 3, 5, 5), pick(a, 1, 3, 4, 6, 6)
	fmt.Fprintf(a, "setup relays=%d mailboxes=%d\nvault %s\nset A bank old\n", a.relays, a.mailboxes, strings.Join(a.devices, " "))
	fmt.Fprintln(a, "link all", pick(a, "10ms", "10ms", "100ms"))
	fmt.Fprintln(a, "wait", pick(a, "2s", "1m", "30m"))
	var others []string
	for i := range a.relays {
		others = append(others, fmt.Sprint("r", i+1))
	}
	for i := range a.mailboxes {
		others = append(others, fmt.Sprint("m", i+1))
	}
	i := a.IntN(len(others))
	honest := others[i]
	others = slices.Delete(others, i, i+1)

	reader := a.devices[len(a.devices)-1]
	away := pick(a, "", "", "stop "+reader, "offline "+reader, "sleep "+reader, "offline all")
	faults := []string{"pinch %s 900 deny", "pinch %s 900 mute", "pinch %s 5k deny", "pinch %s 5k mute", "pinch %s 200 deny", "lie %s silent", "down %s"}
	common := pick(a, faults[:5]...)
	mixed := a.IntN(2) == 0
	for _, server := range others {
		fault := common
		if mixed {
			fault = pick(a, faults...)
		}
		fmt.Fprintf(a, fault+"\n", server)
	}
	fmt.Fprintln(a, "wait", pick(a, "0s", "0s", "5s", "1m"))
	if away != "" {
		fmt.Fprintf(a, "%s\nwait %s\n", away, pick(a, "1s", "1m"))
	}
	if a.IntN(4) == 0 {
		fmt.Fprintln(a, "lag", reader, "1s")
	}
	switch a.IntN(4) {
	case 0:
		a.WriteString("edits A 1 6k\n")
	case 1:
		a.WriteString("edits A 12 6k\n")
	case 2:
		a.WriteString("attach A bank scan 60k\n")
	}
	a.WriteString("set A bank new\n")
	if away != "" {
		fmt.Fprintln(a, "wait", pick(a, "0s", "20s", "3m"))
	}
	fmt.Fprintf(a, "meet %s\nsettle\n", honest)
	return a.String()
}
