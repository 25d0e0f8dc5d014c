package muster

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

const (
	start = time.Hour
	ms    = time.Millisecond
)

var b, c, d = format.DeviceID{1}, format.DeviceID{2}, format.DeviceID{3}

type event func(*Muster)

func relayed(m *Muster) { m.Relayed(start, true) }

func hears(at time.Duration, l Letter) event {
	return func(m *Muster) {
		m.Stated(l.From, start+at)
		m.Heard(l, start+at)
	}
}

func greets(at time.Duration, peer format.DeviceID) event {
	return hears(at, Letter{From: peer, Stage: format.Mustering, Request: true})
}

func after(events ...event) *Muster {
	m := Begin(start, []format.DeviceID{b, c, d})
	for _, e := range events {
		e(m)
	}
	return m
}

func TestAPairDoesNotMuster(t *testing.T) {
	if Begin(start, []format.DeviceID{b}) != nil {
		t.Error("it began")
	}
}

func TestWhenItEnds(t *testing.T) {
	everybody := []event{relayed, greets(0, b), greets(0, c), greets(0, d)}
	plainAnswer := hears(0, Letter{From: c, Echo: true})
	for _, test := range []struct {
		name   string
		events []event
		facts  Facts
		want   time.Duration
	}{
		{"nobody comes", []event{relayed}, Facts{Patience: 100 * ms}, 2700 * ms},
		{"no relay opens", nil, Facts{Patience: 100 * ms}, 1200 * ms},
		{"every relay fails", nil, Facts{Patience: 100 * ms, NoRelay: true}, 0},
		{"the owner waits", []event{relayed, greets(0, b)}, Facts{Patience: 100 * ms, Pressed: true}, 0},
		{"the owner saves", []event{relayed, greets(0, b)}, Facts{Patience: 100 * ms, Saved: true}, 0},
		{"he does so alone in a crowd", []event{relayed}, Facts{Patience: 100 * ms, Saved: true, Crowded: true}, 0},
		{"he does so with company in a crowd", []event{relayed, greets(0, b)}, Facts{Patience: 100 * ms, Saved: true, Crowded: true}, longestInCrowd},
		{"nobody comes in a crowd", []event{relayed}, Facts{Patience: 100 * ms, Crowded: true}, longest},
		{"all have spoken", everybody, Facts{Patience: 100 * ms}, 0},
		{"all have spoken, and something is missing", everybody, Facts{Patience: 100 * ms, Behind: true}, 100 * ms},
		{"a peer closes", []event{relayed, hears(500*ms, Letter{From: b, Stage: format.MusterClosing})}, Facts{Patience: 100 * ms}, 600 * ms},
		{"the outage was its own", []event{relayed, plainAnswer}, Facts{Patience: 100 * ms}, 0},
		{"some were never away", []event{relayed, greets(0, b), plainAnswer}, Facts{Patience: 100 * ms}, 2700 * ms},
		{"a direct link shows nothing", []event{relayed, hears(0, Letter{From: c, Echo: true, Direct: true})}, Facts{Patience: 100 * ms}, 2700 * ms},
		{"a late peer lengthens it", []event{relayed, greets(4000*ms, b)}, Facts{Patience: 1000 * ms}, 6000 * ms},
		{"the same peer does not again", []event{relayed, greets(0, b), greets(4000*ms, b)}, Facts{Patience: 1000 * ms}, 4500 * ms},
		{"slow servers cannot stretch it", []event{relayed, greets(7000*ms, b)}, Facts{Patience: time.Minute}, longest},
	} {
		m := after(test.events...)
		over := func(at time.Duration) bool {
			test.facts.Now = start + at
			return m.Over(test.facts)
		}
		if !over(test.want) || test.want > 0 && (over(test.want-1) || m.Next(test.facts) != start+test.want) {
			t.Errorf("%s: it does not end after just %v", test.name, test.want)
		}
	}
}

func TestWhoServes(t *testing.T) {
	servedByB := hears(0, Letter{From: b, Stage: format.Mustering, Echo: true})
	serves := func(peer format.DeviceID) event {
		return func(m *Muster) { m.Serve(peer, Facts{Now: start}) }
	}
	for _, test := range []struct {
		name   string
		events []event
		at     time.Duration
		want   bool
	}{
		{"it may yet be served itself", []event{relayed, greets(0, c)}, 99 * ms, false},
		{"nobody has served it", []event{relayed, greets(0, c)}, 100 * ms, true},
		{"it has heard every greeting", []event{relayed, greets(0, b), greets(0, c), greets(0, d)}, 0, true},
		{"another came first", []event{relayed, servedByB, greets(0, c)}, time.Second, false},
		{"two have served each other", []event{relayed, greets(0, b), serves(b), servedByB, greets(0, c)}, 0, true},
		{"it took itself for the first too soon", []event{relayed, greets(0, d), serves(d), servedByB, greets(0, c)}, 0, false},
		{"a greeting is replayed", []event{relayed, greets(0, c), serves(c), greets(0, c)}, time.Second, false},
	} {
		if got := after(test.events...).Serve(c, Facts{Now: start + test.at, Patience: 100 * ms}); got != test.want {
			t.Errorf("%s: got %v", test.name, got)
		}
	}
}
