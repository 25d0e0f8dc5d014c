package checker

import (
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

// In each story here, the clean record needs an excuse and the doctored one lies just outside it.

// pastTheCut has a remove c, and c write 5 s later. That reaches b before the removal does.
func pastTheCut(s *story, write func() *toyRevision) {
	s.a.remove(s.c)
	s.wait(5 * sec)
	write()
	s.b.hear(s.c)
	s.a.hear(s.b)
	s.a.flag(diverged, s.b)
	s.b.hear(s.a)
	s.b.flag(diverged, s.a)
}

func (s *story) newcomer(sponsor *toy) *toy {
	d := s.declare(true)
	d.log(&record.Joining{Sponsor: sponsor.node})
	return d
}

func (d *toy) admit(newcomer *toy) {
	d.author(record.AdmitRevision)
	newcomer.hear(d)
	newcomer.log(&record.Joined{Key: newcomer.key})
}

func (d *toy) store(r record.Ref, parents ...record.Ref) {
	d.log(&record.Commit{Revisions: []record.Revision{{Ref: r, Parents: parents}}})
}

func (s *story) advance(by time.Duration) {
	s.lab(record.Nobody, &record.Fault{Kind: record.AdvanceClock, By: by})
}

func TestExcusesOfSynced(t *testing.T) {
	run(t, Synced, []twist{
		{"backed by a suspended device", "no other paired device", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.b.hear(s.a)
			s.wait(sec)
			d := s.newcomer(s.c)
			s.c.admit(d)
			r := s.a.put()
			pick(bad, s.b, d).hear(s.a)
			s.wait(2 * sec)
			s.a.synced(r)
			s.wait(sec)
			s.b.hear(s.a)
		}},
		{"a checkpoint stands only for what came before it", "never stored", func(s *story, bad bool) {
			s.a.put()
			s.a.author(record.CheckpointRevision)
			s.a.put()
			s.a.put()
			c := s.b.hear(s.a)
			c.Revisions = c.Revisions[pick(bad, 1, 3):]
			s.c.hear(s.a)
		}},
		{"a newcomer's frontier", "never stored", func(s *story, bad bool) {
			d := s.newcomer(s.a)
			s.a.admit(d)
			s.a.put()
			c := d.hear(s.a)
			c.Revisions = pick(bad, c.Revisions, nil)
			s.a.spread()
		}},
	})
}

func TestExcusesOfAuthentic(t *testing.T) {
	const unwritten = "no device of the vault had written"
	deletion := func(s *story, after bool) {
		remove := func() *toyRevision { return s.c.save(&record.Edit{Delete: true}) }
		if after {
			pastTheCut(s, remove)
			return
		}
		remove()
		s.c.spread()
		s.a.remove(s.c)
		s.b.hear(s.a)
	}
	run(t, Authentic, []twist{
		{"a stranger's revision while pairing", unwritten, func(s *story, bad bool) {
			d := s.newcomer(s.a)
			d.store(record.Ref{Author: item, Seq: 1, Hash: item})
			if d.lost = !bad; bad {
				s.a.admit(d)
				s.a.spread()
			} else {
				d.wipe()
			}
		}},
		{"a forgery under a seeded number", unwritten, func(s *story, bad bool) {
			d := s.newcomer(s.a)
			tip, old := s.a.seeded[0], record.Ref{Author: s.a.key, Seq: 8, Hash: secret}
			d.store(tip, old)
			old.Hash = pick(bad, secret, item)
			d.store(old)
			s.a.admit(d)
			s.a.spread()
		}},
		{"a seeded number on a seeded device", unwritten, func(s *story, bad bool) {
			d := s.newcomer(s.a)
			pick(bad, d, s.b).store(record.Ref{Author: s.a.key, Seq: 3, Hash: item})
			s.a.admit(d)
			s.a.spread()
		}},
		{"vouched for by another removed device", "after it knew", func(s *story, bad bool) {
			if s.a.remove(s.c); bad {
				s.a.remove(s.b)
			}
			s.c.author("keys")
			s.b.hear(s.c)
			s.a.hear(s.b)
			s.a.flag(diverged, s.b)
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
		}},
		{"stored before the removal, but not by the remover", "applied", func(s *story, bad bool) {
			s.c.put()
			if s.b.hear(s.c); !bad {
				s.a.hear(s.c)
			}
			s.wait(5 * sec)
			s.a.remove(s.c)
			s.a.hear(s.b)
			s.a.flag(diverged, s.b)
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
		}},
		{"a removed device's deletion", "no paired device had deleted", func(s *story, bad bool) { deletion(s, bad) }},
	})
	run(t, NoLoss, []twist{{"a value under a removed device's deletion", "lost the value", func(s *story, bad bool) {
		s.a.put()
		s.a.spread()
		deletion(s, bad)
	}}})
}

