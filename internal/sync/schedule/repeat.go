package schedule

import "slices"

// holdRepeats puts off the requests whose answers may still be on their way. Of a peer's, only the latest is kept.
func (s *Scheduler) holdRepeats() {
	for _, p := range s.peers.All {
		for purpose, r := range p.Held {
			if r == nil || s.peers.MustWait(*r) {
				continue
			}
			p.Held[purpose] = nil
			// A peer that has spoken since has probably had the first answer.
			if r.Stated.Counter == p.Known.Stated.Counter || r.Superseded {
				s.queue(*r)
			}
		}
	}
	s.speaker.greetings, s.serving.pulls = slices.DeleteFunc(s.speaker.greetings, s.peers.HoldRepeat), slices.DeleteFunc(s.serving.pulls, s.peers.HoldRepeat)
}
