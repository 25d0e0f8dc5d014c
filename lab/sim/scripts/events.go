package scripts

import (
	"maps"
	"slices"
	"strings"
)

// event is something ordinary that happens in a household.
type event struct {
	write  func(*household)
	weight int
}

var events = map[string]event{
	"lose":         {write: (*household).loses, weight: 6},
	"lose-remover": {write: (*household).losesRemover, weight: 1},
	"lose-two":     {write: (*household).losesTwo, weight: 1},
	"rescue":       {write: (*household).rescues, weight: 4},
	"restore":      {write: func(h *household) { h.restores("folder") }, weight: 2},
	"restore-disk": {write: func(h *household) { h.restores("disk") }, weight: 2},
	"renew":        {write: (*household).renews, weight: 2},
	"pair":         {write: (*household).addsDevice, weight: 2},
	"new-machine":  {write: (*household).changesMachine, weight: 2},
	"rejoin":       {write: (*household).rejoins, weight: 1},
	"remove":       {write: (*household).removesSpare, weight: 1},
	"retire":       {write: (*household).retires, weight: 2},
	"theft":        {write: (*household).isRobbed, weight: 1},
	"paper-key":    {write: (*household).replacesPaperKey, weight: 1},
	"relist":       {write: (*household).relists, weight: 2},
	"edition":      {write: (*household).takesEdition, weight: 2},
	"offer":        {write: (*household).offers, weight: 2},
	"backlog":      {write: (*household).buildsBacklog, weight: 2},
	"days":         {write: (*household).idles, weight: 1},
	"chores":       {write: (*household).doesChores, weight: 1},
	"strain":       {write: (*household).strainsServers, weight: 1},
	"outage":       {write: (*household).losesServers, weight: 2},
	"dark":         {write: (*household).losesMailboxes, weight: 2},
	"emptied":      {write: (*household).losesMailboxData, weight: 1},
	"lock":         {write: (*household).staysLocked, weight: 1},
	"tight-disk":   {write: (*household).lacksRoom, weight: 1},
	"slow-link":    {write: (*household).hasSlowLink, weight: 1},
	// These are drawn only if they are named, so that the other seeds keep their stories.
	"still-in-use": {write: (*household).usesRemoved},
	"old-backup":   {write: (*household).recoversRemoved},
}

// Events returns the names that Left takes.
func Events() []string { return slices.Sorted(maps.Keys(events)) }

// loses has a device leave an edit, and be lost.
func (h *household) loses() {
	d := h.one()
	h.other(d)
	h.meanwhile()
	h.leaves(d)
	h.lose(d)
	if h.meanwhile(); h.IntN(4) > 0 {
		h.removes(h.remover())
	}
}

// losesRemover loses the remover too, once it has told another device.
func (h *household) losesRemover() {
	d := h.one()
	remover := h.other(d)
	h.leaves(d)
	h.lose(d)
	h.apart(remover, "remove", remover, d)
	h.gone = without(h.gone, d)
	h.meets(remover, h.other(remover))
	h.meanwhile()
	h.lose(remover)
}

// losesTwo loses a device, and another that has passed on its edit.
func (h *household) losesTwo() {
	if len(h.here) < 3 {
		h.pairs(h.one())
	}
	d := h.one()
	o := h.other(d)
	h.leaves(d)
	if h.IntN(2) == 0 {
		h.meets(d, o)
	} else {
		h.visit(o)
	}
	h.visit(d)
	h.meanwhile()
	h.leaves(o)
	h.lose(d)
	h.lose(o)
	h.removes(h.remover())
}

// rescues recovers from a backup file, after losing its writer or all devices.
func (h *household) rescues() {
	writer := pick(h.author, h.saved...)
	h.meanwhile()
	h.leaves(h.one())
	others, n := "alone", h.newDevice()
	lost := h.here
	if h.IntN(3) == 0 {
		others, lost = "keep", []string{writer}
	} else {
		h.gone = nil
	}
	h.try("destroy", strings.Join(lost, ","))
	h.here = append(slices.DeleteFunc(slices.Clone(h.here), func(d string) bool { return slices.Contains(lost, d) }), n)
	if h.site == published && len(h.devices)%2 == 0 { // It draws no number, so that each seed keeps its story.
		h.try("silence-publisher")
	}
	h.try("rescue", writer, n, others, "file")
	if h.try("stop", n); h.IntN(3) > 0 {
		h.visit(n)
	}
}

