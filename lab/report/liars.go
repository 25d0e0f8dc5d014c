package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/record"
)

const (
	// prompt is less than any delay of a slow liar.
	prompt = time.Second
	// aftermath is how long after a lie a device may still react to it.
	aftermath = 5 * time.Second
)

// Liar is the checker's account of one lie, with what else the record shows. None of it is judged.
type Liar struct {
	checker.Liar
	// UsedBy counts the devices that were connected to the server during the lie.
	UsedBy int `json:"used_by"`
	// RejectedFor is the reason that devices logged most often against it.
	RejectedFor string `json:"rejected_for,omitempty"`
	// Noticed is what devices did short of accusing it: they "dropped" their
	// connection to it, warned that a peer was "stale" while they used it, or found
	// a "lost-disk" that was the lab's doing and not the lie's.
	Noticed []checker.Catch `json:"noticed"`
	// Deliveries counts pairs of a single edit and a peer, where both devices were connected
	// to it when the edit was due. Prompt counts those that took at most a second, by any path.
	Deliveries int `json:"deliveries"`
	Prompt     int `json:"deliveries_within_1s"`
}

// Explain adds to each lie what the record shows of the devices that used its server.
func Explain(lies []checker.Liar, files []*record.File) []Liar {
	liars := make([]Liar, len(lies))
	if len(lies) == 0 {
		return liars
	}
	f := readFleet(files)
	for i, lie := range lies {
		liars[i] = f.explain(lie)
	}
	return liars
}

// fleet is the record, arranged to tell who used a server and how they fared.
type fleet struct {
	devices map[record.Node]*device
	vaults  map[int][]*device
	users   map[record.Node][]*device // by server
	removed map[record.Hash]bool
	faults  map[record.Node][]record.Event // each server's Faults and Healeds
}

type device struct {
	node   record.Node
	key    record.Hash
	vault  int
	events []record.Event                // by time
	stored map[record.Hash]time.Duration // when it first had each revision
	links  []links                       // by time
}

// links lists whom a device could hear, from a moment until the next change.
type links struct {
	from time.Duration
	up   []record.Node
}

