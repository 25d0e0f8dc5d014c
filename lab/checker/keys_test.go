package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

// A twist is one story told twice: as it should go, and doctored in one detail.
type twist struct {
	name string
	says string // part of the explanation
	tell func(s *story, doctored bool)
}

func run(t *testing.T, key string, twists []twist) {
	for _, tw := range twists {
		t.Run(tw.name, func(t *testing.T) {
			clean, doctored := newStory(), newStory()
			tw.tell(clean, false)
			tw.tell(doctored, true)
			if r := clean.check(t); !r.Passed() {
				t.Errorf("the clean record failed: %+v", r.Explained)
			}
			r := doctored.check(t)
			found := slices.ContainsFunc(r.Explained, func(v Violation) bool { return v.Key == key && strings.Contains(v.What, tw.says) })
			if !found || r.Violations[key] == 0 || r.Passed() {
				t.Errorf("want a violation of %s that says %q, got %+v", key, tw.says, r.Explained)
			}
		})
	}
}

func pick[T any](doctored bool, clean, bad T) T {
	if doctored {
		return bad
	}
	return clean
}

// rollBack has b restored to before its last revision, which all have by then.
func rollBack(s *story, makeLast func() *toyRevision) *toyRevision {
	s.wait(5 * sec)
	copied := s.now
	s.wait(5 * sec)
	r := makeLast()
	s.b.restart(&record.Fault{Kind: record.Restore, By: copied}, len(s.b.held)-1)
	return r
}

func TestSynced(t *testing.T) {
	const unbacked = "no other paired device"
	run(t, Synced, []twist{
		{"an acknowledgement that outlives the disk", unbacked, func(s *story, bad bool) {
			r := s.a.put()
			s.b.hear(s.a)
			late := &record.Commit{Exchanges: []record.Exchange{{Peer: s.b.key, Theirs: s.b.frontier(), Ours: s.a.frontier()}}}
			s.b.restart(&record.Fault{Kind: record.Restore}, 0)
			s.a.hear(s.b)
			if s.wait(2 * sec); !bad {
				s.a.log(late)
			}
			s.a.synced(r)
			s.wait(sec)
			s.a.spread()
		}},
		{"a removal that a restore undid", unbacked, func(s *story, bad bool) {
			s.a.remove(s.b)
			s.a.restart(&record.Fault{Kind: pick(bad, record.Restore, record.Kill)}, pick(bad, 0, 1))
			r := s.a.put()
			s.b.hear(s.a)
			s.a.synced(r)
			s.wait(sec)
			s.a.spread()
		}},
		{"shown before a peer has it", unbacked, func(s *story, bad bool) {
			r := s.a.put()
			s.wait(pick(bad, 0, sec))
			s.a.spread()
			s.wait(pick(bad, 0, -sec))
			s.a.synced(r)
		}},
		{"shown earlier than clocks can explain", unbacked, func(s *story, bad bool) {
			s.run.Tolerance = pick(bad, 20*ms, 5*ms)
			s.a.synced(s.a.put())
			s.a.spread()
		}},
		{"shown before the attachment arrives", unbacked, func(s *story, bad bool) {
			r := s.a.attach()
			s.b.hear(s.a).Chunks = pick(bad, r.Chunks, nil)
			s.a.synced(r)
			s.wait(sec)
			s.b.log(&record.Commit{Chunks: r.Chunks})
			s.a.spread()
		}},
		{"backed by a removed device", unbacked, func(s *story, bad bool) {
			s.a.remove(s.c)
			r := s.a.put()
			pick(bad, s.b, s.c).hear(s.a)
			s.wait(2 * sec)
			s.a.synced(r)
			s.wait(sec)
			s.a.spread()
		}},
		{"outlasts the news of a rollback", unbacked, func(s *story, bad bool) {
			r := rollBack(s, func() *toyRevision { r := s.a.put(); s.b.hear(s.a); return r })
			if bad {
				s.a.hear(s.b)
			}
			s.wait(2 * sec)
			s.a.synced(r)
			s.a.spread()
		}},
		{"saved edit gone after a crash", "reopened without", func(s *story, bad bool) {
			s.a.put()
			s.a.restart(&record.Fault{Kind: record.Kill}, pick(bad, 1, 0))
			s.a.spread()
		}},
		{"saved but never stored", "before it was on disk", func(s *story, bad bool) {
			r := s.a.put()
			s.a.spread()
			r.edit.Revision = pick(bad, r.Hash, item)
		}},
		{"saved, and stored only later", "before it was on disk", func(s *story, bad bool) {
			s.a.put()
			events := s.files[0].Events
			events[len(events)-1].At -= pick(bad, 0, ms)
			s.a.spread()
		}},
		{"frontier without the revision", "never stored", func(s *story, bad bool) {
			s.a.put()
			s.a.put()
			c := s.b.hear(s.a)
			c.Revisions = c.Revisions[pick(bad, 0, 1):]
			s.c.hear(s.a)
		}},
	})
}

