package checker

import (
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

func TestConverged(t *testing.T) {
	const slow = "with a delivering path"
	late := func(s *story, by time.Duration) { s.a.put(); s.wait(by); s.a.spread() }
	run(t, Converged, []twist{
		{"a removal that nobody took", "ended without", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.b.flag(membership, s.a, pick(bad, s.c, s.b))
			s.a.wipe()
			s.c.put()
		}},
		{"just too slow", slow, func(s *story, bad bool) { late(s, pick(bad, 29*sec+970*ms, 30*sec)) }},
		{"one slow edit among quick ones", slow, func(s *story, bad bool) {
			for i := range 20 {
				late(s, pick(bad && i == 13, sec, 31*sec))
			}
		}},
		{"one server was enough", slow, func(s *story, bad bool) {
			s.outage(50*sec, servers[:pick(bad, 2, 1)]...)
			late(s, 60*sec)
		}},
		{"the lie had ended", slow, func(s *story, bad bool) {
			s.outage(90*sec, relay)
			s.lab(mailbox, &record.Lie{Behaviour: "withhold", Until: pick(bad, 40*sec, 20*sec)})
			late(s, 60*sec)
		}},
		{"gave up dialling", slow, func(s *story, bad bool) {
			s.outage(90*sec, relay)
			s.outage(pick(bad, 40*sec, 10*sec), mailbox)
			s.b.log(&record.Links{Want: []record.Node{relay}})
			s.c.log(&record.Links{Want: []record.Node{relay}})
			late(s, 60*sec)
		}},
		{"a direct link", slow, func(s *story, bad bool) {
			s.outage(90*sec, servers...)
			s.a.log(&record.Links{Want: servers, Up: []record.Node{s.b.node}})
			pick(bad, s.c, s.b).log(&record.Links{Want: servers, Up: []record.Node{s.a.node}})
			late(s, 60*sec)
		}},
		{"slow after waking", slow, func(s *story, bad bool) {
			s.a.online(false)
			s.a.put()
			s.wait(50 * sec)
			s.a.online(true)
			s.wait(pick(bad, 29*sec, 31*sec))
			s.a.spread()
		}},
		{"never online together", "with mailbox", func(s *story, bad bool) {
			s.b.online(false)
			s.c.online(false)
			s.a.put()
			s.wait(31 * sec)
			s.a.online(false)
			if !bad {
				s.lab(record.Nobody, &record.Fault{Kind: record.AdvanceClock, By: 8 * 24 * time.Hour})
			}
			s.b.online(true)
			s.b.flag(stale, s.c)
			s.now = 100 * sec
			s.a.online(true)
			s.c.online(true)
			s.a.spread()
		}},
		{"slow attachment", "the attachment", func(s *story, bad bool) {
			r := s.a.attach()
			s.c.hear(s.a)
			s.b.hear(s.a).Chunks = nil
			s.wait(pick(bad, 20*sec, 40*sec))
			s.b.log(&record.Commit{Chunks: r.Chunks})
		}},
		{"never delivered", "ended without", func(s *story, bad bool) {
			s.a.put()
			s.b.hear(s.a)
			if !bad {
				s.c.hear(s.a)
			}
		}},
		{"heads differ", "another head", func(s *story, bad bool) { s.end(); s.b.final.Head[0] ^= pick[byte](bad, 0, 1) }},
		{"contents differ", "other contents", func(s *story, bad bool) { s.end(); s.b.final.Contents[0] ^= pick[byte](bad, 0, 1) }},
		{"chunks missing", "chunks missing", func(s *story, bad bool) { s.end(); s.b.final.MissingChunks = pick(bad, 0, 1) }},
		{"never quiet", "still making", func(s *story, bad bool) {
			s.now = pick(bad, 110*sec, 128*sec)
			s.a.author("keep")
			s.a.spread()
		}},
		{"never paired", "never finished pairing", func(s *story, bad bool) {
			d := s.declare(true)
			d.log(&record.Joining{Sponsor: s.a.node})
			if d.lost = bad; !bad {
				s.a.author(record.AdmitRevision)
				s.a.spread()
				d.log(&record.Joined{Key: d.key})
			}
		}},
		{"a removal that died with its author", "ended without", func(s *story, bad bool) {
			s.a.remove(s.c)
			if !bad {
				s.b.hear(s.a)
			}
			s.a.wipe()
			s.b.put()
		}},
		{"a newcomer that the remover had seen", "ended without", func(s *story, bad bool) {
			d := s.declare(true)
			d.log(&record.Joining{Sponsor: s.c.node})
			s.c.author(record.AdmitRevision)
			d.hear(s.c)
			d.log(&record.Joined{Key: d.key})
			if bad {
				s.a.hear(s.c)
			}
			s.a.remove(s.c)
			s.b.hear(s.a)
		}},
	})
}

// secondRecord has the stores show an overwritten value, at a path that b saved to after a had deleted it.
func secondRecord(s *story, duringSave, crossed bool) {
	old := s.a.put()
	if s.a.spread(); crossed {
		s.c.put()
	}
	s.a.save(&record.Edit{Delete: true})
	before := s.now
	s.b.hear(s.a)
	if r := s.b.put(); duringSave {
		r.edit.Due = before
	}
	s.b.spread()
	s.b.flag(diverged, s.c)
	s.c.flag(diverged, s.b)
	s.c.spread()
	s.doctor(func(f *record.Final) {
		f.Values = append(f.Values, record.Value{Record: item, Write: old.edit.Writes[0]})
	})
}