// restores puts back a device's folder, or its whole disk, from before it left an edit.
func (h *household) restores(what string) {
	d := h.one()
	if !slices.Contains(h.saved, d) {
		h.backs(d)
	}
	h.leaves(d)
	if h.meanwhile(); h.IntN(6) == 0 {
		h.visit(h.one())
		h.visit(d)
	}
	h.apart(d, "restore", d, what)
	h.restored = d
	if h.meanwhile(); h.IntN(2) == 0 {
		h.visit(d)
	}
}

func (h *household) renews() {
	d := h.one()
	if h.IntN(2) == 0 {
		h.leaves(d)
	}
	if h.meanwhile(); h.IntN(3) == 0 {
		h.runs(d, "recover", d, "keep")
	} else {
		h.runs(d, "renew", d)
	}
	h.spreads()
}

// addsDevice pairs a new device, which leaves an edit or outlasts its sponsor.
func (h *household) addsDevice() {
	if h.full() {
		return
	}
	sponsor := h.one()
	if n := h.pairs(sponsor); h.IntN(2) == 0 {
		h.leaves(n)
	}
	h.spreads()
	if h.meanwhile(); h.IntN(3) == 0 {
		h.lose(sponsor)
	}
}

// changesMachine follows the guide to a new computer: the folder is copied and renewed. The old one may die meanwhile.
func (h *household) changesMachine() {
	if h.full() {
		return
	}
	old, n := h.one(), h.newDevice()
	h.try("offline", old)
	h.try("clone", old, n)
	h.try("stop", n)
	h.try("online", old+","+n)
	if h.IntN(2) == 0 {
		h.leaves(old)
	}
	h.meanwhile()
	h.runs(n, "renew", n, "keep")
	if h.here = append(h.here, n); h.IntN(3) == 0 {
		h.lose(old)
		h.removes(n)
	}
}

func (h *household) rejoins() {
	d := h.one()
	sponsor := h.other(d)
	h.apart(sponsor, "remove", sponsor, d)
	h.apart(sponsor, "rejoin", sponsor, d)
	h.saved = without(h.saved, d)
	h.backs(sponsor)
	h.try("stop", d)
	h.try("online", d)
	h.meets(sponsor, d)
}

// removesSpare removes a device that is no longer wanted, which changes the keys and the vault's place.
func (h *household) removesSpare() {
	if h.full() {
		return
	}
	by := h.one()
	n := pick(h.author, append(without(h.inUse(), by), "")...)
	if n == "" {
		n = h.pairs(by)
	}
	h.try("destroy", n)
	h.here = without(h.here, n)
	h.runs(by, "remove", by, n)
	h.spreads()
}

// usesRemoved has a device leave an edit after its removal, of which its remover may have told only a device nearby.
func (h *household) usesRemoved() {
	d := h.one()
	by := h.other(d)
	h.here, h.saved = without(h.here, d), append(without(without(h.saved, d), by), by)
	h.try("backup", by)
	h.runs(by, "remove", by, d)
	if len(h.here) > 1 && h.IntN(2) == 0 {
		o := h.other(by)
		h.meets(by, o)
		h.visit(o)
	}
	if h.meanwhile(); h.IntN(3) == 0 {
		h.apart(d, "renew", d)
	}
	h.leaves(d)
	h.try("destroy", d)
}

// recoversRemoved recovers the backup of a device that was lost and removed some events ago.
func (h *household) recoversRemoved() {
	d := h.one()
	by := h.other(d)
	h.backs(d)
	h.lose(d)
	h.removes(by)
	h.spreads()
	if h.during(); !h.moved {
		h.spreads()
		h.saved = []string{d}
		h.rescues()
	}
}

// retires takes a device through retiring, with its heir nearby or by turns. If that is refused, it stays in a drawer.
func (h *household) retires() {
	d := h.one()
	heir := h.other(d)
	if h.IntN(2) == 0 {
		h.leaves(d)
	}
	if h.meanwhile(); !h.has(d) || !h.has(heir) {
		return
	}
	if both := d + "," + heir; h.IntN(2) == 0 {
		for _, line := range []string{"lan " + both + " 1", "start " + both, "unlock " + both, "wait 10s", "retire " + d + " guarded", "wait 20s", "wipe " + d, "stop " + both, "lan " + both + " 0"} {
			h.try(line)
		}
	} else {
		for _, line := range []string{"visit " + d, "visit " + heir, "retire " + d + " guarded", "visit " + d, "visit " + heir, "visit " + d} {
			h.try(line)
		}
		h.apart(d, "wipe", d)
	}
	h.apart(d, "stay", d)
	h.here = without(h.here, d)
}