func TestAuthentic(t *testing.T) {
	run(t, Authentic, []twist{
		{"unknown author", "no device of the vault had written", func(s *story, bad bool) {
			s.a.put()
			s.c.hear(s.a)
			r := &s.b.hear(s.a).Revisions[0]
			if bad {
				r.Author, r.Hash = item, item
			}
		}},
		{"forged under a member's name", "no device of the vault had written", func(s *story, bad bool) {
			if bad {
				s.b.log(&record.Commit{Revisions: []record.Revision{{Ref: record.Ref{Author: s.c.key, Seq: 1, Hash: item}}}})
			}
		}},
		{"altered", "other contents", func(s *story, bad bool) {
			r := s.a.put()
			s.b.hear(s.a).Revisions[0].Parents = pick(bad, r.Parents, nil)
			s.c.hear(s.a)
		}},
		{"invented tip", "in its frontier", func(s *story, bad bool) {
			s.doctor(func(f *record.Final) { f.Frontier[0].Seq += pick[uint64](bad, 0, 1) })
		}},
		{"taken from a removed device", "after it knew", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.b.hear(s.a)
			s.c.put()
			if bad {
				s.b.hear(s.c)
				s.a.hear(s.b)
			}
		}},
		{"applied instead of held", "applied", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.wait(5 * sec)
			s.c.put()
			s.b.hear(s.c)
			s.a.hear(s.b)
			s.a.flag(diverged, s.b)
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
			s.doctor(func(f *record.Final) { f.Values[0].State = pick(bad, record.Held, record.Shown) })
		}},
		{"a value that nobody wrote", "no edit wrote", func(s *story, bad bool) {
			r := s.a.put()
			s.a.spread()
			s.doctor(func(f *record.Final) { f.Values[0].Value = pick(bad, r.Hash, item) })
		}},
		{"unbounded log", "past the bound", func(s *story, bad bool) {
			s.run.LogLimit = 10
			s.doctor(func(f *record.Final) { f.LogSize = pick(bad, 10, 11) })
		}},
	})
}

func TestMonotonic(t *testing.T) {
	run(t, Monotonic, []twist{
		{"while running", "moved backward", func(s *story, bad bool) {
			s.a.put()
			old := s.a.frontier()
			s.a.put()
			s.a.spread()
			s.b.log(&record.Commit{Frontier: pick(bad, s.b.frontier(), old)})
		}},
		{"across a crash", "moved backward", func(s *story, bad bool) {
			s.a.put()
			s.a.spread()
			s.b.restart(&record.Fault{Kind: pick(bad, record.Restore, record.Kill)}, 0)
			s.b.hear(s.a)
		}},
		{"further than the backup", "moved backward", func(s *story, bad bool) {
			s.wait(5 * sec)
			s.a.put()
			s.a.spread()
			s.wait(5 * sec)
			s.b.restart(&record.Fault{Kind: record.Restore, By: pick(bad, 3*sec, 9*sec)}, 0)
			s.b.hear(s.a)
		}},
		{"to a longer branch", "moved backward", func(s *story, bad bool) {
			first := rollBack(s, func() *toyRevision { r := s.b.put(); s.b.spread(); return r })
			s.b.put()
			s.b.put()
			c := s.a.hear(s.b)
			if bad {
				c.Frontier = slices.DeleteFunc(c.Frontier, func(r record.Ref) bool { return r == first.Ref })
			}
			s.c.hear(s.a)
			s.b.hear(s.a)
			for _, d := range s.devices {
				d.flag(equivocation, s.b)
			}
			s.b.put() // joins the branches
			s.b.spread()
		}},
		{"reused number", "signed two revisions", func(s *story, bad bool) {
			s.b.put()
			s.b.held = s.b.held[:pick(bad, 1, 0)]
			s.b.put()
			s.b.spread()
		}},
	})
}

