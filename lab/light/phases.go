package light

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/workload"
)

// Phase is a part of a return from a storm. They overlap, and each is timed from the return.
type Phase string

// The phases.
const (
	Begun    Phase = "the lab has begun the return"
	Answered Phase = "a mailbox has answered"
	Current  Phase = "it has what it missed"
	Relayed  Phase = "a relay has welcomed it"
	Stored   Phase = "its own edit is stored"
)

// Phases lists them in their usual order.
func Phases() []Phase { return []Phase{Begun, Answered, Current, Relayed, Stored} }

// Timing says when devices ended something. One that had not by the end of the run counts until then.
type Timing struct {
	Wait gauge.Histogram `json:"wait"` // from each one's own return
	Done gauge.Histogram `json:"done"` // from the first return
}

func timingOf[K comparable](all *map[K]*Timing, key K) *Timing {
	if *all == nil {
		*all = map[K]*Timing{}
	}
	if (*all)[key] == nil {
		(*all)[key] = new(Timing)
	}
	return (*all)[key]
}

func mergeTimings[K comparable](into *map[K]*Timing, from map[K]*Timing) {
	for key, t := range from {
		sum := timingOf(into, key)
		sum.Wait.Merge(t.Wait)
		sum.Done.Merge(t.Done)
	}
}

func (d *device) beginPhases() {
	hasRelay := d.anyPath(wire.Relay, func(p *path) bool { return p.server != ideal })
	d.ahead = slices.DeleteFunc(Phases(), func(p Phase) bool {
		return p == Stored && !d.storing || p == Current && d.missed == nil || p == Relayed && !hasRelay
	})
	d.endPhase(Begun)
}

func (d *device) noteWelcome(p *path) {
	if p.Role == wire.Mailbox {
		d.endPhase(Answered)
	} else {
		d.endPhase(Relayed)
	}
}

func (d *device) endPhase(phase Phase) {
	i := slices.Index(d.ahead, phase)
	if i < 0 {
		return
	}
	d.ahead = slices.Delete(d.ahead, i, i+1)
	c := d.crowd
	add := func(t *Timing) {
		t.Wait.Add(c.now() - d.since)
		t.Done.Add(c.now() - c.Storm.Begins())
	}
	if add(timingOf(&c.tally.Phases, phase)); phase == Current {
		add(timingOf(&c.tally.Kinds, d.kind()))
	}
}

// kind names what a device is up against now, so that the slow ones can be told from the rest.
func (d *device) kind() string {
	c, sound := d.crowd, 0
	for _, i := range d.vault.mailboxes {
		s, now := &c.Servers[d.vault.places[i].server], c.now()
		if len(s.Lies) == 0 && !s.Down(now) && !s.Under(now, workload.Offline) && !s.Under(now, workload.Pause) {
			sound++
		}
	}
	way := "UDP"
	if d.plan.NoUDP {
		way = "no UDP"
	}
	return fmt.Sprintf("%s, %d sound mailboxes", way, sound)
}