// forge has the relay send 90 forgeries, of which some reach b.
func (s *story) forge(arrive int, notices bool) {
	s.lab(relay, &record.Lie{Behaviour: "forge", Until: 50 * sec})
	s.wait(10 * sec)
	deed := &record.Deed{Behaviour: "forge", Count: 90, Forged: true}
	for i := range byte(deed.Count) {
		deed.Prints = append(deed.Prints, record.Print{i})
	}
	s.lab(relay, deed)
	for _, p := range deed.Prints[:arrive] {
		s.b.log(&record.Arrived{From: relay, Print: p, Notice: notices})
	}
	s.wait(ms)
}

func TestForgeriesAreLogged(t *testing.T) {
	const says = "logged no rejection"
	reject := func(d *toy, count int) { d.log(&record.Rejected{From: relay, Count: count}) }
	run(t, Authentic, []twist{
		{"each that arrived", says, func(s *story, bad bool) {
			s.forge(30, false)
			reject(s.b, pick(bad, 30, 29))
		}},
		{"under the right server", says, func(s *story, bad bool) {
			s.forge(2, false)
			reject(s.b, 1)
			s.b.log(&record.Rejected{From: pick(bad, relay, mailbox), Count: 1})
		}},
		{"by the device that took it", says, func(s *story, bad bool) {
			s.forge(1, false)
			reject(pick(bad, s.b, s.c), 1)
		}},
		{"not by an earlier entry", says, func(s *story, bad bool) {
			reject(s.b, 5)
			s.forge(2, false)
			reject(s.b, pick(bad, 2, 1))
		}},
		{"in time", says, func(s *story, bad bool) {
			s.forge(1, false)
			s.wait(pick(bad, 29*sec, 31*sec))
			reject(s.b, 1)
		}},
		{"a true message needs none", says, func(s *story, bad bool) {
			s.forge(1, false)
			s.b.log(&record.Arrived{From: relay, Print: record.Print{pick[byte](bad, 200, 1)}})
			reject(s.b, 1)
		}},
		{"a count dies with its device", says, func(s *story, bad bool) {
			s.forge(2, false)
			reject(s.b, 1)
			s.wait(pick(bad, 10*sec, 11*sec))
			s.b.restart(&record.Fault{Kind: record.Kill}, 0)
		}},
		{"also one that it took while it was dying", says, func(s *story, bad bool) {
			s.forge(1, false)
			reject(s.b, 1)
			kind := pick(bad, record.Kill, record.Pause)
			s.b.log(&record.Fault{Kind: kind})
			s.wait(ms)
			s.b.log(&record.Arrived{From: relay, Print: record.Print{1}})
			s.wait(ms)
			s.b.log(&record.Healed{Kind: kind})
			s.b.open()
		}},
		{"but not one that it took once it was back", says, func(s *story, bad bool) {
			s.b.restart(&record.Fault{Kind: record.Kill}, 0)
			s.wait(ms)
			s.forge(2, false)
			reject(s.b, pick(bad, 2, 1))
		}},
		{"but not with another, nor in sleep", says, func(s *story, bad bool) {
			s.forge(2, false)
			reject(s.b, pick(bad, 2, 1))
			s.c.restart(&record.Fault{Kind: record.Kill}, 0)
			s.b.online(false)
		}},
		{"a reset explains only notices", says, func(s *story, bad bool) {
			s.forge(2, !bad)
			reject(s.b, 1)
			s.b.log(&record.Finding{Kind: serverReset, Server: relay})
		}},
		{"one entry, whatever arrived", "no device logged", func(s *story, bad bool) {
			if s.forge(0, false); !bad {
				reject(s.c, 1)
			}
		}},
	})
}