func TestForkFlagged(t *testing.T) {
	// meet has a and b edit apart; a sees the divergence, and b only a's reply.
	meet := func(s *story, atA, atB func()) {
		s.a.put()
		s.b.put()
		s.a.hear(s.b)
		atA()
		s.b.hear(s.a)
		atB()
		s.c.hear(s.a)
	}
	both := func(s *story) (func(), func()) {
		return func() { s.a.flag(diverged, s.b) }, func() { s.b.flag(diverged, s.a) }
	}
	// outlived has c read a's statement of a revision of b's that both have since lost, and that b has replaced.
	// If the lost branch is the longer, the statement only seems to be ahead.
	outlived := func(s *story, longer bool) *toyRevision {
		lost := s.b.put()
		if longer {
			lost = s.b.put()
		}
		s.a.hear(s.b)
		old := s.a.frontier()
		s.b.restart(&record.Fault{Kind: record.Restore}, 0)
		s.a.restart(&record.Fault{Kind: record.Restore}, 0)
		s.b.put()
		s.b.spread()
		s.c.log(&record.Commit{Exchanges: []record.Exchange{{Peer: s.a.key, Theirs: old, Ours: s.c.frontier()}}})
		return lost
	}
	nothing := func() {}
	run(t, ForkFlagged, []twist{
		{"a branch that is gone", `device 2 did not flag "diverged"`, func(s *story, bad bool) {
			outlived(s, false)
			s.c.flag(diverged, pick(bad, s.a, s.b))
		}},
		{"only a longer one hides", `device 2 did not flag "diverged"`, func(s *story, bad bool) { outlived(s, !bad) }},
		{"a branch that comes back", `device 2 did not flag "equivocation"`, func(s *story, bad bool) {
			lost := outlived(s, false)
			s.c.flag(diverged, s.a)
			s.wait(10 * sec)
			s.c.held = append(s.c.held, lost)
			s.c.log(&record.Commit{Revisions: []record.Revision{lost.Revision}, Frontier: s.c.frontier()})
			s.c.flag(pick(bad, equivocation, diverged), s.b)
			s.c.put()
			s.c.spread()
			s.a.flag(equivocation, s.b)
			s.b.flag(equivocation, s.b)
		}},
		{"first side silent", "device 0 did not flag", func(s *story, bad bool) { a, b := both(s); meet(s, pick(bad, a, nothing), b) }},
		{"second side silent", "device 1 did not flag", func(s *story, bad bool) { a, b := both(s); meet(s, a, pick(bad, b, nothing)) }},
		{"wrong peer", "device 1 did not flag", func(s *story, bad bool) {
			a, _ := both(s)
			meet(s, a, func() { s.b.flag(diverged, pick(bad, s.a, s.c)) })
		}},
		{"late", "device 1 did not flag", func(s *story, bad bool) {
			a, b := both(s)
			meet(s, a, func() { s.wait(pick(bad, sec, 6*sec)); b() })
		}},
		{"only an earlier one", "device 0 did not flag", func(s *story, bad bool) {
			a, b := both(s)
			meet(s, a, b)
			s.wait(10 * sec)
			meet(s, pick(bad, a, nothing), b)
		}},
		{"wrong kind", `"equivocation"`, func(s *story, bad bool) {
			rollBack(s, func() *toyRevision { r := s.b.put(); s.b.spread(); return r })
			s.b.put()
			s.a.hear(s.b)
			s.a.flag(pick(bad, equivocation, diverged), s.b)
			s.a.spread()
			s.b.flag(equivocation, s.b)
			s.c.flag(equivocation, s.b)
		}},
	})
}

