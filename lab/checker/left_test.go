package checker

import (
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

func TestALeftEditOutlastsItsAuthor(t *testing.T) {
	const says = "had left in the mailboxes"
	// lose has a save while its peers are off, stay online for a time, and be wiped.
	lose := func(s *story, stays time.Duration) *toyRevision {
		s.b.online(false)
		s.c.online(false)
		r := s.a.put()
		s.wait(stays)
		s.a.wipe()
		s.b.online(true)
		s.c.online(true)
		s.b.remove(s.a)
		s.c.hear(s.b)
		return r
	}
	run(t, NoLoss, []twist{
		{"it had its 30 s", says, func(s *story, bad bool) { lose(s, pick(bad, 29*sec, 31*sec)) }},
		{"the mailbox kept its disk", says, func(s *story, bad bool) {
			lose(s, 31*sec)
			kind := pick(bad, record.Wipe, record.Kill)
			s.lab(mailbox, &record.Fault{Kind: kind})
			s.wait(sec)
			s.lab(mailbox, &record.Healed{Kind: kind})
		}},
		{"a survivor has never had it", says, func(s *story, bad bool) {
			s.c.online(false)
			s.a.put()
			s.b.hear(s.a)
			if !bad { // All have confirmed it, so it is left no longer.
				s.c.hear(s.a)
			}
			s.wait(31 * sec)
			s.a.wipe()
			s.b.wipe()
			s.c.restart(&record.Fault{Kind: record.Restore}, 0)
			s.c.flag(restored, s.c)
			s.c.online(true)
		}},
		{"it is not held", says, func(s *story, bad bool) {
			r := lose(s, 31*sec)
			s.doctor(func(f *record.Final) {
				if !bad {
					f.Values = append(f.Values, record.Value{Record: item, Write: r.edit.Writes[0], State: record.Held})
				}
			})
		}},
	})
}