func TestExcusesOfForkFlagged(t *testing.T) {
	run(t, ForkFlagged, []twist{
		{"a pause only delays the flag", "device 0 did not flag", func(s *story, bad bool) {
			s.a.put()
			s.b.put()
			s.a.hear(s.b)
			s.a.log(&record.Fault{Kind: record.Pause})
			s.wait(10 * sec)
			s.a.log(&record.Healed{Kind: record.Pause})
			s.a.flag(pick(bad, diverged, stale), s.b)
			s.a.spread()
			s.b.flag(diverged, s.a)
		}},
		{"three days of silence", `did not flag "stale"`, func(s *story, bad bool) {
			s.c.online(false)
			s.wait(5 * sec)
			s.advance(pick(bad, 71*time.Hour, 72*time.Hour))
		}},
		{"no server answers for days", `device 0 did not flag "stale"`, func(s *story, bad bool) {
			s.outage(50*sec, servers...)
			s.wait(5 * sec)
			s.advance(96 * time.Hour)
			s.a.flag(stale, s.b, pick(bad, s.c, s.b))
			s.wait(45 * sec)
			s.a.log(&record.Silence{For: 50 * sec})
		}},
		{"a warning that stands from before the peer left", `device 0 did not flag "stale"`, func(s *story, bad bool) {
			s.advance(96 * time.Hour)
			s.wait(5 * sec)
			s.a.flag(stale, s.c) // c is online, but unheard
			if s.a.hear(s.c); bad {
				s.a.log(&record.Withdrawn{Peer: s.c.key})
			}
			s.wait(sec)
			s.c.online(false)
			s.wait(5 * sec)
			s.advance(96 * time.Hour)
			s.b.flag(stale, s.c)
			s.wait(5 * sec)
			s.a.hear(s.c) // passed on, and too old to withdraw the warning
		}},
		{"a warning that stands through a short visit", `device 0 did not flag "stale"`, func(s *story, bad bool) {
			s.c.online(false)
			s.wait(5 * sec)
			s.advance(96 * time.Hour)
			s.a.flag(stale, s.c)
			s.b.flag(stale, s.c)
			s.wait(5 * sec)
			s.c.online(true)
			s.wait(sec)
			if s.a.hear(s.c); bad { // It says nothing of a withdrawal.
				s.a.current(s.c, 0)
			}
			s.c.online(false)
			s.wait(5 * sec)
			s.advance(9600 * time.Hour)
		}},
		{"a warning about the wrong peer", `device 1 did not flag "stale"`, func(s *story, bad bool) {
			s.c.online(false)
			s.wait(5 * sec)
			s.advance(96 * time.Hour)
			s.a.flag(stale, s.c)
			s.b.flag(stale, pick(bad, s.c, s.a))
		}},
	})
}

