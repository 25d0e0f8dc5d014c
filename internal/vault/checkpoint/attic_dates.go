package checkpoint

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

// AtticDatesKey holds the Date of each AtticFile, by its name.
var AtticDatesKey = []byte("attic dates")

// TimeBounds returns the time that has surely come, and the latest that it may be. Both are 0 unless a peer bears this device's clock out.
func (at *Attic) TimeBounds() (surely, atMost int64) {
	witnessed := false
	surely, atMost = at.local.Wall, at.local.Wall
	for _, p := range at.peers.All() {
		said := p.Stated.Time
		surely, atMost = min(surely, said), max(atMost, said)
		witnessed = witnessed || time.UnixMilli(said).Sub(time.UnixMilli(at.local.Wall)).Abs() <= witnessWindow
	}
	// While edits are missing, the attic may have their last copy, and the owner gets the longer time to take them back.
	if !witnessed || len(at.checkpoints.DoingWithout()) > 0 || at.SteppedBack != nil && at.SteppedBack() {
		return 0, 0
	}
	return surely, atMost
}

// left returns how much longer an entry is kept, given the store's age and the time that has surely come.
func (e AtticFile) left(age, surely int64) time.Duration {
	passed := age - e.Age
	if e.Date != 0 && surely > e.Date {
		passed = max(passed, surely-e.Date)
	}
	return AtticKeptFor - time.Duration(min(passed, AtticKeptFor.Milliseconds()))*time.Millisecond
}

func (e AtticFile) Expired(age, surely int64) bool {
	return e.Age != NotYet && e.left(age, surely) <= 0
}

func (e AtticFile) Undated() bool { return e.Age != NotYet && e.Date == 0 }

// Date dates the entries whose time has begun, once the time is known. So a slow clock shortens nothing.
func (at *Attic) Date() {
	if _, now := at.TimeBounds(); now != 0 && slices.ContainsFunc(at.files, AtticFile.Undated) {
		for i, e := range at.files {
			if e.Undated() {
				at.files[i].Date = max(now-(at.age()-e.Age), 1)
			}
		}
		at.Save()
	}
}

func (at *Attic) saveAtticDates() {
	dates := map[string]int64{}
	for _, e := range at.files {
		dates[e.Name] = e.Date
	}
	at.local.Tx.Put(kv.Meta, AtticDatesKey, format.Encode(dates))
}

func (at *Attic) atticDates() (dates map[string]int64) {
	if data := at.local.Tx.Optional(AtticDatesKey); data != nil && format.DecodeStored(data, &dates) != nil {
		at.local.Tx.Fail(kv.ErrDamaged)
	}
	return dates
}
