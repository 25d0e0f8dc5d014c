package replica

import (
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

// timeBounds returns the time that has surely come, and the latest that it may be. Both are 0 unless peers bear this device's clock out.
func timeBounds(wall int64, peers []clockReading) (surely, atMost int64) {
	for _, p := range peers {
		if p.skew < -objectionSkew {
			return 0, 0
		}
		if time.UnixMilli(p.said).Sub(time.UnixMilli(wall)).Abs() <= witnessWindow {
			surely, atMost = max(surely, min(p.said, wall)), max(atMost, p.said, wall)
		}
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

func (e atticEntry) expired(age, surely int64) bool {
	return e.Age != notYet && e.left(age, surely) <= 0
}

func (e atticEntry) undated() bool { return e.Age != notYet && e.Date == 0 }

// atticIsDue reports whether a peer's word lets an entry be dated or ended.
func (r *Replica) atticIsDue() bool {
	if len(r.attic) == 0 {
		return false
	}
	surely, _ := r.timeBounds()
	return surely != 0 && slices.ContainsFunc(r.attic, func(e atticEntry) bool { return e.undated() || e.expired(r.state.Age, surely) })
}

// dateAttic dates the entries whose time has begun, once the time is known. So a slow clock shortens nothing.
func (r *Replica) dateAttic() {
	if _, now := r.timeBounds(); now != 0 && slices.ContainsFunc(r.attic, atticEntry.undated) {
		for i, e := range r.attic {
			if e.undated() {
				r.attic[i].Date = max(now-(r.state.Age-e.Age), 1)
			}
		}
		r.saveAttic()
	}
}

func (r *Replica) saveAtticDates() {
	dates := map[string]int64{}
	for _, e := range r.attic {
		dates[e.Name] = e.Date
	}
	r.put(kv.Meta, atticDatesKey, format.Encode(dates))
}

func (r *Replica) atticDates() (dates map[string]int64) {
	if data := r.optional(atticDatesKey); data != nil && format.DecodeStored(data, &dates) != nil {
		r.fail(kv.ErrDamaged)
	}
	return dates
}