func TestExcusesOfNoFalseAlarm(t *testing.T) {
	run(t, NoFalseAlarm, []twist{
		{"an honest device beside a restored one", "rolled back", func(s *story, bad bool) {
			s.b.restart(&record.Fault{Kind: record.Restore}, 0)
			s.b.flag(restored, s.b, pick(bad, s.b, s.c))
		}},
		{"another device's removal", "had been removed", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.a.spread()
			pick(bad, s.c, s.b).flag(removed, s.c)
		}},
		{"an unknown kind", "documented", func(s *story, bad bool) { s.a.flag(pick(bad, stale, "suspect"), s.b) }},
		{"a status that was long in returning", "not recent", func(s *story, bad bool) {
			claims := []record.Claim{{Peer: s.b.key, Age: 5*time.Minute + 2*sec}}
			s.a.log(&record.Current{Claims: claims, Took: pick(bad, 3*sec, 0)})
		}},
		{"current with a stranger", "names no device", func(s *story, bad bool) { s.a.current(pick(bad, s.b, &toy{key: item}), sec) }},
		{"word from before the days passed", "not been online", func(s *story, bad bool) {
			s.wait(5 * sec)
			s.a.hear(s.b)
			s.b.online(false)
			s.wait(5 * sec)
			s.advance(pick(bad, sec, 24*time.Hour))
			s.wait(5 * sec)
			s.a.current(s.b, 11*sec)
		}},
		{"a clock set back by hours", "not been online", func(s *story, bad bool) {
			s.b.online(!bad)
			s.a.log(&record.Fault{Kind: record.SkewClock, By: -2 * time.Hour})
			s.claim(30*sec, 31*sec)
		}},
		{"a clock set forward", "not been online", func(s *story, bad bool) {
			s.a.hear(s.b)
			s.b.online(false)
			s.wait(20 * sec)
			s.a.log(&record.Fault{Kind: record.SkewClock, By: pick(bad, -20*sec, 20*sec)})
			s.a.current(s.b, 10*ms)
		}},
		{"a newcomer with an absent peer", "not been online", func(s *story, bad bool) {
			s.b.online(!bad)
			s.wait(20 * sec)
			d := s.newcomer(s.a)
			s.a.admit(d)
			s.a.spread()
			d.current(s.b, sec)
		}},
		{"a restore that did not take the revision", "held then", func(s *story, bad bool) {
			s.wait(5 * sec)
			s.b.put()
			s.wait(5 * sec)
			s.b.restart(&record.Fault{Kind: record.Restore, By: pick(bad, 3*sec, 9*sec)}, pick(bad, 0, 1))
			s.a.hear(s.c)
			s.a.current(s.b, 3*sec)
			s.wait(sec)
			s.b.spread()
		}},
	})
}

// apart has a write and stay for 31 s. Then b comes for 68 s, and gets nothing until a is back.
func apart(s *story, between func()) {
	s.b.online(false)
	s.c.online(false)
	s.a.put().Size = 1 << 20
	s.wait(31 * sec)
	s.a.online(false)
	between()
	s.b.online(true)
	s.now = 100 * sec
	s.a.online(true)
	s.c.online(true)
	s.a.spread()
}

// passOn has a announce c's removal of b, which b may have taken first. Then b is restored to before it, and hears no more.
func passOn(s *story, taken bool) {
	copied := s.now
	if s.wait(sec); taken {
		s.b.flag(membership, s.c, s.b)
	}
	s.wait(5 * sec)
	s.a.flag(membership, s.c, s.b)
	s.b.restart(&record.Fault{Kind: record.Restore, By: copied}, 0)
}

// announceAndRestore has b announce at 10 s a removal of c that its signer then loses, and restores b to each backup in turn, 10 s apart.
func announceAndRestore(s *story, backups ...time.Duration) {
	s.a.remove(s.c)
	s.now = 10 * sec
	s.b.flag(membership, s.a, s.c)
	s.a.wipe()
	for _, copied := range backups {
		s.wait(10 * sec)
		s.b.restart(&record.Fault{Kind: record.Restore, By: copied}, 0)
	}
	s.c.put()
}

