package scripts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// heist writes a script in which B is stolen, and A removes it while the owner's other devices are out of touch.
type heist struct {
	*author
	thiefs, dormant []string
	banished        bool
}

// Thieves returns the script of a seed in which a thief uses ordinary commands before and after
// his removal, and the owner does what the guide says.
func Thieves(seed uint64) string {
	h := &heist{author: &author{Rand: rand.New(rand.NewPCG(seed, 6))}, thiefs: []string{"B"}}
	h.devices, h.paths = []string{"A", "B", "C", "D"}[:pick(h.author, 3, 3, 4)], []string{"bank", "mail", "shop"}
	h.dormant = slices.Clone(h.devices[2:])
	h.Shuffle(len(h.devices), func(i, j int) { h.devices[i], h.devices[j] = h.devices[j], h.devices[i] })
	fmt.Fprintf(h, "setup relays=%d mailboxes=1 checkpoint=%d\n", h.IntN(2), pick(h.author, 0, 0, 0, 4))
	h.vault()
	h.scribble(h.devices...)
	h.scribble(h.devices...)
	h.try("wait 3s")
	if h.IntN(2) == 0 {
		h.try("offline A") // so that its cut leaves out the last honest edits
		h.scribble(append([]string{"B"}, h.dormant...)...)
		h.try("wait 3s")
	}
	h.try("cut B,"+strings.Join(h.dormant, ","), "servers")
	h.try("steal B")
	for range h.IntN(4) {
		h.mischief()
		h.carry(append([]string{"A", "A"}, h.dormant...))
	}
	h.try("wait 1s")
	h.try("banish A")
	h.try("wait 1s")
	for h.banished = true; h.IntN(9) > 0; {
		if h.mischief(); h.IntN(3) > 0 {
			h.carry(h.dormant)
		}
	}
	h.try("destroy", strings.Join(h.thiefs, ","))
	h.reunite()
	h.WriteString("settle\n")
	return h.String()
}

// mischief is one command of the thief's, or a little of the owner's work.
func (h *heist) mischief() {
	a, thief := h.author, pick(h.author, h.thiefs...)
	switch kind := h.IntN(20); {
	case kind < 5:
		h.try("set", thief, h.path(), h.fresh("evil"))
	case kind < 7:
		h.checkpoint(thief)
	case kind < 10 && len(h.thiefs) < 4:
		made := h.fresh("T")
		h.try(pick(a, "pair", "clone", "clone"), thief, made)
		h.try("cut", made, "servers")
		h.try("lan", thief+","+made, 4)
		h.try(pick(a, "renew "+made, "renew "+made+" keep", "wait 2s", "wait 2s"))
		h.try("wait", pick(a, "0s", "2s"))
		h.try("lan", thief+","+made, 0)
		h.thiefs = append(h.thiefs, made)
	case kind < 12:
		h.try("remove", thief, pick(a, h.thiefs...))
	case kind < 14 && h.banished:
		h.try("remove", thief, pick(a, "A", "A", pick(a, h.dormant...)))
	case kind == 14:
		h.try(pick(a, "renew "+thief, "accept "+thief, "approve "+thief+" all", "delete "+thief+" "+h.path()))
	case kind == 15:
		h.try("clock", thief, pick(a, "-30d", "-1h", "1h", "30d"))
	case kind == 16 && h.banished:
		both := strings.Join(append([]string{thief}, h.dormant...), ",")
		h.try("lan", both, 3)
		h.week(both)
		h.try("lan all 0")
		h.try("start all")
	case kind == 17:
		h.try(pick(a, "lock", "unlock"), pick(a, h.dormant...))
	case kind == 18:
		h.try("bundle", thief, pick(a, h.thiefs...), "all")
	default:
		h.scribble(h.dormant...)
	}
}

// carry lets one of the thief's devices reach one of the owner's.
func (h *heist) carry(to []string) {
	thief, victim := pick(h.author, h.thiefs...), pick(h.author, to...)
	if h.IntN(2) == 0 {
		h.try("bundle", thief, victim, "all")
		return
	}
	h.try("lan", thief+","+victim, 3)
	h.try("wait 3s")
	h.try("lan all 0")
}

// reunite brings the owner's devices together, and has the paper key undo the thief's removals of them.
func (h *heist) reunite() {
	own := append([]string{"A"}, h.dormant...)
	h.try("start all")
	h.try("online A")
	h.try("mend all servers")
	h.try("lan", strings.Join(own, ","), 1)
	h.try("wait", pick(h.author, "1s", "20s"))
	h.try("unlock all")
	removedOwn := slices.ContainsFunc(strings.Split(h.String(), "\n"), func(line string) bool {
		words := strings.Fields(line)
		return len(words) == 4 && words[1] == "remove" && slices.Contains(own, words[3])
	})
	if removedOwn {
		h.try("overrule", pick(h.author, own...))
		h.try("wait 20s")
		h.try("overrule A")
	}
}
