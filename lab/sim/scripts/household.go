package scripts

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"keystead.example/keystead/internal/lists"
)

// household writes a script in which devices take turns, so that most edits have their only other copy in the mailboxes.
// Ordinary events come between the leaving of an edit and its reading.
type household struct {
	*author
	here, gone []string // gone are lost, and not yet removed
	saved      []string // those with a backup
	boxes      []string // the mailboxes that the vault began with
	site       site
	// drawer is a device that is seldom used, and so lacks what the others have done. It may be empty.
	drawer   string
	restored string // the latest
	offerer  string // of the vault's first servers, if those are the owner's own
	// pending are the events that may still come in the middle of the present one.
	pending []event
	// besidePeer has another device run nearby during each sync.
	besidePeer bool
	// afterLeaving, if not nil, follows the next edit that is left.
	afterLeaving func()
	// locked has devices be unlocked only for a command, and attaching has each edit be an attachment.
	locked, attaching bool
	robbed            bool
	moved             bool // the vault has been left for a new one, which ends the story
}

// site is how a vault comes by its servers.
type site int

const (
	listed site = iota
	published
	offered
)

// namedWeight is that of an event which is drawn only if it is named.
const namedWeight = 6

// mostDevices bounds the cost of a run.
const mostDevices = 8

// Left returns the script of a seed for the promise that a left edit is never lost. It draws one to three of the events
// named, or of all.
func Left(seed uint64, names ...string) string {
	if len(names) == 0 {
		names = slices.DeleteFunc(Events(), func(name string) bool { return events[name].weight == 0 })
	}
	h := &household{author: &author{Rand: rand.New(rand.NewPCG(seed, 9))}}
	var chosen []string
	for range pick(h.author, 1, 2, 2, 2, 3, 3, 3) {
		chosen = append(chosen, h.drawEvent(names))
	}
	h.begin(chosen)
	for range pick(h.author, 1, 1, 2) {
		h.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
		for h.pending = lists.Map(chosen, func(name string) event { return events[name] }); len(h.pending) > 0 && !h.moved; {
			h.turns()
			h.next()
			h.try("wait", pick(h.author, "1m", "1m", "1h", "9h"))
		}
	}
	h.end()
	return h.String()
}

func (h *household) drawEvent(names []string) string {
	var weighted []string
	for _, name := range names {
		weighted = append(weighted, slices.Repeat([]string{name}, cmp.Or(events[name].weight, namedWeight))...)
	}
	return pick(h.author, weighted...)
}

// begin makes the vault, on the kind of servers that the events need.
func (h *household) begin(chosen []string) {
	h.devices = []string{"A", "B", "C", "D"}[:pick(h.author, 2, 3, 3, 4)]
	h.here, h.site = slices.Clone(h.devices), pick(h.author, listed, listed, listed, listed, listed, published, published, offered)
	if slices.Contains(chosen, "edition") {
		h.site = published
	} else if slices.Contains(chosen, "offer") && h.IntN(3) > 0 {
		h.site = offered
	}
	if h.IntN(2) == 0 {
		h.drawer = h.devices[len(h.devices)-1]
	}
	h.relays, h.mailboxes = h.IntN(2), pick(h.author, 1, 2, 3, 3, 3, 4, 6)
	spares := 6
	switch h.site {
	case offered:
		h.relays, h.mailboxes = 0, 0
	case published:
		h.mailboxes, spares = pick(h.author, 3, 6), 18
	case listed:
	}
	fmt.Fprintf(h, "setup relays=%d mailboxes=%d spares=%d\n", h.relays, h.mailboxes, spares)
	fmt.Fprintf(h, "# events: %s\n", strings.Join(chosen, " "))
	h.vault()
	for i := range h.mailboxes {
		h.boxes = append(h.boxes, fmt.Sprint("m", i+1))
	}
	switch h.site {
	case published:
		h.try("publish", pick(h.author, "", anchors[0], anchors[0]))
		h.try("edition", strings.Join(h.boxes, ","))
		h.try("follow A")
		h.try("wait 1m")
	case offered:
		h.boxes = []string{"x1", "x2"}[:pick(h.author, 1, 1, 2)]
		h.offerer = h.one()
		h.try("offer", h.offerer, strings.Join(h.boxes, ","))
		h.try("wait 1m")
		h.try("lan all 0")
	case listed:
	}
	h.try("stop all")
	h.backs(pick(h.author, h.here...))
}

// end has the owner remove what he has lost, and use each device again.
func (h *household) end() {
	for len(h.gone) > 0 && !h.moved {
		h.removes(h.remover())
	}
	for range 2 {
		for _, i := range h.Perm(len(h.here)) {
			h.visit(h.here[i])
		}
	}
	if h.site == offered { // The vault's only servers may have gone with the device that offered them.
		h.try("lan all 1")
	}
	h.WriteString("kept\n")
	if !h.moved {
		h.WriteString("settle\n")
	}
}

// next writes the first pending event, if there is one.
func (h *household) next() {
	if len(h.pending) > 0 && !h.moved {
		first := h.pending[0]
		h.pending = h.pending[1:]
		first.write(h)
	}
}

// during writes all pending events, while some state of things lasts.
func (h *household) during() {
	for len(h.pending) > 0 && !h.moved {
		h.next()
	}
}

