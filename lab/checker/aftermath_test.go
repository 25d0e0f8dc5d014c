package checker

import "testing"

func TestAMissedFlagIsTraced(t *testing.T) {
	meet := func(s *story) {
		s.a.put()
		s.b.put()
		s.a.hear(s.b)
		s.a.flag(diverged, s.b)
		s.c.hear(s.a)
		s.b.hear(s.a)
	}
	run(t, ForkFlagged, []twist{
		{"late", "+6.000, before that never; device 1 found itself [+0.000 behind]; device 0 found itself [-0.020 forked]", func(s *story, bad bool) {
			meet(s)
			s.wait(pick(bad, 0, 6*sec))
			s.b.flag(diverged, s.a)
		}},
		{"missing", "never, before that never", func(s *story, bad bool) {
			meet(s)
			s.b.flag(diverged, pick(bad, s.a, s.c))
		}},
	})
}
