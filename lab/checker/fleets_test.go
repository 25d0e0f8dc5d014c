package checker

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

func TestWaitsWithNoPossiblePathAreKeptApart(t *testing.T) {
	s := newStory()
	s.a.put() // slow already, before the outage
	s.now = 10 * sec
	s.outage(20*sec, servers...)
	s.now = 20 * sec
	s.a.put()
	s.now = 31 * sec
	s.a.spread()
	got := s.check(t)
	apart := *got.EditToPeer.WithoutPath
	got.EditToPeer.WithoutPath = nil
	wantLatency(t, "with a path", got.EditToPeer, Latency{N: 2, P50: 9000, Max: 9000, Interrupted: 2})
	wantLatency(t, "without", apart, Latency{N: 4, P50: 11020, Max: 30020})
	if len(got.Phases) != 3 || !slices.Equal(got.Phases[1].Down, []string{record.Mailbox, record.Relay}) ||
		got.Phases[1].EditToPeer.WithoutPath.N != 2 || got.Phases[2].PathBackToCurrent.N != 2 {
		t.Errorf("phases: %+v", got.Phases)
	}
}

func TestAServerThatNobodyUsesIsAPossiblePath(t *testing.T) {
	s := newStory()
	s.lab(record.ServerNode(2), &record.Server{Role: record.Mailbox, Machine: 4})
	s.outage(20*sec, servers...)
	s.a.put()
	s.now = 22 * sec
	s.a.spread()
	wantLatency(t, "single", s.check(t).EditToPeer, Latency{N: 2, P50: 21010, Max: 21020})
}

func TestEveryDeviceIsTimedBackToItsRelays(t *testing.T) {
	s := newStory()
	s.outage(9*sec, relay)
	for _, step := range []struct {
		at time.Duration
		d  *toy
		up bool
	}{{11 * sec, s.a, true}, {12 * sec, s.b, true}, {12*sec + ms, s.b, false}, {15 * sec, s.b, true}} {
		s.now = step.at
		step.d.log(&record.Connected{Role: record.Relay, Up: step.up})
	}
	wantLatency(t, "relays", s.check(t).RelayBackToConnected, Latency{N: 3, P50: 5000, Max: 120000, Unfinished: 1})
}

// abridge leaves what a record in brief would have.
func (s *story) abridge() {
	s.end()
	for _, f := range s.files {
		var kept []record.Event
		for _, e := range f.Events {
			if d, ok := e.Body.(*record.Device); ok {
				d.Brief = true
			}
			if e.Node.IsDevice() {
				e.Body = record.Abridge(e.Body)
			}
			if e.Body != nil {
				kept = append(kept, e)
			}
		}
		f.Events = kept
	}
}

func TestVaultsRecordedInBrief(t *testing.T) {
	run(t, Converged, []twist{
		{"heads", "another head", func(s *story, bad bool) {
			s.end()
			s.c.final.Head = pick(bad, s.c.final.Head, item)
			s.abridge()
		}},
		{"a late delivery", "delivering path", func(s *story, bad bool) {
			s.a.put()
			s.wait(pick(bad, 29*sec, 31*sec))
			s.a.spread()
			s.abridge()
		}},
	})
	run(t, Synced, []twist{{"an early claim", "no other paired device", func(s *story, bad bool) {
		r := s.a.put()
		if !bad {
			s.b.hear(s.a)
		}
		s.a.synced(r)
		s.a.spread()
		s.abridge()
	}}})
	run(t, Authentic, []twist{{"each forgery is logged", "logged no rejection", func(s *story, bad bool) {
		s.forge(30, false)
		s.b.log(&record.Rejected{From: relay, Count: pick(bad, 30, 29)})
		s.abridge()
	}}})
}

// b's clock is 200 ms behind, so by its own record it stores an edit before a has made it.
func TestMeasuredClocksRestoreCauseAndEffect(t *testing.T) {
	tell := func(early bool) *story {
		s := newStory()
		s.b.log(&record.Clock{Offset: 200 * ms, RoundTrip: 4 * ms})
		s.wait(sec)
		r := s.a.put()
		if early {
			s.a.synced(r)
		}
		s.a.spread()
		s.a.synced(r)
		s.end()
		for i := range s.files[s.b.machine].Events {
			s.files[s.b.machine].Events[i].At -= 200 * ms
		}
		return s
	}
	if tell(false).check(t).Passed() {
		t.Fatal("the story does not depend on clocks")
	}
	for _, early := range []bool{false, true} {
		s := tell(early)
		s.run.Tolerance = record.Align(s.files).Tolerance()
		r := s.check(t)
		if r.Passed() == early {
			t.Errorf("with a claim 10 ms early: %v; violations: %+v", early, r.Explained)
		}
		wantLatency(t, "single", r.EditToPeer, Latency{N: 2, P50: 11, Max: 21})
	}
}

func TestWithoutServersOnlyDevicesThatMayBeLinkedMustAgree(t *testing.T) {
	run(t, Converged, []twist{{"through a third", "device 2 never got", func(s *story, bad bool) {
		s.files[4].Events = slices.DeleteFunc(s.files[4].Events, func(e record.Event) bool { return e.Node.IsServer() })
		s.lab(s.a.node, &record.Device{Direct: []record.Node{s.b.node}})
		s.lab(s.b.node, &record.Device{Machine: 1, Direct: pick(bad, []record.Node{s.a.node}, []record.Node{s.a.node, s.c.node})})
		s.lab(s.c.node, &record.Device{Machine: 2, Direct: pick(bad, nil, []record.Node{s.b.node})})
		s.a.put()
		s.b.hear(s.a)
	}}})
}