func TestNoLoss(t *testing.T) {
	concurrently := func(s *story, first func() *toyRevision) {
		first()
		s.b.put()
		s.a.hear(s.b)
		s.a.flag(diverged, s.b)
		s.a.spread()
		s.b.flag(diverged, s.a)
	}
	run(t, NoLoss, []twist{
		{"value gone", "lost the value", func(s *story, bad bool) {
			s.a.put()
			s.a.spread()
			s.doctor(func(f *record.Final) { f.Values = pick(bad, f.Values, nil) })
		}},
		{"last writer wins", "lost the value", func(s *story, bad bool) {
			concurrently(s, s.a.put)
			s.doctor(func(f *record.Final) { f.Values = f.Values[:pick(bad, 2, 1)] })
		}},
		{"delete beats an edit", "lost the value", func(s *story, bad bool) {
			concurrently(s, func() *toyRevision { return s.a.save(&record.Edit{Delete: true}) })
			s.doctor(func(f *record.Final) { f.Values = pick(bad, f.Values, nil) })
		}},
		{"delete forgotten", "still shows", func(s *story, bad bool) {
			s.a.put()
			s.a.save(&record.Edit{Delete: true})
			s.a.spread()
			s.doctor(func(f *record.Final) { f.Deleted = pick(bad, f.Deleted, nil) })
		}},
		{"old value revived", "a later edit replaced it", func(s *story, bad bool) {
			old := s.a.put()
			s.a.spread()
			s.b.put()
			s.b.spread()
			s.doctor(func(f *record.Final) {
				f.Values = append(f.Values, pick(bad, nil, []record.Value{{Record: item, Write: old.edit.Writes[0]}})...)
			})
		}},
		{"a second record, with no deletion during the save", "a later edit replaced it", func(s *story, bad bool) { secondRecord(s, !bad, true) }},
		{"a second record, with no edit against the deletion", "a later edit replaced it", func(s *story, bad bool) { secondRecord(s, true, !bad) }},
		{"replaced by a held edit", "lost the value", func(s *story, bad bool) {
			old := s.a.put()
			s.a.spread()
			pastTheCut(s, s.c.put)
			s.doctor(func(f *record.Final) {
				f.Values[0].State = record.Held
				f.Values = append(f.Values, pick(bad, []record.Value{{Record: item, Write: old.edit.Writes[0]}}, nil)...)
			})
		}},
		{"replaced by a held edit that might have applied", "lost the value", func(s *story, bad bool) {
			old := s.a.put()
			s.a.spread()
			s.c.put()
			s.b.hear(s.c)
			s.a.remove(s.c)
			s.a.hear(s.b)
			s.a.flag(diverged, s.b)
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
			s.doctor(func(f *record.Final) {
				f.Values[0].State = record.Held
				f.Values = append(f.Values, pick(bad, []record.Value{{Record: item, Write: old.edit.Writes[0]}}, nil)...)
			})
		}},
		{"held inside its cut", "remover had seen it", func(s *story, bad bool) {
			s.c.put()
			s.c.spread()
			s.a.remove(s.c)
			s.b.hear(s.a)
			s.doctor(func(f *record.Final) { f.Values[0].State = pick(bad, record.Shown, record.Held) })
		}},
		{"the lab left a copy", "no surviving store", func(s *story, bad bool) {
			s.a.put()
			if bad {
				s.b.hear(s.a)
				s.b.held = nil
			}
			s.a.wipe()
		}},
	})
}

func TestNoCrash(t *testing.T) {
	run(t, NoCrash, []twist{
		{"exit", "out of memory", func(s *story, bad bool) {
			s.lab(record.Nobody, &record.MachineFault{Machine: pick(bad, 4, 3), Kind: record.Kill, Until: 5 * sec})
			s.lab(relay, &record.Exit{Reason: "out of memory"})
		}},
		{"descriptors", "descriptors", func(s *story, bad bool) {
			s.lab(relay, &record.Usage{Files: pick(bad, 63, 64), FileLimit: 64})
		}},
		{"no store", "no store", func(s *story, bad bool) { s.c.lost = bad }},
		{"cut file", "without closing", func(s *story, bad bool) {
			s.files[2].Cut, s.c.lost = true, true
			s.lab(record.Nobody, &record.MachineFault{Machine: 2, Kind: pick(bad, record.Destroy, record.Slow), Until: 5 * sec})
		}},
	})
}

// A destroyed machine's edits and acknowledgements are known only from its peers.
func TestLostRecordAccusesNobody(t *testing.T) {
	for _, kept := range []int{0, 2} {
		s := newStory()
		r := s.a.put()
		s.c.hear(s.a)
		s.a.synced(r)
		s.c.put()
		s.c.spread()
		s.lab(record.Nobody, &record.MachineFault{Machine: 2, Kind: record.Destroy})
		s.files[2].Events, s.files[2].Cut, s.c.lost = s.files[2].Events[:kept], true, true
		if r := s.check(t); !r.Passed() || len(r.Gaps) == 0 {
			t.Errorf("with %d events kept: violations %+v, gaps %q", kept, r.Explained, r.Gaps)
		}
	}
}

func TestViolationSaysWhereAndWhen(t *testing.T) {
	s := newStory()
	s.now = 7 * sec
	s.b.flag(equivocation, s.a)
	if v := s.check(t).Explained; len(v) != 1 || v[0].Vault != 0 || v[0].Device != 1 || v[0].AtS != 7 {
		t.Errorf("got %+v", v)
	}
}

func TestRefusesWhatIsNoRun(t *testing.T) {
	s := newStory()
	if _, err := Check(s.files[:4]); err == nil {
		t.Error("no description: no error")
	}
	s.lab(record.DeviceNode(9), &record.Presence{})
	if _, err := Check(s.files); err == nil {
		t.Error("undeclared device: no error")
	}
}
