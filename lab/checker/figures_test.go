package checker

import (
	"encoding/json"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/lab/record"
)

func wantLatency(t *testing.T, name string, got, want Latency) {
	t.Helper()
	if got.Curve, got.P90, got.P99 = nil, 0, 0; !reflect.DeepEqual(got, want) {
		t.Errorf("%s = %+v, want %+v", name, got, want)
	}
}

func TestLatencyIsPerPairFromTheDueTime(t *testing.T) {
	s := newStory()
	r := s.a.put()
	r.edit.Due -= 100 * ms // the generator was late
	s.a.spread()
	s.a.synced(r)
	s.a.save(&record.Edit{Class: record.Burst})
	s.a.spread()
	r = s.a.attach()
	s.b.hear(s.a)
	s.c.hear(s.a).Chunks = nil
	s.wait(sec)
	s.c.log(&record.Commit{Chunks: r.Chunks})
	got := s.check(t)
	wantLatency(t, "single", got.EditToPeer, Latency{N: 2, P50: 111, Max: 121})
	wantLatency(t, "synced", got.EditToSynced, Latency{N: 1, P50: 121, Max: 121})
	wantLatency(t, "burst", got.BurstToPeer, Latency{N: 2, P50: 11, Max: 21})
	wantLatency(t, "attachment", got.AttachmentToPeer, Latency{N: 2, P50: 11, Max: 1021})
	if m := got.Timeline[0]; m.Edits != 1 || m.Deliveries != 2 || m.Max != 121 || m.Online != 3 {
		t.Errorf("first moment = %+v", m)
	}
}

func TestNoWaitIsAMissingSample(t *testing.T) {
	s := newStory()
	s.a.put()
	s.now = 11 * sec
	s.b.online(false)
	s.now = 50 * sec
	s.b.online(true)
	s.b.hear(s.a)
	got := s.check(t)
	wantLatency(t, "single", got.EditToPeer, Latency{N: 2, P50: 10000, Max: 129000, Unfinished: 1, Interrupted: 1})
	wantLatency(t, "wake", got.WakeToCurrent, Latency{N: 1, P50: 10, Max: 10})
	if got.Undelivered != 1 || got.Passed() {
		t.Errorf("undelivered = %d, passed = %v", got.Undelivered, got.Passed())
	}
}

func TestOutage(t *testing.T) {
	s := newStory()
	s.outage(20*sec, servers...)
	s.a.put()
	s.now = 23 * sec
	s.a.spread()
	got := s.check(t)
	wantLatency(t, "path back", got.PathBackToCurrent, Latency{N: 2, P50: 2010, Max: 2020})
	want := []Episode{{record.Kill, record.Mailbox, 1, 1, 21}, {record.Kill, record.Relay, 1, 1, 21}}
	if got.UnreachableShare != 0.2 || !reflect.DeepEqual(got.Faults, want) {
		t.Errorf("unreachable share = %v, faults = %+v", got.UnreachableShare, got.Faults)
	}
}

func TestBytesOfWholePeriods(t *testing.T) {
	s := newStory()
	s.now = 0
	s.b.log(&record.Traffic{Bytes: 1e6}) // set-up
	session := func(bytes int, online func()) {
		s.wait(2 * sec)
		s.b.online(true)
		online()
		s.wait(sec)
		s.b.log(&record.Traffic{Bytes: bytes})
		s.b.online(false)
	}
	s.b.online(false)
	session(40, func() {})
	s.a.put()
	s.c.hear(s.a)
	session(250, func() { s.b.hear(s.a) })
	got := s.check(t)
	if got.BytesPerEdit != 290 || got.BytesPerEmptyPeriod != 40 || got.PeriodBytesOverFetched != 2.5 {
		t.Errorf("per edit %d, per empty period %d, catch-up %v", got.BytesPerEdit, got.BytesPerEmptyPeriod, got.PeriodBytesOverFetched)
	}
}

func TestWakesAreTimedFromWhenTheyWereDue(t *testing.T) {
	s := newStory()
	s.b.online(false)
	s.c.online(false)
	s.a.put()
	s.now = 10 * sec
	s.b.online(true)
	s.b.hear(s.a)
	s.now = 102 * sec
	s.c.log(&record.Overdue{By: 2 * sec})
	s.c.online(true)
	s.c.hear(s.a)
	got := s.check(t)
	wantLatency(t, "all", got.WakeToCurrent, Latency{N: 2, P50: 10, Max: 2010})
	wantLatency(t, "in the run", got.WakeInRunToCurrent, Latency{N: 1, P50: 10, Max: 10})
	wantLatency(t, "at settling", got.WakeAtSettlingToCurrent, Latency{N: 1, P50: 2010, Max: 2010})
}

