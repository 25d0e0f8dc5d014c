package delivery

import (
	"testing"
	"time"
)

// A crowd gets its leases back at one moment. Each device must return to a time of its own.
func TestTheBeatKeepsItsPhaseThroughAnOutage(t *testing.T) {
	for outage := time.Minute; outage < time.Minute+askEvery; outage += 5 * time.Second {
		r, _ := awake(t)
		r.pass(2 * askEvery)
		before := r.beatAt
		r.lose, r.noTCP = loseAll, true
		r.pass(outage)
		r.lose, r.noTCP = nil, false
		r.pass(5 * askEvery)
		r.expect(r.hasLease() && r.beatAt > before && (r.beatAt-before)%askEvery == 0, "after %v the beat moved by %v", outage, (r.beatAt-before)%askEvery)
	}
}
