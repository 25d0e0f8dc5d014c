package replica

import (
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// A store's age misses the time for which a device is off, so by that alone one that is seldom used would keep its attic
// for months. The 30 days therefore also end by the calendar, if two clocks say so: this device's, which may jump, and a
// peer's, which may be a thief's.

const (
	// witnessWindow is how far a peer's latest word may be from this device's clock. It can lie in a mailbox for a week.
	witnessWindow = 7 * day
	// objectionSkew is how far behind a peer's clock must have been measured, to put this device's in doubt.
	objectionSkew = day
)

// atticDatesKey holds the Date of each atticEntry, by its name.
var atticDatesKey = []byte("attic dates")

// clockReading is what a peer has last said the time is, and how far ahead its clock was measured to be.
type clockReading struct {
	said int64
	skew time.Duration
}

// timeBounds returns the time that has surely come, or 0 if no peer bears this device's clock out, and the latest that it may be.
func timeBounds(wall int64, peers []clockReading) (surely, atMost int64) {
	atMost, objected := wall, false
	for _, p := range peers {
		if time.UnixMilli(p.said).Sub(time.UnixMilli(wall)).Abs() <= witnessWindow {
			surely = max(surely, min(p.said, wall))
		}
		atMost, objected = max(atMost, p.said), objected || p.skew < -objectionSkew
	}
	if objected {
		return 0, atMost
	}
	return surely, atMost
}

func (r *Replica) timeBounds() (surely, atMost int64) {
	var peers []clockReading
	for _, p := range r.peers {
		peers = append(peers, clockReading{p.Stated.Time, p.knownSkew()})
	}
	return timeBounds(r.wall, peers)
}

// left returns how much longer an entry is kept, given the store's age and the time that has surely come.
func (e atticEntry) left(age, surely int64) time.Duration {
	passed := age - e.Age
	if e.Date != 0 && surely > e.Date {
		passed = max(passed, surely-e.Date)
	}
	return AtticFor - time.Duration(min(passed, AtticFor.Milliseconds()))*time.Millisecond
}

// atticExpiry returns the test of whether an entry's time is up.
func (r *Replica) atticExpiry() func(atticEntry) bool {
	surely, _ := r.timeBounds()
	return func(e atticEntry) bool { return e.Age != notYet && e.left(r.state.Age, surely) <= 0 }
}

func (r *Replica) atticExpires() bool { return len(r.attic) > 0 && slices.ContainsFunc(r.attic, r.atticExpiry()) }

// dateAttic dates the entries whose time has begun. It takes the latest that any clock says, so that a slow one shortens nothing.
func (r *Replica) dateAttic() {
	_, now := r.timeBounds()
	dates, before := map[string]int64{}, r.atticDates()
	for i := range r.attic {
		if e := &r.attic[i]; e.Age != notYet {
			if e.Date == 0 {
				e.Date = now - (r.state.Age - e.Age)
			}
			dates[e.Name] = e.Date
		}
	}
	if !maps.Equal(dates, before) {
		r.put(kv.Meta, atticDatesKey, format.Encode(dates))
	}
}

func (r *Replica) atticDates() (dates map[string]int64) {
	if data := r.optional(atticDatesKey); data != nil && format.DecodeStored(data, &dates) != nil {
		r.fail(kv.ErrDamaged)
	}
	return dates
}