func TestWakeDoesNotWaitForWhatTheLabDestroyed(t *testing.T) {
	for name, test := range map[string]struct {
		harm       func(*toy)
		unfinished int
	}{
		"kept":     {func(*toy) {}, 1},
		"wiped":    {(*toy).wipe, 0},
		"restored": {func(d *toy) { d.restart(&record.Fault{Kind: record.Restore}, 0) }, 0},
	} {
		s := newStory()
		s.b.online(false)
		s.a.put()
		s.wait(5 * sec)
		s.a.online(false)
		test.harm(s.a)
		s.wait(5 * sec)
		s.b.online(true)
		if got := s.check(t).WakeToCurrent; got.N != test.unfinished || got.Unfinished != test.unfinished {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestWakeWaitsForAPeersEditUntilItsRemoval(t *testing.T) {
	s := newStory()
	s.b.online(false)
	s.a.put()
	s.wait(5 * sec)
	s.b.online(true)
	s.wait(20 * sec)
	s.c.remove(s.a)
	s.b.hear(s.c)
	if got := s.check(t).WakeToCurrent; got.N != 1 || got.Unfinished != 0 || got.Max < 20_000 {
		t.Errorf("%+v", got)
	}
}

func TestServersAndLiars(t *testing.T) {
	s := newStory()
	s.lab(relay, &record.Usage{RSS: 9, Connections: 3, CPU: 2 * sec})
	s.outage(sec, relay)
	s.lab(mailbox, &record.Lie{Behaviour: "split_view", Until: 50 * sec})
	s.lab(mailbox, &record.Deed{Behaviour: "split_view", Count: 4})
	s.a.log(&record.Sizes{Statement: 300, State: 900})
	s.now = 5 * sec
	s.lab(relay, &record.Usage{RSS: 7, Connections: 5, CPU: 3 * sec})
	for _, d := range []*toy{s.b, s.a, s.b} {
		s.wait(sec)
		d.log(&record.Finding{Kind: serverFault, Server: mailbox})
	}
	got := s.check(t)
	liars := []Liar{{1, record.Mailbox, "split_view", 1, 50, 4, []Catch{{serverFault, 6, 1, 2}}}}
	if got.Relay != (Resources{1, 9, 5, 5}) || !reflect.DeepEqual(got.Liars, liars) || got.Forks[serverFault] != 3 ||
		got.MaxStatementBytes != 300 || got.MaxAntiRollbackBytes != 900 || got.Timeline[6].RelayConnections != 5 {
		t.Errorf("got %+v", got)
	}
}

func TestReportHasEveryDocumentedField(t *testing.T) {
	data, err := json.Marshal(newStory().check(t))
	if err != nil {
		t.Fatal(err)
	}
	var got map[string]any
	if err := json.Unmarshal(data, &got); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"devices", "servers", "edits", "edit_to_peer_ms", "edit_to_synced_ms", "wake_to_current_ms",
		"path_back_to_current_ms", "undelivered", "unreachable_share", "bytes_per_edit", "bytes_per_empty_wake",
		"catch_up_bytes_over_missing", "max_statement_bytes", "max_anti_rollback_bytes", "forks", "relay", "mailbox"} {
		if got[name] == nil {
			t.Errorf("no %s", name)
		}
	}
	if keys := got["violations"].(map[string]any); len(keys) != 8 {
		t.Errorf("violations = %v", keys)
	}
}

// Whatever happens to well-behaved toys, the checker must not blame them.
func TestHonestDevicesPass(t *testing.T) {
	property.Check(t, func(rt *rapid.T) {
		s := newStory()
		s.outage(90*sec, servers...)
		meet := func(a, b *toy) {
			a.hear(b)
			b.hear(a)
			for _, d := range []*toy{a, b} {
				d.flag(diverged, a, b)
			}
		}
		for range rapid.IntRange(0, 40).Draw(rt, "steps") {
			s.wait(2 * sec)
			order := rapid.Permutation(s.devices).Draw(rt, "devices")
			switch d := order[0]; rapid.IntRange(0, 4).Draw(rt, "act") {
			case 0:
				d.save(&record.Edit{Delete: true})
			case 1:
				d.restart(&record.Fault{Kind: record.Kill}, len(d.held))
			case 2:
				meet(d, order[1])
			default:
				d.put()
			}
		}
		s.wait(sec)
		meet(s.a, s.b)
		meet(s.a, s.c)
		meet(s.a, s.b)
		if r := s.check(t); !r.Passed() {
			rt.Fatalf("%+v", r.Explained)
		}
	})
}

func TestPassingOnARemovedDevicesDataCatchesNoLiar(t *testing.T) {
	for _, test := range []struct {
		removal, forged bool
		catches         int
	}{{false, false, 1}, {true, false, 0}, {true, true, 1}} {
		s := newStory()
		s.lab(relay, &record.Lie{Behaviour: "slow", Until: 50 * sec})
		s.lab(relay, &record.Deed{Behaviour: "slow", Count: 1, Forged: test.forged})
		if test.removal {
			s.a.remove(s.c)
		}
		s.a.log(&record.Rejected{From: relay, Count: 1})
		if got := s.check(t).Liars[0].Caught; len(got) != test.catches {
			t.Errorf("%+v: caught %+v", test, got)
		}
	}
}