// isRobbed has a thief write and sync before and after his removal, beside an honest device's left edit.
func (h *household) isRobbed() {
	if h.robbed { // The model knows of one theft.
		return
	}
	h.robbed = true
	owner := h.one()
	thief := h.other(owner)
	h.here = without(h.here, thief)
	h.leaves(owner)
	h.try("steal", thief)
	scribble := func() {
		h.apart(thief, "edits", thief, pick(h.author, 1, 1, 12))
		h.visit(thief)
	}
	scribble()
	h.meanwhile()
	by := h.one()
	h.runs(by, "banish", by)
	scribble()
	h.try("destroy", thief)
	h.saved = without(h.saved, thief)
	h.backs(by)
}

// replacesPaperKey moves every device that may to a new vault.
func (h *household) replacesPaperKey() {
	h.during()
	for len(h.gone) > 0 && h.IntN(4) > 0 {
		h.removes(h.remover())
	}
	for _, i := range h.Perm(len(h.here)) {
		h.syncs(h.here[i], "move")
	}
	h.moved = true
}

func (h *household) someMailboxes() string {
	kept := pick(h.author, h.boxes...)
	return pick(h.author, "x1,x2,x3", "x3", "x2,x3,"+kept, kept)
}

// changesServers has one device make a change of servers, of which the others may not hear before an edit is left.
func (h *household) changesServers(d string, words ...any) {
	away, old := h.IntN(4) == 0, strings.Join(h.boxes, ",")
	if away { // The earlier servers are out of this device's reach.
		h.try("cut", d, old)
	}
	if h.runs(d, words...); h.IntN(2) == 0 {
		h.spreads()
	}
	if h.meanwhile(); h.IntN(3) > 0 {
		h.leaves(d)
	}
	if away {
		h.try("mend", d, old)
	}
}

func (h *household) relists() {
	d, list := h.one(), h.someMailboxes()
	if h.relays > 0 {
		list += ",r1"
	}
	h.changesServers(d, "relist", d, list, "anyway")
}

// A publisher's editions have one of these sets of anchors, if any, and often one of these sets of mailboxes.
var (
	anchors     = []string{"x13,x14,x15", "x16,x17,x18"}
	generations = []string{"x1,x2,x3,x4,x5,x6", "x7,x8,x9,x10,x11,x12"}
)

func (h *household) takesEdition() {
	for range pick(h.author, 1, 2, 2) {
		switch mailboxes := pick(h.author, generations[0], generations[1], h.someMailboxes()); h.IntN(8) {
		case 0, 1, 2:
			h.try("edition", mailboxes, anchors[1])
		case 3:
			h.try("churn")
		default:
			h.try("edition", mailboxes)
		}
		d := h.one()
		h.changesServers(d, "follow", d)
	}
}

// offers has a device offer other servers of its own, or end its offer for a list.
func (h *household) offers() {
	d := h.one()
	if h.has(h.offerer) && h.IntN(4) > 0 {
		d = h.offerer
	}
	if h.IntN(2) == 0 {
		h.changesServers(d, "offer", d, pick(h.author, "x2", "x3", "x1,x3"))
		return
	}
	h.apart(d, "relist", d, "x3,x4,x5", "anyway")
	h.changesServers(d, "offer", d, "none")
}

// buildsBacklog has two devices share so much, while the rest are off, that one leaves it to the other to supply.
func (h *household) buildsBacklog() {
	if len(h.inUse()) < 2 {
		h.pairs(h.one())
	}
	d := h.one()
	o := h.other(d)
	h.apart(d, "edits", d, pick(h.author, 8, 20), "6k")
	if spare := without(without(h.inUse(), d), o); len(spare) > 0 && len(h.here) > 3 {
		h.try("destroy", spare[0])
		h.here = without(h.here, spare[0])
		h.apart(d, "remove", d, spare[0])
	} else if h.IntN(2) == 0 {
		h.apart(d, "renew", d)
	}
	for _, visitor := range []string{d, o, d} {
		h.visit(visitor)
	}
	h.leaves(o)
	if h.meanwhile(); h.IntN(2) == 0 {
		h.lose(o)
		h.lose(pick(h.author, o, d))
	}
}

func (h *household) idles() {
	h.leaves(h.one())
	h.meanwhile()
	h.try("wait", pick(h.author, "2d", "4d", "4d", "8d"))
}

