package checker

import (
	"testing"

	"keystead.example/keystead/lab/record"
)

// together has a device save what write makes in one step.
func (d *toy) together(write func()) {
	events := &d.files[d.machine].Events
	from := len(*events)
	write()
	step := &record.Commit{Frontier: d.frontier()}
	rest := []record.Event{{At: d.now, Node: d.node, Body: step}}
	for _, e := range (*events)[from:] {
		if c, ok := e.Body.(*record.Commit); ok {
			step.Revisions = append(step.Revisions, c.Revisions...)
		} else {
			e.At = d.now
			rest = append(rest, e)
		}
	}
	*events = append((*events)[:from], rest...)
}

// keyless has a remove c and write under a new key, while b admits a newcomer. All three then hold everything.
func keyless(s *story) (newcomer *toy, edit *toyRevision) {
	s.a.together(func() { s.a.remove(s.c); s.a.author(keysRevision) })
	edit = s.a.put()
	newcomer = s.newcomer(s.b)
	s.b.admit(newcomer)
	s.b.author(keysRevision)
	s.b.hear(s.a)
	s.b.flag(diverged, s.a)
	s.a.hear(s.b)
	s.a.flag(diverged, s.b)
	newcomer.hear(s.b)
	return newcomer, edit
}

func TestAnEditWithoutItsKeyIsNotSeen(t *testing.T) {
	// tell has the newcomer write after grant, and the stores end with the earlier edit or without it.
	tell := func(s *story, grant func(newcomer *toy), deletes, stays bool) {
		d, edit := keyless(s)
		grant(d)
		d.save(&record.Edit{Delete: deletes})
		s.a.hear(d)
		s.b.hear(d)
		s.doctor(func(f *record.Final) {
			if stays {
				f.Deleted, f.Values = nil, append(f.Values, record.Value{Record: item, Write: edit.edit.Writes[0], State: record.Conflicting})
			}
		})
	}
	granted := func(s *story, yes bool) func(*toy) {
		return func(d *toy) {
			if yes {
				s.a.author(keysRevision)
				d.hear(s.a)
			}
		}
	}
	run(t, NoLoss, []twist{
		{"a deletion holds once the key has come", "still shows", func(s *story, bad bool) { tell(s, granted(s, bad), true, true) }},
		{"and so does an overwrite", "a later edit replaced it", func(s *story, bad bool) { tell(s, granted(s, bad), false, true) }},
		{"before that, a deletion loses it", "lost the value", func(s *story, bad bool) { tell(s, granted(s, !bad), true, false) }},
		{"and so does an overwrite before it", "lost the value", func(s *story, bad bool) { tell(s, granted(s, !bad), false, false) }},
		{"a newcomer grants itself nothing", "lost the value", func(s *story, bad bool) {
			tell(s, func(d *toy) { d.author(keysRevision) }, false, !bad)
		}},
		{"a grant passes on only what its author had", "a later edit replaced it", func(s *story, bad bool) {
			s.a.together(func() { s.a.remove(s.c); s.a.author(keysRevision) })
			s.a.put()
			first, second := s.newcomer(s.b), s.newcomer(s.b)
			s.b.admit(first)
			s.wait(sec)
			s.b.admit(second)
			s.b.hear(s.a)
			s.b.flag(diverged, s.a)
			s.a.hear(s.b)
			s.a.flag(diverged, s.b)
			first.hear(s.b)
			granter := pick(bad, first, s.b)
			granter.author(keysRevision)
			second.hear(granter)
			second.put()
			second.spread()
			s.doctor(func(f *record.Final) {
				f.Values = append(f.Values, record.Value{Record: item, Write: s.a.held[2].edit.Writes[0], State: record.Conflicting})
			})
		}},
	})
}

