package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/lab/record"
)

const (
	// promise is how long two devices with a delivering path may take.
	promise = 30 * time.Second
	// notice is how long the lab may take to record a finding or a rejection.
	notice = 5 * time.Second
	// lag bounds the gap between an act, such as reading a status, and the time recorded for it.
	lag = time.Second
	// fresh is the documented age up to which a peer's word counts. A record may only lower it.
	fresh = 5 * time.Minute
	// quiet is the end of the settling time, in which no revision may be made.
	quiet = 5 * time.Second
	// explainedPerKey bounds the report; all violations are counted.
	explainedPerKey = 50
)

// Check judges the files of one run. It fails only if they do not describe a run.
func Check(files []*record.File) (*Report, error) {
	w, err := newWorld(files)
	if err != nil {
		return nil, err
	}
	work := make(chan *vault)
	tallies := make([]*tally, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	for i := range tallies {
		tallies[i] = newTally(w)
		wg.Go(func() {
			for v := range work {
				v.tally = tallies[i]
				v.judge()
			}
		})
	}
	for id, nodes := range w.vaults {
		work <- newVault(w, id, nodes)
	}
	close(work)
	wg.Wait()

	sum := newTally(w)
	for _, t := range tallies {
		sum.add(t)
	}
	w.checkProcesses(sum)
	w.checkForgersNamed(sum)
	return w.report(sum), nil
}

func (v *vault) judge() {
	v.replay()
	v.checkMonotonic()
	v.checkSaved()
	v.checkSyncedClaims()
	v.checkStored()
	v.checkForgeriesLogged()
	if !v.brief() { // these need every exchange and connection
		v.checkForks()
		v.checkStaleWarned()
	}
	v.checkFindings()
	v.checkCurrentClaims()
	v.checkPaths()
	v.checkPairings()
	v.checkSettled()
	v.checkContents()
	v.measureEdits()
	v.measureWakes()
	v.measureNetworkBack()
	v.measureRemovals()
	v.findStranded()
	v.measureReconnections()
}

// brief reports whether the record holds only what the vault's devices saved, stored and showed.
func (v *vault) brief() bool { return v.nodes[0].brief }

// world is what all vaults have in common. It is read-only once built.
type world struct {
	record.Run
	end time.Duration
	// jumps holds each advance of every clock.
	jumps   []timed[time.Duration]
	files   []*record.File
	devices map[record.Node]*node
	servers map[record.Node]*node
	vaults  map[int][]*node
	// served is when any choice of servers delivers: all relays, or all mailboxes, were up and honest.
	served spans
	// possible is when some server was up and honest, whether or not any device used it.
	possible spans
	// running is when any server of a role could be reached.
	running map[string]spans
	// briefVaults counts the vaults that are not recorded in full.
	briefVaults int
	// general holds the events of no node, and outside the faults of each machine.
	general []record.Event
	outside map[int][]machineFault
	// earliestEnd gives, for the time by which such a fault was over, when it may have ended.
	earliestEnd map[time.Duration]time.Duration
}

// machineFault may have held at any time in its span, and certainly held in sure.
type machineFault struct {
	kind string
	side int
	span
	sure span
}

// node is a device or a server, as the lab treated it.
type node struct {
	id      record.Node
	machine int
	vault   int           // devices only
	late    bool          // devices only
	brief   bool          // devices only
	direct  []record.Node // the devices that it was allowed to reach directly
	role    string        // servers only
	events  []record.Event

	faults    []fault
	destroyed time.Duration
	stopped   spans // dead or frozen, or possibly so
	cutOff    spans // no network by a fault, or possibly so
	struck    spans // certainly dead, frozen or cut off, partitions aside
	silent    spans // no byte reached its sockets
	blind     spans // events may have been lost

	lies      []lie
	honest    spans                   // up, reachable and not lying
	forgeries map[record.Print]string // the behaviour that made each
}

type fault struct {
	kind string
	by   time.Duration
	span
}

type lie struct {
	behaviour string
	span
}

func byTime(a, b record.Event) int { return cmp.Compare(a.At, b.At) }

// each calls f for every event with a body of type T.
func each[T record.Body](events []record.Event, f func(at time.Duration, body T)) {
	for _, e := range events {
		if body, ok := e.Body.(T); ok {
			f(e.At, body)
		}
	}
}

func newWorld(files []*record.File) (*world, error) {
	w := &world{files: files, devices: map[record.Node]*node{}, servers: map[record.Node]*node{},
		vaults: map[int][]*node{}, outside: map[int][]machineFault{}, earliestEnd: map[time.Duration]time.Duration{}}
	if err := w.declare(); err != nil {
		return nil, err
	}
	for _, f := range files {
		if err := w.distribute(f); err != nil {
			return nil, err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(w.devices)) {
		d := w.devices[id]
		if w.vaults[d.vault] = append(w.vaults[d.vault], d); d.brief && len(w.vaults[d.vault]) == 1 {
			w.briefVaults++
		}
	}
	w.running = map[string]spans{}
	for _, id := range slices.Sorted(maps.Keys(w.servers)) {
		s := w.servers[id]
		w.followServer(s)
		w.possible = union(w.possible, s.honest)
		w.running[s.role] = union(w.running[s.role], union(s.stopped, s.cutOff).not())
	}
	w.served = union(w.allHonest(record.Relay), w.allHonest(record.Mailbox))
	return w, nil
}

func (w *world) declare() error {
	described := false
	for _, f := range w.files {
		for _, e := range f.Events {
			switch b := e.Body.(type) {
			case *record.Run:
				w.Run, described = *b, true
			case *record.Device:
				w.devices[e.Node] = &node{id: e.Node, machine: b.Machine, vault: b.Vault, late: b.Late, brief: b.Brief, direct: b.Direct}
			case *record.Server:
				w.servers[e.Node] = &node{id: e.Node, machine: b.Machine, role: b.Role}
			case *record.Fault:
				if b.Kind == record.AdvanceClock {
					w.jumps = append(w.jumps, timed[time.Duration]{e.At, b.By})
				}
			case *record.MachineFault:
				w.declareOutside(e.At, b)
			}
		}
	}
	switch {
	case !described || w.Duration <= 0 || w.Settle < 0:
		return errors.New("no file describes the run")
	case len(w.devices) == 0:
		return errors.New("the record declares no device")
	}
	w.end = w.Duration + w.Settle
	slices.SortFunc(w.jumps, func(a, b timed[time.Duration]) int { return cmp.Compare(a.at, b.at) })
	w.Fresh = min(cmp.Or(w.Fresh, fresh), fresh)
	w.LogLimit = cmp.Or(w.LogLimit, 1<<20)
	return nil
}

func (w *world) declareOutside(at time.Duration, b *record.MachineFault) {
	f := machineFault{b.Kind, b.Side, span{at, b.Until}, span{at + b.Onset, b.Until - b.Recovery}}
	w.outside[b.Machine] = append(w.outside[b.Machine], f)
	if b.Recovery > 0 {
		w.earliestEnd[f.to] = min(f.sure.to, w.mayHaveEnded(f.to))
	}
}

// mayHaveEnded is the earliest time at which a fault that was certainly over by t may have ended.
func (w *world) mayHaveEnded(t time.Duration) time.Duration {
	if earliest, ok := w.earliestEnd[t]; ok {
		return earliest
	}
	return t
}

// distribute hands a file's events to their nodes.
func (w *world) distribute(f *record.File) error {
	last, watched := always, map[*node]bool{}
	for _, e := range f.Events {
		n := cmp.Or(w.devices[e.Node], w.servers[e.Node])
		switch {
		case e.Node == record.Nobody:
			w.general = append(w.general, e)
		case n == nil:
			return fmt.Errorf("the record has events of %v, but never declares it", e.Node)
		default:
			n.events = append(n.events, e)
		}
		switch e.Body.(type) {
		case *record.Opened, *record.Joining:
			watched[n] = true
		case *record.Run, *record.Device, *record.Server, *record.MachineFault, *record.Lie:
			continue // may be written ahead of time
		}
		last = max(last, e.At)
	}
	for n := range watched {
		if f.Cut && n != nil {
			n.blind = append(n.blind, span{last, never}) // ends at its next Opened
		}
	}
	return nil
}

// followFaults works out when the lab, or its machine, kept a node from working.
func (w *world) followFaults(n *node) {
	slices.SortStableFunc(n.events, byTime)
	for _, e := range n.events {
		switch b := e.Body.(type) {
		case *record.Fault:
			n.faults = append(n.faults, fault{b.Kind, b.By, span{e.At, never}})
		case *record.Healed:
			if i := slices.IndexFunc(n.faults, func(f fault) bool { return f.kind == b.Kind && f.to == never }); i >= 0 {
				n.faults[i].to = e.At
			}
		case *record.Silence:
			n.silent = append(n.silent, span{e.At - b.For, e.At})
		}
	}
	for i, f := range n.faults {
		if f.to == never {
			n.faults[i].to = max(w.Duration, f.from)
		}
	}
	n.destroyed = never
	for _, f := range n.faults {
		n.suffer(machineFault{kind: f.kind, span: f.span, sure: f.span})
	}
	for _, f := range w.outside[n.machine] {
		n.suffer(f)
	}
	n.stopped, n.cutOff, n.struck, n.silent = union(n.stopped), union(n.cutOff), union(n.struck), union(n.silent)
}

func (n *node) suffer(f machineFault) {
	switch f.kind {
	case record.Destroy:
		n.destroyed, f.to, f.sure.to = min(n.destroyed, f.from), never, never
	case record.Kill, record.Wipe, record.Restore:
		if opened := n.nextOpened(f.from); opened != never && opened > f.to {
			f.to, f.sure.to = opened, opened
		}
	case record.Pause, record.Offline:
	default:
		return
	}
	if f.kind == record.Offline {
		n.cutOff = append(n.cutOff, f.span)
	} else {
		n.stopped = append(n.stopped, f.span)
	}
	if f.side == 0 {
		n.struck = append(n.struck, f.sure)
	}
}

// parted is when a partition certainly lay between two machines.
func (w *world) parted(a, b int) (apart spans) {
	for _, pair := range [][2]int{{a, b}, {b, a}} {
		for _, f := range w.outside[pair[0]] {
			if f.side != 0 && !slices.Contains(w.outside[pair[1]], f) {
				apart = append(apart, f.sure)
			}
		}
	}
	return union(apart)
}

// nextOpened is when the device first opened a store, or began a new one, after t.
func (n *node) nextOpened(t time.Duration) time.Duration {
	for _, e := range n.events {
		switch e.Body.(type) {
		case *record.Opened, *record.Joining:
			if e.At > t {
				return e.At
			}
		}
	}
	return never
}

// suffered reports whether one of these faults struck the node by t.
func (n *node) suffered(t time.Duration, kinds ...string) bool {
	return n.sufferedBetween(always, t, kinds...)
}

func (n *node) sufferedBetween(from, to time.Duration, kinds ...string) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool { return from <= f.from && f.from <= to && slices.Contains(kinds, f.kind) })
}