// doesChores runs the commands that change records and names in other ways than a plain save.
func (h *household) doesChores() {
	d, path, value, file := h.one(), h.fresh("p"), h.fresh("v"), h.fresh("f")
	h.apart(d, "repeat 1 set", d, path, value, "; attach", d, path, file, "1k")
	h.visit(d)
	h.meanwhile()
	for range 1 + h.IntN(3) {
		switch by := h.one(); h.IntN(7) {
		case 0:
			h.runs(by, "repeat 1 open", by, path, "; save", by, "password", h.fresh("v"))
		case 1:
			h.runs(by, "rename", by, path, h.fresh("p"))
		case 2:
			h.runs(by, "detach", by, path, file)
		case 3:
			h.runs(by, "repeat 1 set", by, path, h.fresh("v"), "; choose", by, value)
		case 4:
			h.runs(by, "name", by, h.one(), h.fresh("name"))
		case 5:
			h.runs(by, pick(h.author, "confirm", "ack"), by)
		default: // A sync that is killed.
			for _, line := range []string{"start " + by, "inquire " + by, "wait " + pick(h.author, "50ms", "200ms", "1s"), "stop " + by} {
				h.try(line)
			}
		}
	}
}

// strainsServers has a mailbox be full, slow, near its cap or, seldom, dishonest. A device may be slow too.
func (h *household) strainsServers() {
	box, d := pick(h.author, h.boxes...), h.one()
	strains := [][2]string{
		{"fill " + box, "up " + box}, {"fill mailboxes", "up mailboxes"}, {"fsync " + box + " 4s", "fsync " + box + " 0s"},
		{"near-cap " + box, "new-month " + box}, {"lag " + d + " 500ms", "lag " + d + " 0s"}, {"udp " + d + " blocked", "udp " + d},
		{"hide " + box + " " + d + " " + h.one(), "truth " + box},
	}
	strain := pick(h.author, strains...)
	h.try(strain[0])
	h.leaves(h.one())
	h.during()
	h.try(strain[1])
}

// losesServers has some mailboxes be down, for a while or to the end.
func (h *household) losesServers() {
	h.try("down", pick(h.author, h.boxes[0], pick(h.author, h.boxes...), strings.Join(h.boxes[:(len(h.boxes)+1)/2], ","), strings.Join(h.boxes, ",")))
	h.leaves(h.one())
	if h.IntN(3) == 0 {
		h.try("up servers")
	}
	if h.during(); h.IntN(4) > 0 {
		h.try("up servers")
	}
}

// losesMailboxes has all mailboxes be out of reach after an edit is left, while the devices can still meet.
func (h *household) losesMailboxes() {
	h.failsAfterLeaving(func() { h.try("down mailboxes") })
}

// failsAfterLeaving has servers fail as soon as the next edit is left, until the pending event is over.
func (h *household) failsAfterLeaving(fail func()) {
	h.afterLeaving = func() {
		fail()
		h.try("lan all 1")
		h.besidePeer = h.IntN(4) > 0
	}
	if h.during(); h.afterLeaving != nil {
		h.leaves(h.one())
	}
	h.visit(h.one())
	h.besidePeer = false
	h.try("lan all 0")
	h.try("up servers")
}

// losesMailboxData empties all mailboxes but one after an edit is left. That one may be away for a while.
func (h *household) losesMailboxData() {
	h.failsAfterLeaving(func() {
		kept := pick(h.author, h.boxes[:min(len(h.boxes), 3)]...)
		if wiped := without(h.boxes, kept); len(wiped) > 0 {
			h.try("rollback", strings.Join(wiped[:pick(h.author, 1, len(wiped))], ","))
		}
		h.try(pick(h.author, "down", "up"), kept)
	})
}

// staysLocked has each sync run locked, as one does with no daemon. Other commands unlock.
func (h *household) staysLocked() {
	h.locked = true
	h.try("lock all")
	h.leaves(h.one())
	h.during()
}

// lacksRoom has the disks be too full for an attachment that is left, for a while.
func (h *household) lacksRoom() {
	h.try("room all 0")
	h.attaching = true
	h.leaves(h.one())
	h.during()
	h.visit(h.one())
	h.attaching = false
	h.try("room all ample")
}

// hasSlowLink has one device's syncs end before a backlog has come.
func (h *household) hasSlowLink() {
	reader := h.one()
	d := h.other(reader)
	h.apart(d, "edits", d, 12, "6k")
	h.visit(d)
	h.try("link", reader, "100ms 64")
	h.during()
	for range 1 + h.IntN(3) {
		h.try("visit", reader, "5s")
	}
	h.try("link", reader)
}
