package pool

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/liar"
)

var everyFault = map[wire.Role][]fault{
	wire.Relay:   {hangs, fault(liar.Withhold), fault(liar.Tamper)},
	wire.Mailbox: {refuses, fault(liar.Stale), hangs, fault(liar.SplitView), fault(liar.Withhold), fault(liar.Tamper)},
}

// needsProof reports whether a mailbox with a fault can pass probes. It need then leave only once a device holds a proof.
func (f fault) needsProof() bool { return f == fault(liar.Stale) || f == fault(liar.SplitView) }

// trouble is a server that the keeper has yet to take out of service, or with no fault to put into it.
type trouble struct {
	fault fault
	// what names the figure, and since is in the keeper's time.
	what  string
	since time.Duration
	// shown says that a probe or a proof shows the fault, and convicted that the keeper is done with the server.
	shown, convicted, late bool
}

// patience is ten rounds: ten minutes at the default pace. At a quick one a round still waits 10 s for a server that hangs.
func (r *run) patience() time.Duration { return 10 * max(r.ProbeEvery, 10*time.Second) }

type event struct {
	at time.Duration
	do func() error
}

// plan draws the days' events. Each chooses its server when it comes.
func (v *volunteers) plan() (events []event) {
	troubled := map[wire.Role]int{}
	for day := range v.Days {
		morning := time.Duration(day) * v.Day
		daily := func(share float64, role wire.Role, do func() error) {
			for range int(math.Ceil(share * float64(v.count(role)))) {
				events = append(events, event{morning + time.Duration(v.random.Int64N(int64(v.Day))), do})
			}
		}
		for _, role := range roles {
			daily(v.Replaced, role, func() error { return v.replace(role) })
			daily(v.Faulty, role, func() error {
				troubled[role]++
				return v.spoil(role, v.faults[role][(troubled[role]-1)%len(v.faults[role])])
			})
		}
		if day+1 == v.KeeperDay {
			events = append(events, event{morning, func() error { v.killKeeper(); return nil }}, event{morning + v.Day, v.startKeeper})
		}
		events = append(events, event{morning + v.Day, func() error {
			v.advance(1)
			list := v.editions.latest()
			v.say("day %d ends with %d relays and %d mailboxes in service, and %d retiring", day+1, len(list.InService().Relays), len(list.InService().Mailboxes), len(list.Retiring))
			return nil
		}})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return events
}

// live goes through the days, and on until the keeper has dealt with every server.
func (v *volunteers) live(ctx context.Context) error {
	events, began := v.plan(), time.Now()
	pending := func(s *volunteer) bool {
		return s.trouble != nil && s.trouble.shown && !s.trouble.convicted && !s.trouble.late
	}
	for last := began; (len(events) > 0 || slices.ContainsFunc(v.servers, pending)) && sleep(ctx, 50*time.Millisecond); {
		if v.keeper != nil {
			v.keeperUp += time.Since(last)
		}
		if last = time.Now(); len(events) > 0 && events[0].at <= time.Since(began) {
			if err := events[0].do(); err != nil {
				return err
			}
			events = events[1:]
		}
		for _, s := range v.servers {
			if err := v.follow(s); err != nil {
				return err
			}
		}
	}
	for _, s := range v.servers {
		if t := s.trouble; t != nil && !t.shown {
			v.say("%s is still in service with %s, which no probe or proof has shown", s, t.fault)
		}
	}
	return nil
}

// pick returns a server that is well, or nil.
func (v *volunteers) pick(role wire.Role) *volunteer {
	well := slices.DeleteFunc(slices.Clone(v.servers), func(s *volunteer) bool { return s.Role != role || s.process == nil || s.trouble != nil })
	if len(well) == 0 {
		return nil
	}
	return well[v.random.IntN(len(well))]
}

func (v *volunteers) replace(role wire.Role) error {
	if err := v.spoil(role, dead); err != nil {
		return err
	}
	s, err := v.recruit(role)
	s.trouble = &trouble{what: "a new server is listed", since: v.keeperUp, shown: true}
	return err
}

func (v *volunteers) spoil(role wire.Role, f fault) error {
	s := v.pick(role)
	if s == nil {
		return fmt.Errorf("no %s is left that is well", role)
	}
	s.trouble = &trouble{fault: f, what: fmt.Sprintf("a %s leaves: %s", role, f), since: v.keeperUp, shown: !f.needsProof()}
	v.mended.Store(s.Listen, time.Time{})
	switch f {
	case dead:
		s.kill()
		return nil
	case hangs:
		return s.process.Freeze(true)
	}
	s.hasLied = s.hasLied || f != refuses
	return v.restart(s, f)
}

// follow judges what the keeper has done about a server. One that has left is mended, unless it is dead or proved a liar.
func (v *volunteers) follow(s *volunteer) error {
	if s.process == nil && s.trouble == nil {
		return nil
	}
	t, serves := s.trouble, v.editions.inService(s.Role, s.key())
	_, proved := v.proofs.Load(s.key())
	switch {
	case proved && !s.hasLied:
		v.violated("a device holds a proof against %s, which has not lied", s)
		s.hasLied = true
	case t == nil && !serves && !proved:
		v.violated("%s has left the list with no fault", s)
		s.trouble = &trouble{what: "a server that was wronged is back", since: v.keeperUp, shown: true}
	case proved && (t == nil || t.fault == "" || !t.shown):
		s.trouble = &trouble{fault: "proved", what: "a mailbox leaves, once a device holds a proof", since: v.keeperUp, shown: true}
	case t == nil:
	case t.convicted:
		if serves {
			t.convicted, t.since = false, v.keeperUp // Only probes had retired it, and devices now send their proofs.
		}
	case serves == (t.fault == ""):
		v.measured(t.what, v.keeperUp-t.since)
		return v.mend(s, proved)
	case t.shown && v.keeperUp-t.since > v.patience() && !t.late:
		v.violated("after %v it is not so of %s that %s", v.patience(), s, t.what)
		t.late = true
	}
	return nil
}

func (v *volunteers) mend(s *volunteer, proved bool) error {
	f := s.trouble.fault
	switch {
	case proved && f != dead:
		s.trouble.convicted = true
		return nil
	case f == "" || f == dead:
		s.trouble = nil
		return nil
	}
	s.trouble = &trouble{what: "a mended server is back", since: v.keeperUp, shown: true}
	if !s.hasLied {
		defer func() { v.mended.Store(s.Listen, time.Now()) }()
	}
	if f == hangs {
		return s.process.Freeze(false)
	}
	return v.restart(s, "")
}
