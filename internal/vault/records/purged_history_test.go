package records

import (
	"fmt"
	"testing"
)

// restoredAcrossPurgedHistory returns a pair whose second has deleted and restored a record while the first purged its history.
func restoredAcrossPurgedHistory(t *testing.T, behind bool) (a, b *device) {
	a, b = pair(t)
	if a.set("site", "password", "second"); !behind {
		meet(a, b)
	}
	a.purgeHistory("site")
	b.remove("site")
	b.restore("site")
	meet(a, b)
	return a, b
}

func (d *device) purgeHistory(path string) {
	d.save(d.PurgeHistory(d.now, d.random, must(d.Get(path)).Version))
}

func TestARestoreThatCrossesThePurgeOfAHistoryRecallsNothingUnseen(t *testing.T) {
	for _, behind := range []bool{false, true} {
		a, b := restoredAcrossPurgedHistory(t, behind)
		a.compact()
		for _, d := range []*device{a, b} {
			d.want("site", "username", "me", "password", "second")
			d.wantCounts(1, 0, 1)
			equal(t, "held", texts(d.Held()), []string{"first"})
			equal(t, "history", d.passwordsInHistory(), []string{"second"})
		}
		b.discard(b.Held()...)
		meet(a, b)
		for _, d := range []*device{a, b} {
			d.want("site", "username", "me", "password", "second")
			d.wantCounts(1, 0, 0)
			equal(t, "keeps the discarded password", d.keeps("first"), false)
		}
	}
}

func TestAnAcceptedOldPasswordGoesBackToTheHistory(t *testing.T) {
	a, b := restoredAcrossPurgedHistory(t, false)
	b.accept(b.Held()...)
	meet(a, b)
	a.compact()
	for _, d := range []*device{a, b} {
		d.want("site", "username", "me", "password", "second")
		d.wantCounts(1, 0, 0)
		equal(t, "history", d.passwordsInHistory(), []string{"second", "first"})
	}
	a.purgeHistory("site")
	equal(t, "keeps it after another purge", a.keeps("first"), false)

	a, _ = restoredAcrossPurgedHistory(t, false)
	a.choose(a.Held()...)
	a.want("site", "username", "me", "password", "first")
	a.wantCounts(1, 0, 0)
}

func TestARestoreAfterThePurgeOfAHistoryHoldsNothing(t *testing.T) {
	a, b := pair(t)
	for range 5 {
		a.set("site", "pin", fmt.Sprint(a.now))
	}
	a.purgeHistory("site")
	b.set("site", "note", "crosses it")
	meet(a, b)
	a.remove("site")
	a.restore("site")
	a.set("site", "password", "second")
	a.wantCounts(1, 0, 0)
	a.set("site", "note", "later")
	a.wantCounts(1, 0, 0)
	a.State = load(t, a.batches)
	a.wantCounts(1, 0, 0)
	equal(t, "history", a.passwordsInHistory(), []string{"second", "first"})
}

func TestAHeldEditsClockHasNoSayInThePurgeOfAHistory(t *testing.T) {
	for _, clock := range []uint64{50, maxClock} {
		a, b := pair(t)
		thief := a.robbedAt(clock)
		a.discard(a.Held()...)
		a.purgeHistory("site")
		equal(t, "the vault's clock has followed", a.clock >= clock, false)

		for range 3 { // more than the discarding has added
			b.set("elsewhere", "password", fmt.Sprint(b.now))
		}
		b.set("site", "password", "meanwhile")
		b.set("site", "password", "newest")
		a.receive(b.batches...)
		equal(t, "values, the shown one first", texts(a.Conflicts()[0].Values), []string{"newest", "first"})
		a.set("site", "password", "settled")
		want := []string{"settled", "newest", "meanwhile", "first"}
		equal(t, "history", a.passwordsInHistory(), want)

		a.hold(thief, thief.seq)
		equal(t, "history once the held edits apply", a.passwordsInHistory(), want)
	}
}

func TestAHeldEditsClockTakesNoHistoryFromWhatOutlivesAPurge(t *testing.T) {
	for _, clock := range []uint64{50, maxClock} {
		a, b := pair(t)
		thief := a.robbedAt(clock)
		a.purge("site")
		b.set("site", "password", "meanwhile")
		a.receive(b.batches...)
		a.set("site", "password", "later")
		a.set("site", "password", "latest")
		want := []string{"latest", "later", "meanwhile"}
		equal(t, "history", a.passwordsInHistory(), want)

		a.hold(thief, thief.seq)
		equal(t, "history once the held edits apply", a.passwordsInHistory(), want)
		equal(t, "keeps the thief's", a.keeps("thief"), false)
	}
}

// robbedAt gives d two held passwords from a device whose clock is ahead, and returns that device.
func (d *device) robbedAt(clock uint64) *device {
	thief := newDevice(d.t, 9)
	thief.receive(d.batches...)
	thief.clock = clock
	thief.set("site", "password", "replaced by the thief")
	thief.set("site", "password", "the thief's")
	d.receive(thief.batches...)
	d.hold(thief, 0)
	return thief
}