func TestExcusesOfConverged(t *testing.T) {
	const slow, boxed = "with a delivering path", "with mailbox"
	run(t, Converged, []twist{
		{"a crash empties no mailbox", boxed, func(s *story, bad bool) {
			apart(s, func() {
				kind := pick(bad, record.Wipe, record.Kill)
				s.lab(mailbox, &record.Fault{Kind: kind})
				s.wait(sec)
				s.lab(mailbox, &record.Healed{Kind: kind})
			})
		}},
		{"a day expires no deposit", boxed, func(s *story, bad bool) {
			apart(s, func() {
				s.lab(mailbox, &record.Fault{Kind: record.SkewClock, By: pick(bad, retention, 24*time.Hour)})
			})
		}},
		{"a later removal excuses nothing", boxed, func(s *story, bad bool) {
			apart(s, func() {
				if !bad {
					s.a.remove(s.c)
				}
			})
			s.a.remove(s.c)
			s.b.hear(s.a)
		}},
		{"a direct link that is not made again", slow, func(s *story, bad bool) {
			s.outage(90*sec, servers...)
			s.a.log(&record.Links{Want: servers, Up: []record.Node{s.b.node}})
			pick(bad, s.c, s.b).log(&record.Links{Want: servers, Up: []record.Node{s.a.node}})
			s.wait(sec)
			s.a.log(&record.Links{Want: servers})
			s.a.put()
			s.wait(60 * sec)
			s.a.spread()
		}},
		{"no server in common after a removal", slow, func(s *story, bad bool) {
			s.a.remove(s.c)
			s.b.hear(s.a)
			s.a.log(&record.Links{Want: servers[:1]})
			s.b.log(&record.Links{Want: servers[1:]})
			s.outage(pick(bad, 90*sec, sec), servers...)
			s.a.put()
			s.wait(60 * sec)
			s.b.hear(s.a)
		}},
		{"more chunks missing than were destroyed", "chunks missing", func(s *story, bad bool) {
			s.a.attach()
			s.b.hear(s.a).Chunks = nil
			s.c.hear(s.a).Chunks = nil
			s.a.wipe()
			s.doctor(func(f *record.Final) { f.MissingChunks = pick(bad, 1, 2) })
		}},
		{"an attachment that only a checkpoint followed", "never got all", func(s *story, bad bool) {
			s.a.attach()
			s.a.put().edit.Writes[0].Field = pick(bad, secret, item)
			s.a.author(record.CheckpointRevision)
			s.b.hear(s.a).Chunks = nil
			s.c.hear(s.a)
		}},
		{"a removal that outlives its signer's", "ended without", func(s *story, bad bool) {
			if !bad {
				s.c.remove(s.b)
			}
			if s.a.remove(s.c); bad {
				s.c.remove(s.b)
			}
			passOn(s, true)
		}},
		{"but not straight from that signer", "ended without", func(s *story, bad bool) {
			s.c.remove(s.b)
			s.a.remove(s.c)
			passOn(s, !bad)
		}},
		{"an announced removal is in a later backup", "ended without", func(s *story, bad bool) {
			announceAndRestore(s, pick(bad, 12*sec, 9*sec))
		}},
		{"but not in a backup of a disk that had lost it", "ended without", func(s *story, bad bool) {
			announceAndRestore(s, 9*sec, pick(bad, 12*sec, 25*sec))
		}},
		{"the removal of a sponsor's earlier identity", "ended without", func(s *story, bad bool) {
			sponsor := s.c
			if s.a.remove(s.c); bad {
				s.c.wipe()
				s.wait(sec)
				sponsor = &toy{story: s, node: s.c.node, machine: s.c.machine, key: item, seeded: s.c.seeded}
				s.devices = append(s.devices, sponsor)
				sponsor.log(&record.Healed{Kind: record.Wipe})
				sponsor.log(&record.Joining{Sponsor: s.a.node})
				s.a.admit(sponsor)
			}
			d := s.newcomer(sponsor)
			d.machine = 3
			sponsor.admit(d)
			if bad {
				s.a.hear(sponsor)
			}
			s.a.put()
			s.b.hear(s.a)
			sponsor.hear(s.a)
		}},
	})
}