func readFleet(files []*record.File) *fleet {
	f := &fleet{
		devices: map[record.Node]*device{}, vaults: map[int][]*device{}, users: map[record.Node][]*device{},
		removed: map[record.Hash]bool{}, faults: map[record.Node][]record.Event{},
	}
	brief := briefDevices(files)
	for _, file := range files {
		for _, e := range file.Events {
			switch e.Body.(type) {
			case *record.Fault, *record.Healed:
				if e.Node.IsServer() {
					f.faults[e.Node] = append(f.faults[e.Node], e)
				}
			}
			if e.Node.IsDevice() && !brief[e.Node] {
				f.note(e)
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(f.devices)) {
		d := f.devices[node]
		f.vaults[d.vault] = append(f.vaults[d.vault], d)
		d.followLinks()
		for _, e := range d.events {
			switch body := e.Body.(type) {
			case *record.Links:
				f.addUser(d, body.Up...)
			case *record.Complaint:
				f.addUser(d, body.Server)
			}
		}
	}
	return f
}

// briefDevices are those whose record does not say what they were connected to.
func briefDevices(files []*record.File) map[record.Node]bool {
	brief := map[record.Node]bool{}
	for _, file := range files {
		for _, e := range file.Events {
			if d, ok := e.Body.(*record.Device); ok && d.Brief {
				brief[e.Node] = true
			}
		}
	}
	return brief
}

func (f *fleet) addUser(d *device, nodes ...record.Node) {
	for _, n := range nodes {
		if users := f.users[n]; n.IsServer() && (len(users) == 0 || users[len(users)-1] != d) {
			f.users[n] = append(users, d)
		}
	}
}

func (f *fleet) note(e record.Event) {
	d := f.devices[e.Node]
	if d == nil {
		d = &device{node: e.Node, stored: map[record.Hash]time.Duration{}}
		f.devices[e.Node] = d
	}
	switch body := e.Body.(type) {
	case *record.Device:
		d.vault = body.Vault
	case *record.Opened:
		d.key = body.Key
	case *record.Joined:
		d.key = body.Key
	case *record.Removal:
		f.removed[body.Target] = true
	case *record.Commit:
		for _, r := range body.Revisions {
			if at, ok := d.stored[r.Hash]; !ok || e.At < at {
				d.stored[r.Hash] = e.At
			}
		}
	case *record.Finding:
		if body.Kind == "stale" {
			d.events = append(d.events, e)
		}
	case *record.Links, *record.Presence, *record.Fault, *record.Healed, *record.Edit, *record.Complaint:
		d.events = append(d.events, e)
	}
}

// followLinks allows for the record giving no new Links when a device sleeps or is frozen.
func (d *device) followLinks() {
	slices.SortStableFunc(d.events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	var up []record.Node
	asleep, faults := false, 0
	for _, e := range d.events {
		switch body := e.Body.(type) {
		case *record.Links:
			up = body.Up
		case *record.Presence:
			asleep = !body.Online
		case *record.Fault:
			if body.Kind != record.SkewClock {
				faults++
			}
		case *record.Healed:
			faults--
		default:
			continue
		}
		now := links{from: e.At}
		if !asleep && faults <= 0 {
			now.up = up
		}
		d.links = append(d.links, now)
	}
}

// used reports whether the device was connected to a server at any moment from from to until.
func (d *device) used(server record.Node, from, until time.Duration) bool {
	i, _ := slices.BinarySearchFunc(d.links, from+1, func(l links, t time.Duration) int { return cmp.Compare(l.from, t) })
	for i = max(i-1, 0); i < len(d.links) && d.links[i].from <= until; i++ {
		if slices.Contains(d.links[i].up, server) {
			return true
		}
	}
	return false
}

// struck reports whether one of these faults of the lab's held a server at any moment from from to until.
func (f *fleet) struck(server record.Node, from, until time.Duration, kinds ...string) bool {
	open := 0
	for _, e := range f.faults[server] {
		if fault, ok := e.Body.(*record.Fault); ok && e.At <= until && slices.Contains(kinds, fault.Kind) {
			open++
		} else if healed, ok := e.Body.(*record.Healed); ok && e.At < from && slices.Contains(kinds, healed.Kind) {
			open--
		}
	}
	return open > 0
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (f *fleet) explain(lie checker.Liar) Liar {
	l := Liar{Liar: lie, Noticed: []checker.Catch{}}
	server, from, until := record.ServerNode(lie.Server), seconds(lie.FromS), seconds(lie.UntilS)
	reasons := map[string]int{}
	for _, d := range f.users[server] {
		used := d.used(server, from, until)
		first := map[string]time.Duration{}
		for _, e := range slices.Backward(d.events) {
			if e.At < from || e.At > until+aftermath {
				continue
			}
			switch body := e.Body.(type) {
			case *record.Complaint:
				if body.Server != server {
					continue
				}
				// A connection can be over before the lab has sampled it.
				if used = true; !body.Dropped {
					reasons[body.Reason]++
				} else if !f.struck(server, e.At-aftermath, e.At, record.Pause, record.Offline) {
					first["dropped"] = e.At
				}
			case *record.Finding:
				if d.used(server, e.At, e.At) {
					first[body.Kind] = e.At
				}
			case *record.Edit:
				if used && body.Due >= from && body.Due+prompt <= until {
					f.countDeliveries(&l, server, d, body)
				}
			}
		}
		if used {
			l.UsedBy++
		}
		for how, at := range first {
			l.notice(checker.Catch{How: how, AtS: at.Seconds(), Device: d.node.Index(), Devices: 1})
		}
	}
	f.sift(&l, commonest(reasons))
	slices.SortFunc(l.Noticed, earliest)
	return l
}

// sift leaves in Caught only what the lie brought about. Reason is why devices rejected the server, if they did.
func (f *fleet) sift(l *Liar, reason string) {
	named := l.Caught
	l.Caught = []checker.Catch{}
	for _, c := range named {
		switch {
		case c.How == "server-reset" && f.struck(record.ServerNode(l.Server), 0, seconds(c.AtS), record.Wipe, record.Restore):
			c.How = "lost-disk"
			l.notice(c)
		case c.How != "rejected":
			l.Caught = append(l.Caught, c)
		case reason != "":
			l.Caught, l.RejectedFor = append(l.Caught, c), reason
		}
	}
}

// commonest passes over letters from a removed or unknown device, which honest servers deliver too.
func commonest(reasons map[string]int) (top string) {
	for _, reason := range slices.Sorted(maps.Keys(reasons)) {
		if reasons[reason] > reasons[top] && !strings.Contains(reason, "not paired") {
			top = reason
		}
	}
	return top
}

// countDeliveries leaves out removed devices, whose edits are not meant to travel.
func (f *fleet) countDeliveries(l *Liar, server record.Node, author *device, e *record.Edit) {
	present := func(d *device) bool { return !f.removed[d.key] && d.used(server, e.Due, e.Due) }
	if e.Class != record.Single || e.Revision == (record.Hash{}) || !present(author) {
		return
	}
	for _, peer := range f.vaults[author.vault] {
		if peer == author || !present(peer) {
			continue
		}
		l.Deliveries++
		if at, ok := peer.stored[e.Revision]; ok && at-e.Due <= prompt {
			l.Prompt++
		}
	}
}

func earliest(a, b checker.Catch) int {
	return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Device, b.Device), cmp.Compare(a.How, b.How))
}

func (l *Liar) notice(c checker.Catch) {
	i := slices.IndexFunc(l.Noticed, func(o checker.Catch) bool { return o.How == c.How })
	if i < 0 {
		l.Noticed = append(l.Noticed, c)
		return
	}
	devices := l.Noticed[i].Devices + 1
	l.Noticed[i] = slices.MinFunc([]checker.Catch{l.Noticed[i], c}, earliest)
	l.Noticed[i].Devices = devices
}

// Story lists, in order of time, each way in which devices reacted to the lie.
func (l Liar) Story() []checker.Catch {
	return slices.SortedFunc(slices.Values(slices.Concat(l.Caught, l.Noticed)), earliest)
}

// Says puts one of those ways into words.
func (Liar) Says(how string) string {
	return cmp.Or(map[string]string{
		"server-fault": "Proved (server-fault)",
		"server-reset": "Reported for losing data (server-reset)",
		"lost-disk":    "The disk that the lab took from it was missed (server-reset)",
		"rejected":     "Rejected and logged",
		"dropped":      "Connection dropped",
		"stale":        "A stale warning, which blames no server, raised",
	}[how], how)
}

// WhyNotNamed is empty if a finding or a rejection named the liar.
func (l Liar) WhyNotNamed() string {
	switch {
	case len(l.Caught) > 0:
		return ""
	case l.Deeds == 0 && l.UsedBy == 0:
		return "It lied to nobody: no device used it."
	case l.Deeds == 0:
		return "It lied to nobody: nothing passed that it would have changed."
	case l.Behaviour == "slow" || l.Behaviour == "reorder":
		return "Not accused: a delay looks like a slow network."
	case l.Role == record.Relay && (l.Behaviour == "withhold" || l.Behaviour == "split_view"):
		return "Not accused: a relay signs nothing, so what it drops looks lost on the way."
	case l.Role == record.Relay && (l.Behaviour == "replay" || l.Behaviour == "stale"):
		return "Not accused: an old message is genuine, and is ignored like any repeat."
	case l.Behaviour == "split_view" || l.Behaviour == "stale":
		return "Not accused: no device showed two of its receipts to contradict each other."
	}
	return "Not accused."
}

func (l Liar) outcome() string {
	has := func(how string) bool {
		return slices.ContainsFunc(l.Story(), func(c checker.Catch) bool { return c.How == how })
	}
	switch {
	case has("server-fault"):
		return outcomes[0]
	case len(l.Caught) > 0:
		return outcomes[1]
	case has("dropped"):
		return outcomes[2]
	case l.Deeds > 0:
		return outcomes[3]
	}
	return outcomes[4]
}

var outcomes = [...]string{"proved", "named without proof", "dropped", "not accused", "told to nobody"}

// LiesInBrief counts the lies by what became of them.
func (r *Report) LiesInBrief() string {
	counts := map[string]int{}
	for _, l := range r.Liars {
		counts[l.outcome()]++
	}
	var parts []string
	for _, outcome := range outcomes {
		if n := counts[outcome]; n > 0 {
			parts = append(parts, fmt.Sprint(n, " ", outcome))
		}
	}
	return strings.Join(parts, ", ")
}