func (n *node) lied(t time.Duration) bool { return len(n.lies) > 0 && n.lies[0].from <= t }

func (w *world) followServer(s *node) {
	w.followFaults(s)
	var lying spans
	each(s.events, func(at time.Duration, l *record.Lie) {
		window := span{at, min(l.Until, w.Duration)}
		s.lies = append(s.lies, lie{l.Behaviour, window})
		lying = append(lying, window)
	})
	s.honest = union(s.stopped, s.cutOff, lying).not()
	s.forgeries = map[record.Print]string{}
	each(s.events, func(_ time.Duration, d *record.Deed) {
		for _, p := range d.Prints {
			s.forgeries[p] = d.Behaviour
		}
	})
}

func (w *world) allHonest(role string) spans {
	var failing []spans
	for _, s := range w.servers {
		if s.role == role {
			failing = append(failing, s.honest.not())
		}
	}
	if len(failing) == 0 {
		return nil
	}
	return union(failing...).not()
}

// crashed reports whether a fault from outside ended a machine's processes between from and to.
func (w *world) crashed(machine int, from, to time.Duration) bool {
	return slices.ContainsFunc(w.outside[machine], func(f machineFault) bool {
		return f.from <= to && (f.kind == record.Destroy || f.kind == record.Kill && f.to >= from)
	})
}

