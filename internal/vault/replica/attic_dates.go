package replica

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// A store's age misses the time for which a device is off, so by that alone one that is seldom used would keep its attic
// for months. The 30 days therefore also end by the calendar, if every device's clock says so: this one's may jump, and a
// peer's may be a thief's.

// witnessWindow is how near to this device's clock some peer's latest word must be. It can lie in a mailbox for a week.
const witnessWindow = 7 * local.Day

// atticDatesKey holds the Date of each atticEntry, by its name.
var atticDatesKey = []byte("attic dates")

// timeBounds returns the time that has surely come, and the latest that it may be. Both are 0 unless a peer bears this device's clock out.
func (r *Replica) timeBounds() (surely, atMost int64) {
	witnessed := false
	surely, atMost = r.local.Wall, r.local.Wall
	for _, p := range r.peers.All() {
		said := p.Stated.Time
		surely, atMost = min(surely, said), max(atMost, said)
		witnessed = witnessed || time.UnixMilli(said).Sub(time.UnixMilli(r.local.Wall)).Abs() <= witnessWindow
	}
	// While edits are missing, the attic may have their last copy, and the owner gets the longer time to take them back.
	if !witnessed || len(r.checkpoints.DoingWithout()) > 0 {
		return 0, 0
	}
	return surely, atMost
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
	surely, now := r.timeBounds()
	expired := func(e atticEntry) bool { return e.expired(r.state.Age, surely) }
	return now != 0 && (slices.ContainsFunc(r.attic, atticEntry.undated) || slices.ContainsFunc(r.attic, expired) && !r.atticAwaitsAgreement())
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
	r.tx.Put(kv.Meta, atticDatesKey, format.Encode(dates))
}

func (r *Replica) atticDates() (dates map[string]int64) {
	if data := r.tx.Optional(atticDatesKey); data != nil && format.DecodeStored(data, &dates) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	return dates
}
