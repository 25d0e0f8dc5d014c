package reach

import (
	"slices"
	"testing"
	"time"
)

const day = 24 * time.Hour

var today = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

func ago(d time.Duration) int64 { return today - d.Milliseconds() }

func calm(peers ...Peer) Facts {
	return Facts{Now: time.Hour, RoundAt: time.Minute, Wall: today, Pos: 9, Peers: peers, Working: 6, Online: true, Calm: true}
}

func (f *Facts) pass(d time.Duration) { f.Now, f.Wall = f.Now+d, f.Wall+d.Milliseconds() }

func TestWhatAVisitIsFor(t *testing.T) {
	const m, h = time.Minute, time.Hour
	lacking := func(spoke, edited time.Duration) Peer {
		return Peer{SpokeAt: ago(spoke), LacksSince: ago(edited), UnsentSince: ago(edited), Away: true}
	}
	silent := func(d time.Duration) Peer { return Peer{SpokeAt: ago(d), Away: true} }
	ahead := func(d time.Duration) Peer { return Peer{SpokeAt: ago(d), Away: true, Ahead: true} }
	for _, c := range []struct {
		name        string
		peer        Peer
		read, wrote time.Duration
		change      func(*Facts)
		want        Need
	}{
		{"a peer spoke lately", silent(8 * m), day, day, nil, None},
		{"silent for an hour", silent(h), h, h, nil, Read},
		{"an hourly sync that is a little early", silent(2 * h), 59 * m, h, nil, Read},
		{"read lately", silent(2 * h), 0, h, nil, None},
		{"a turn has begun since", silent(10 * m), 10 * m, h, nil, Glance},
		{"others have yet to answer", lacking(day, day), day, day, func(f *Facts) { f.Calm = false }, None},
		{"a short list", lacking(day, h), day, day, func(f *Facts) { f.NoOuter = true }, None},
		{"the clock was put back", silent(-day), -day, h, nil, Read},
		{"in a drawer", silent(8 * day), 50 * m, 5 * h, nil, None},
		{"in a drawer, with an edit for it", lacking(8*day, 2*h), 5 * h, 5 * h, nil, Write},
		{"in a drawer, an hour on", silent(8 * day), h, 6 * h, nil, Read},
		{"a day without a write", silent(day), m, day, nil, Write},
		{"a new edit", lacking(55*m, 4*m), 0, 2 * h, nil, None},
		{"an edit lacked for five minutes", lacking(55*m, 5*m), 0, 10 * m, nil, Write},
		{"another, soon after", lacking(55*m, 5*m), 0, 8 * m, nil, None},
		{"in a drawer, with a new edit", lacking(8*day, 50*m), m, 5 * h, nil, None},
		{"an edit lacked for an hour, just after a read", lacking(2*h, h), m, 2 * h, nil, Write},
		{"an edit that has been left there", Peer{SpokeAt: ago(4 * h), LacksSince: ago(3 * h), Away: true}, m, 2 * h, nil, None},
		{"a peer came and did not get it", Peer{SpokeAt: ago(h), LacksSince: ago(3 * h), Away: true}, m, 2 * h, nil, WriteAll},
		{"it is here, and can fetch", Peer{SpokeAt: today, LacksSince: ago(day), UnsentSince: ago(day)}, m, 2 * h, nil, None},
		{"it came in vain, on a short list", Peer{SpokeAt: ago(h), LacksSince: ago(3 * h), Away: true}, m, 2 * h, func(f *Facts) { f.NoOuter = true }, WriteAll},
		{"three took a new edit", lacking(m, 0), m, m, func(f *Facts) { f.Working = 3 }, None},
		{"only two did", lacking(m, 0), m, m, func(f *Facts) { f.Working, f.Calm = 2, false }, Write},
		{"the rest may only be crowded", lacking(m, 0), m, m, func(f *Facts) { f.Working, f.Crowded = 2, true }, None},
		{"the network has just gone", lacking(day, day), day, day, func(f *Facts) { f.Working, f.Online = 0, false }, None},
		{"two work, and nothing waits", silent(m), m, m, func(f *Facts) { f.Working = 2 }, None},
		{"a sync, although it has just looked", silent(m), m, m, func(f *Facts) { f.Hurry, f.Calm = true, false }, Read},
		{"a sync, with a peer in a drawer", silent(8 * day), m, m, func(f *Facts) { f.Hurry = true }, None},
		{"two work in a sync", silent(8 * day), m, m, func(f *Facts) { f.Working, f.Hurry = 2, true }, Read},
		{"none works", silent(m), m, m, func(f *Facts) { f.Working = 0 }, Write},
		{"a sync has found no slot", silent(m), m, m, func(f *Facts) { f.Hurry, f.Unfound = true, true }, Write},
		{"behind, in a sync", ahead(h), 0, m, func(f *Facts) { f.Hurry = true }, Read},
		{"behind, and looked lately", ahead(30 * m), 10 * m, m, nil, Glance},
		{"behind for twice as long", ahead(30 * m), 15 * m, m, nil, Read},
		{"behind, and fetching", ahead(30 * m), 15 * m, m, func(f *Facts) { f.Busy = true }, Glance},
	} {
		f := calm(c.peer)
		if c.change != nil {
			c.change(&f)
		}
		var v Visitor
		if _, begun := v.Step(f, Memory{ago(c.read), ago(c.wrote), 1}); v.Need() != c.want || begun != (c.want != None) {
			t.Errorf("%s: need %d, begun %v, want %d", c.name, v.Need(), begun, c.want)
		}
	}
}