// checkProcesses judges no_crash, but for missing stores.
func (w *world) checkProcesses(t *tally) {
	for _, f := range w.files {
		t.judged[NoCrash]++
		last := always
		for _, e := range f.Events {
			n := cmp.Or(w.devices[e.Node], w.servers[e.Node], &node{machine: f.Machine})
			blame := func(what string, args ...any) {
				who := fmt.Sprint("a process on machine ", n.machine)
				if n.id != record.Nobody {
					who = n.id.String()
				}
				t.violate(NoCrash, n, e.At, "%s %s", who, fmt.Sprintf(what, args...))
			}
			switch b := e.Body.(type) {
			case *record.Exit:
				if !w.crashed(n.machine, e.At-lag, e.At+lag) {
					blame("failed unscripted: %s", b.Reason)
				}
			case *record.Usage:
				if b.FileLimit > 0 && b.Files >= b.FileLimit {
					blame("used all %d of its descriptors", b.FileLimit)
				}
			case *record.Commit, *record.Opened:
				last = max(last, e.At)
			}
		}
		if !f.Cut {
			continue
		}
		t.gaps = append(t.gaps, fmt.Sprintf("a file of machine %d is cut short after %d events", f.Machine, len(f.Events)))
		explained := w.crashed(f.Machine, last-lag, never)
		for machine := range w.outside { // a file that is cut before its first event names no machine
			explained = explained || f.Machine < 0 && w.crashed(machine, always, never)
		}
		if !explained {
			t.violate(NoCrash, nil, max(last, 0), "a process on machine %d ended without closing its record, and no fault explains it", f.Machine)
		}
	}
}
