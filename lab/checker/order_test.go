package checker

import (
	"testing"

	"keystead.example/keystead/lab/record"
)

func TestAForkIsFlaggedInTheStepThatShowsIt(t *testing.T) {
	publish := func(d, about *toy) { d.log(&record.Published{Kind: diverged, Devices: []record.Hash{about.key}}) }
	// Each side returns a device that has just been shown the fork, and its peer.
	sides := map[string]func(s *story) (d, peer *toy){
		"first": func(s *story) (d, peer *toy) {
			publish(s.b, s.a)
			return s.a, s.b
		},
		"second": func(s *story) (d, peer *toy) {
			publish(s.a, s.b)
			s.b.hear(s.a)
			return s.b, s.a
		},
	}
	for name, side := range sides {
		shown := func(then func(d, peer *toy, bad bool)) func(*story, bool) {
			return func(s *story, bad bool) {
				s.a.put()
				s.b.put()
				s.a.hear(s.b)
				d, peer := side(s)
				then(d, peer, bad)
				d.spread()
			}
		}
		around := func(step func(d *toy)) func(*story, bool) {
			return shown(func(d, peer *toy, bad bool) {
				if !bad {
					publish(d, peer)
				}
				step(d)
				d.wait(ms)
				publish(d, peer)
				d.flag(diverged, peer)
			})
		}
		t.Run(name, func(t *testing.T) {
			run(t, ForkFlagged, []twist{
				{"after the next exchange", "before its next step", around(func(d *toy) { d.hear(d.c) })},
				{"after the next save", "before its next step", around(func(d *toy) { d.put() })},
				{"a slow device, and not a slow reader", "published +6.000, read +12.000", shown(func(d, peer *toy, bad bool) {
					d.wait(pick(bad, 0, 6*sec))
					publish(d, peer)
					d.wait(6 * sec)
					d.flag(diverged, peer)
				})},
				{"missing", "published never, read never", shown(func(d, peer *toy, bad bool) { publish(d, pick(bad, peer, d.c)) })},
			})
		})
	}
}