// visits counts those that begin in a while, with a step every ten seconds.
func visits(v *Visitor, f *Facts, m *Memory, while time.Duration) (n int) {
	for end := f.Now + while; f.Now < end; f.pass(10 * time.Second) {
		var begun bool
		if *m, begun = v.Step(*f, *m); begun {
			n++
		}
	}
	return n
}

func TestASilentPeerCostsSixReadsAnHour(t *testing.T) {
	const most = 20 * 6 // not by the package's own pace, which could then grow unseen
	for _, outer := range []int{1, 2, 6} {
		v, f, m := new(Visitor), calm(Peer{SpokeAt: today, Away: true}), &Memory{ReadAt: today, WroteAt: today}
		reads, all := make([]int, outer), 0
		for end := f.Now + 20*hour; f.Now < end; f.pass(10 * time.Second) {
			var begun bool
			*m, begun = v.Step(f, *m)
			for i := range reads {
				if begun && v.Opens(i, outer) {
					reads[i], all = reads[i]+1, all+1
				}
			}
		}
		if all > most || slices.Min(reads) < most/outer-1 {
			t.Errorf("%d mailboxes were read %v times", outer, reads)
		}
	}
}

func TestAGlanceDoesNotServeASync(t *testing.T) {
	v, f, m := new(Visitor), calm(Peer{SpokeAt: ago(time.Hour)}), &Memory{ReadAt: ago(turn), WroteAt: today}
	f.Hurry = true
	if visits(v, &f, m, 20*time.Second); v.Need() != Glance {
		t.Fatalf("need %d", v.Need())
	}
	f.Peers[0].Away = true
	if visits(v, &f, m, time.Second); v.Need() != Read {
		t.Errorf("need %d once the peer is away", v.Need())
	}
}

func TestADrawerDeviceCostsFewVisits(t *testing.T) {
	v, f, m := new(Visitor), calm(Peer{SpokeAt: today, Away: true}), new(Memory)
	visits(v, &f, m, day)
	visits(v, &f, m, 7*day)
	if n := visits(v, &f, m, 10*day); n != 270 {
		t.Errorf("%d visits in ten later days", n)
	}
}

func TestAVisitIsRememberedOnlyOnceItHasDoneItsJob(t *testing.T) {
	v, f, m := new(Visitor), calm(Peer{SpokeAt: ago(8 * day), Away: true}), new(Memory)
	f.Busy = true
	if n := visits(v, &f, m, 5*time.Minute); n != 1 || *m != (Memory{}) || v.Need() != Write {
		t.Fatalf("while busy: %d visits, %+v", n, m)
	}
	f.Busy, f.Pos = false, 12
	if visits(v, &f, m, time.Minute); *m != (Memory{today, today, 9}) || v.Need() != None {
		t.Errorf("afterwards: need %d, %+v", v.Need(), m)
	}
}

func TestWithoutTheFirstSix(t *testing.T) {
	for online, want := range map[bool]Need{true: Write, false: None} {
		v, f, m := new(Visitor), calm(Peer{SpokeAt: ago(2 * time.Hour), Away: true}), new(Memory)
		f.Working, f.Online = 0, online
		if n := visits(v, &f, m, 50*time.Minute); n != 1 || v.Need() != want || (m.WroteAt != 0) != online {
			t.Errorf("online %v: %d visits, need %d, %+v", online, n, v.Need(), m)
		}
		f.Working = 1
		if visits(v, &f, m, time.Minute); v.Need() != None {
			t.Errorf("online %v: it stays beside a mailbox that works", online)
		}
	}
}

func TestASyncMakesOneVisit(t *testing.T) {
	v, f, m := new(Visitor), calm(Peer{SpokeAt: today, Away: true}), new(Memory)
	f.Hurry, f.Unfound = true, true
	for range 2 {
		f.RoundAt = f.Now - time.Second
		if n := visits(v, &f, m, 5*time.Minute); n != 1 || v.Need() == None {
			t.Errorf("%d visits, need %d", n, v.Need())
		}
	}
}