// meanwhile is a moment in an event at which the next one may come.
func (h *household) meanwhile() {
	if h.IntN(3) == 0 {
		h.next()
	}
}

// inUse returns the devices that are not in the drawer, or else that one.
func (h *household) inUse() []string {
	if used := without(h.here, h.drawer); len(used) > 0 {
		return used
	}
	return h.here
}

// one returns a device in use. The owner most often goes on with the one that he has just restored.
func (h *household) one() string {
	if h.has(h.restored) && h.IntN(2) == 0 {
		return h.restored
	}
	return pick(h.author, h.inUse()...)
}

// remover returns the device on which the owner removes another. That is often the one from the drawer.
func (h *household) remover() string {
	if h.has(h.drawer) && h.IntN(3) > 0 {
		return h.drawer
	}
	return h.one()
}

func (h *household) visit(d string) { h.syncs(d, "visit") }

// syncs runs a command that begins with a round.
func (h *household) syncs(d, command string) {
	others := without(h.here, d)
	if !h.besidePeer || len(others) == 0 {
		h.try(command, d)
		return
	}
	peer := pick(h.author, others...)
	h.try("start", peer)
	h.try(command, d)
	h.try("stop", peer)
}

// spreads often has the devices in use sync in turn, until each knows what the others know.
func (h *household) spreads() {
	if h.IntN(2) == 0 {
		for _, d := range slices.Repeat(h.inUse(), 2) {
			h.visit(d)
		}
	}
}

func (h *household) has(d string) bool { return slices.Contains(h.here, d) }

func without(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(o string) bool { return o == name })
}

// other returns another device than d, which it pairs if there is none.
func (h *household) other(d string) string {
	if len(without(h.here, d)) == 0 {
		return h.pairs(d)
	}
	if used := without(h.inUse(), d); len(used) > 0 {
		return pick(h.author, used...)
	}
	return h.drawer
}

// apart runs a command with no network.
func (h *household) apart(d string, words ...any) {
	h.try("offline", d)
	h.try("start", d)
	if h.locked {
		h.try("unlock", d)
	}
	if h.try(words...); h.locked {
		h.try("lock", d)
	}
	h.try("stop", d)
	h.try("online", d)
}

// runs is apart, and then most often a sync, as the owner is told.
func (h *household) runs(d string, words ...any) {
	if h.apart(d, words...); h.IntN(3) > 0 {
		h.visit(d)
	}
}

// meets has two devices sync with each other, and with no server.
func (h *household) meets(d, o string) {
	both := d + "," + o
	for _, line := range []string{"cut " + both + " servers", "lan " + both + " 1", "start " + both, "wait 20s", "stop " + both, "lan " + both + " 0", "mend " + both + " servers"} {
		h.try(line)
	}
}

// leaves has a device save something, and sync.
func (h *household) leaves(d string) {
	switch kind := h.IntN(8); {
	case kind == 0 || h.attaching:
		h.attaches(d)
	case kind == 1:
		h.apart(d, "set", d, "bank", h.fresh("v"))
	default:
		h.apart(d, "set", d, h.fresh("p"), h.fresh("v"))
	}
	h.visit(d)
	if next := h.afterLeaving; next != nil {
		h.afterLeaving = nil
		next()
	}
}

func (h *household) attaches(d string) {
	path := h.fresh("p")
	h.apart(d, "repeat 1 set", d, path, h.fresh("v"), "; attach", d, path, h.fresh("f"), pick(h.author, "1k", "30k"))
}

// turns is the owner's everyday use.
func (h *household) turns() {
	for range h.IntN(4) {
		switch d := h.one(); h.IntN(10) {
		case 0, 1, 2, 3:
			h.visit(d)
		case 4:
			h.backs(d)
		default:
			h.leaves(d)
		}
	}
}

func (h *household) backs(d string) {
	h.try("backup", d)
	h.saved = append(without(h.saved, d), d)
}

// lose destroys a device, unless it is the last.
func (h *household) lose(d string) {
	if h.has(d) && len(h.here) > 1 {
		h.try("destroy", d)
		h.here, h.gone = without(h.here, d), append(h.gone, d)
	}
}

// removes has a device remove a lost one, before it has read anything.
func (h *household) removes(by string) {
	if len(h.gone) == 0 {
		return
	}
	if h.IntN(6) == 0 {
		h.runs(by, "recover", by, "keep", strings.Join(h.here, ","))
		h.gone = nil
		return
	}
	named := pick(h.author, 1, len(h.gone))
	h.runs(by, "remove", by, strings.Join(h.gone[:named], ","))
	h.gone = h.gone[named:]
}

// pairs adds a device, as a rule with the servers in reach, and returns it.
func (h *household) pairs(sponsor string) string {
	n := h.newDevice()
	h.here = append(h.here, n)
	if h.IntN(3) == 0 {
		h.apart(sponsor, "pair", sponsor, n)
		h.try("stop", n)
		h.try("online", n)
		h.meets(sponsor, n)
		return n
	}
	both := sponsor + "," + n
	for _, line := range []string{"lan " + sponsor + " 1", "start " + sponsor, "unlock " + sponsor, "wait 5s", "pair " + sponsor + " " + n, "wait 20s", "stop " + both, "lan " + both + " 0"} {
		h.try(line)
	}
	return n
}

func (h *household) full() bool { return len(h.devices) >= mostDevices }