func TestRemovedWhilePairing(t *testing.T) {
	// tell has a admit a newcomer that never finishes. After a wait, b removes target, and the newcomer says that it is out.
	tell := func(s *story, late bool, target record.Hash) {
		d := s.newcomer(s.a)
		d.lost = true
		s.a.author(record.AdmitRevision)
		s.a.flag(membership, s.a, d)
		s.a.spread()
		s.wait(pick(late, 29*sec, 31*sec))
		gone := &toy{key: target}
		s.b.remove(gone)
		s.b.spread()
		d.flag(removed, gone)
	}
	admitted := record.Digest("key3")
	run(t, NoFalseAlarm, []twist{
		{"a key that its sponsor never admitted", "had been removed", func(s *story, bad bool) { tell(s, false, pick(bad, admitted, item)) }},
		{"a key that its sponsor only removed", "had been removed", func(s *story, bad bool) {
			d := s.newcomer(s.a)
			d.lost = true
			if s.a.author(record.AdmitRevision); !bad {
				s.a.flag(membership, s.a, d)
			}
			s.a.remove(d)
			s.a.flag(membership, s.a, d)
			s.a.spread()
			d.flag(removed, d)
		}},
		{"before the removal", "had been removed", func(s *story, bad bool) {
			tell(s, false, admitted)
			d := s.devices[3]
			s.wait(pick(bad, 0, -sec))
			d.flag(removed, d)
		}},
	})
	run(t, Converged, []twist{
		{"after it should have finished", "never finished pairing", func(s *story, bad bool) { tell(s, bad, admitted) }},
	})
}

func TestActsAheadOfTheirParents(t *testing.T) {
	run(t, NoLoss, []twist{{"a grant from a device that was only told", "lost the value", func(s *story, bad bool) {
		s.a.together(func() { s.a.remove(s.c); s.a.author(keysRevision) })
		s.a.put()
		s.wait(sec)
		d := s.newcomer(s.b)
		s.b.admit(d)
		s.wait(sec)
		s.a.flag(membership, s.b, pick(bad, d, s.c))
		s.a.author(keysRevision)
		d.hear(s.a)
		d.flag(diverged, s.a)
		d.put()
		d.spread()
		s.a.flag(diverged, d)
	}}})
	run(t, Authentic, []twist{{"an admission that the remover was told of", "applied", func(s *story, bad bool) {
		d := s.newcomer(s.c)
		s.c.admit(d)
		if s.wait(sec); !bad {
			s.a.flag(membership, s.c, d)
		}
		s.a.remove(s.c)
		s.b.hear(s.a)
		s.wait(5 * sec)
		d.hear(s.a)
		d.flag(diverged, s.a)
		d.put()
		d.spread()
		s.a.flag(diverged, d)
	}}})
}

func TestANewcomerThatNeverGotTheVault(t *testing.T) {
	run(t, NoLoss, []twist{{"shows nothing", "lost the value", func(s *story, bad bool) {
		s.a.remove(s.c)
		s.b.hear(s.a)
		s.c.put()
		d := s.newcomer(s.c)
		d.hear(s.c)
		if s.c.author(record.AdmitRevision); bad {
			d.hear(s.c)
		}
		d.log(&record.Joined{Key: d.key})
		s.end()
		d.final.Values = nil
	}}, {"or else everything", "lost the value", func(s *story, bad bool) {
		s.a.remove(s.c)
		s.b.hear(s.a)
		s.c.put()
		d := s.newcomer(s.c)
		d.hear(s.c)
		s.c.author(record.AdmitRevision)
		d.log(&record.Joined{Key: d.key})
		s.end()
		if d.final.Values = nil; bad {
			d.final.Values = []record.Value{{Record: secret}}
		}
	}}})
}

func TestASuspendedDeviceRemovesNobody(t *testing.T) {
	run(t, Converged, []twist{{"its target still owes a survivor's due", "ended without", func(s *story, bad bool) {
		s.a.remove(s.c)
		s.b.hear(s.a)
		d := s.newcomer(s.c)
		s.c.admit(d)
		d.remove(s.b)
		if s.a.put(); !bad {
			s.b.hear(s.a)
		}
	}}})
}
