package scripts

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Upgrade returns the script of a seed whose devices start as version 1, and are upgraded amid the usual trouble.
// The vaults of that version are given by the names of their devices.
func Upgrade(seed uint64, vaults [][]string) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 4)), relays: 2, mailboxes: 2, serial: 100}
	world := a.IntN(len(vaults))
	a.devices = slices.Clone(vaults[world])
	fmt.Fprintf(a, "setup quota=%s checkpoint=%d\n", pick(a, "0", "0", "48k"), pick(a, 0, 0, 4, 9))
	fmt.Fprintf(a, "vault %s %d\nconfirms any\nstart %s\n", VersionOne, world, a.device())
	upgrades := func(a *author) { a.try("start", a.device()) }
	// Those that are off, upgraded or not, get no say in this.
	erases := func(a *author) {
		d := a.device()
		a.try("start", d)
		a.checkpoint(d)
		a.week(d)
	}
	// A removal by a device that is behind cuts through what others have erased, so that their snapshots are suspect.
	if a.IntN(3) == 0 {
		remover, other := a.device(), a.device()
		a.try("stop", "all")
		a.try("offline", remover)
		a.try("start", remover)
		a.try("clock", remover, pick(a, "0s", "-30d"))
		a.try("remove", remover, a.device())
		a.try("start", other)
		a.try("bundle", pick(a, remover+" "+other, other+" "+remover), "all")
		a.try("online", remover)
	}
	chosen := []func(*author){upgrades, erases, pick(a, (*author).deletions, (*author).membership, (*author).races)}
	for range 1 + a.IntN(3) {
		chosen = append(chosen, pick(a, slices.Concat(themes, erasures)...))
	}
	for range 5 + a.IntN(10) {
		pick(a, chosen...)(a)
		a.work()
	}
	a.WriteString("settle\n")
	return a.String()
}

const VersionOne = "version-1"