func TestNoFalseAlarm(t *testing.T) {
	accuse := func(s *story, kind string) { s.wait(sec); s.a.log(&record.Finding{Kind: kind, Server: mailbox}) }
	run(t, NoFalseAlarm, []twist{
		{"honest server", "had not lied", func(s *story, bad bool) {
			s.lab(pick(bad, mailbox, relay), &record.Lie{Behaviour: "split_view", Until: 50 * sec})
			accuse(s, serverFault)
		}},
		{"before the lie", "had not lied", func(s *story, bad bool) {
			s.lab(mailbox, &record.Lie{Behaviour: "split_view", Until: 50 * sec})
			s.wait(pick(bad, 0, -2*sec))
			accuse(s, serverFault)
		}},
		{"restored mailbox convicted", "had not lied", func(s *story, bad bool) {
			s.lab(mailbox, &record.Fault{Kind: record.Restore})
			accuse(s, pick(bad, serverReset, serverFault))
		}},
		{"crashed mailbox called reset", "neither lost nor hidden", func(s *story, bad bool) {
			s.lab(mailbox, &record.Fault{Kind: pick(bad, record.Wipe, record.Kill)})
			accuse(s, serverReset)
		}},
		{"honest device", "two revisions", func(s *story, bad bool) { s.a.flag(pick(bad, stale, equivocation), s.b) }},
		{"crash called a rollback", "rolled back", func(s *story, bad bool) {
			s.b.restart(&record.Fault{Kind: pick(bad, record.Restore, record.Kill)}, 0)
			s.b.flag(restored, s.b)
		}},
		{"honest checkpoint", "false checkpoint", func(s *story, bad bool) { s.a.flag(pick(bad, stale, disputed), s.b) }},
		{"checkpoint disputed over an old branch", "false checkpoint", func(s *story, bad bool) {
			rollBack(s, func() *toyRevision { r := s.b.put(); s.b.spread(); return r })
			for range 300 {
				s.b.put()
			}
			s.a.hear(s.b)
			s.b.hear(s.a)
			for _, d := range []*toy{s.a, s.b, s.c} {
				d.flag(equivocation, s.b)
			}
			s.a.flag(pick(bad, stale, disputed), s.b)
			s.a.spread()
		}},
		{"newcomer suspended with no cause", "had been removed", func(s *story, bad bool) {
			d := s.declare(true)
			d.log(&record.Joining{Sponsor: pick(bad, s.c, s.b).node})
			s.a.remove(s.c)
			s.a.spread()
			d.flag(removed, d)
			d.lost = true
		}},
		{"wrong device removed", "had been removed", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.a.spread()
			d := pick(bad, s.c, s.b)
			d.flag(removed, d)
		}},
		{"nothing contested", "had removed another", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.b.hear(s.a)
			if !bad {
				s.c.remove(s.a)
			}
			s.c.flag(contested, s.a, s.c)
		}},
		{"current with an absent peer", "not been online", func(s *story, bad bool) {
			s.a.hear(s.b)
			s.b.online(false)
			s.wait(20 * sec)
			s.a.hear(s.c)
			s.a.current(s.b, pick(bad, 20*sec+20*ms, sec))
			s.wait(sec)
			s.b.online(true)
		}},
		{"current without any word", "no word", func(s *story, bad bool) {
			s.wait(10 * sec)
			if !bad {
				s.a.hear(s.b)
			}
			s.a.current(s.b, sec)
		}},
		{"current but behind", "held then", func(s *story, bad bool) {
			s.wait(5 * sec)
			s.b.put()
			s.wait(5 * sec)
			s.a.hear(s.c)
			s.a.current(s.b, pick(bad, 6*sec, sec))
			s.b.spread()
		}},
		{"current on old word", "not recent", func(s *story, bad bool) {
			s.run.Fresh = time.Hour // the lab cannot raise the documented limit
			s.a.current(s.b, pick(bad, 5*time.Minute, 6*time.Minute))
		}},
		{"a clock set back", "not been online", func(s *story, bad bool) {
			s.a.hear(s.b)
			s.b.online(false)
			s.wait(20 * sec)
			s.a.log(&record.Fault{Kind: record.SkewClock, By: pick(bad, -20*sec, -sec)})
			s.a.current(s.b, 10*ms)
			s.wait(sec)
			s.b.online(true)
		}},
	})
}