func TestExcusesOfNoLoss(t *testing.T) {
	run(t, NoLoss, []twist{
		{"a refused edit", "refused an edit", func(s *story, bad bool) {
			s.a.remove(s.c)
			s.a.spread()
			pick(bad, s.c, s.b).log(&record.Edit{Due: s.now, Error: "no"})
		}},
		{"nothing to change", "refused an edit", func(s *story, bad bool) {
			s.a.log(&record.Edit{Due: s.now, Record: pick(bad, record.Digest(""), item)})
		}},
		{"a deletion that came second", "refused an edit", func(s *story, bad bool) {
			s.a.save(&record.Edit{Delete: true})
			s.b.hear(s.a)
			pick(bad, s.b, s.c).log(&record.Edit{Due: s.now, Record: item, Delete: true})
			s.c.hear(s.a)
		}},
		{"a file for a record that was just deleted", "refused an edit", func(s *story, bad bool) {
			s.a.save(&record.Edit{Delete: true})
			before := s.now
			s.a.spread()
			s.b.log(&record.Edit{Due: pick(bad, before, s.now), Record: item, Class: record.Attachment})
		}},
		{"a newcomer short of its sponsor's frontier", "refused an edit", func(s *story, bad bool) {
			d := s.newcomer(s.a)
			s.a.author(record.AdmitRevision)
			if d.log(&record.Joined{Key: d.key}); bad {
				d.hear(s.a)
			}
			d.log(&record.Edit{Due: s.now, Record: item})
			s.a.spread()
		}},
		{"a paired device's edit is held", "holds back", func(s *story, bad bool) {
			s.a.put()
			s.a.spread()
			s.doctor(func(f *record.Final) { f.Values[0].State = pick(bad, record.Shown, record.Held) })
		}},
		{"a replaced value stays in conflict", "a later edit replaced it", func(s *story, bad bool) {
			old := s.a.put()
			s.a.put()
			s.a.spread()
			s.doctor(func(f *record.Final) {
				f.Values = append(f.Values, pick(bad, nil, []record.Value{{Record: item, Write: old.edit.Writes[0], State: record.Conflicting}})...)
			})
		}},
		{"a removed device's own copy", "lost the value", func(s *story, bad bool) {
			s.c.put()
			s.a.remove(s.c)
			s.b.hear(s.a)
			s.end()
			s.c.final.Values = pick(bad, s.c.final.Values, nil)
		}},
	})
}

func TestAHeldEditIsNotSeen(t *testing.T) {
	const says = "a later edit replaced it"
	fetch := func(s *story) { s.a.hear(s.b); s.a.flag(diverged, s.b) }
	run(t, NoLoss, []twist{
		{"unless it is inside the cut", says, func(s *story, bad bool) {
			old := s.c.put()
			if s.b.hear(s.c); bad {
				fetch(s)
			}
			s.a.remove(s.c)
			fetch(s)
			s.a.put()
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
			s.doctor(func(f *record.Final) {
				f.Values = append(f.Values, record.Value{Record: item, Write: old.edit.Writes[0], State: pick(bad, record.Held, record.Conflicting)})
			})
		}},
		{"nor one whose cut's tip has yet to come", says, func(s *story, bad bool) {
			old := s.c.put()
			s.b.hear(s.c)
			s.c.author("keys")
			if s.a.hear(s.c); bad {
				s.b.hear(s.c)
			}
			s.a.remove(s.c)
			s.b.flag(membership, s.a, s.c)
			s.b.put()
			s.a.hear(s.b)
			s.a.flag(diverged, s.b)
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
			s.doctor(func(f *record.Final) {
				f.Values = append(f.Values, record.Value{Record: item, Write: old.edit.Writes[0], State: record.Conflicting})
			})
		}},
	})
}

func TestAnEmptyFileNeedsACrash(t *testing.T) {
	run(t, NoCrash, []twist{{"no header", "without closing", func(s *story, bad bool) {
		s.files = append(s.files, &record.File{Machine: -1, Cut: true})
		s.lab(record.Nobody, &record.MachineFault{Machine: 3, Kind: pick(bad, record.Kill, record.Slow), Until: 5 * sec})
	}}})
}

func TestAWakeWaitsForWhatAPeerSentAsItLeft(t *testing.T) {
	s := newStory()
	s.b.online(false)
	s.c.online(false)
	s.wait(5 * sec)
	s.a.put()
	s.wait(100 * ms)
	s.a.online(false)
	s.wait(5 * sec)
	s.b.online(true)
	s.wait(sec)
	s.b.hear(s.a)
	wantLatency(t, "wake", s.check(t).WakeToCurrent, Latency{N: 1, P50: 1010, Max: 1010})
}
