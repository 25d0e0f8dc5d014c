package records_test

import (
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// purgeByClockOverAGap has a phone replace "early" while a laptop, which has forgotten part of its own history, purges as 0.6.0 did.
// The result has both sides, by a checkpoint of each.
func purgeByClockOverAGap(t *testing.T, laptopSawIt bool) *recordstest.Device {
	laptop, phone := recordstest.Pair(t)
	if phone.Set("site", "password", "early"); laptopSawIt {
		recordstest.Meet(laptop, phone)
	}
	phone.Set("site", "password", "last")
	for i := range 20 {
		laptop.Set("site", "password", fmt.Sprint("seen ", i))
	}
	bases := []records.Base{recordstest.ShallowCheckpoint(t, laptop.Batches), recordstest.Checkpoint(t, phone.Batches)}
	laptop.CompactShallow()
	laptop.Save(edit.Draft(laptop.State, laptop.Now, laptop.Random, func(e *edit.Editor) error { e.PurgeByClock(laptop.Lookup("site")); return nil }))
	d := recordstest.NewDevice(t, 30)
	d.State, d.Now = recordstest.Load(t, recordstest.Above(slices.Concat(laptop.Batches, phone.Batches), bases...), bases...), laptop.Now
	return d
}

func TestAPurgeByAClockEndsOnlyWhatItSawBehindAGap(t *testing.T) {
	recordstest.Equal(t, "keeps what it never saw", purgeByClockOverAGap(t, false).Keeps("early"), true)
	recordstest.Equal(t, "keeps what it saw", purgeByClockOverAGap(t, true).Keeps("early"), false)
}

// keepsHeldPast has a laptop purge as 0.6.0 did, before or after it gets a held password and the held one that replaced it.
func keepsHeldPast(t *testing.T, laptopSawThem bool) bool {
	laptop, phone := recordstest.Pair(t)
	phone.Set("site", "password", "early")
	phone.Set("site", "password", "last")
	for i := range 5 {
		laptop.Set("site", "password", fmt.Sprint("seen ", i))
	}
	hear := func() {
		laptop.Receive(phone.Batches...)
		laptop.Hold(phone, 0)
	}
	if laptopSawThem {
		hear()
	}
	laptop.Save(edit.Draft(laptop.State, laptop.Now, laptop.Random, func(e *edit.Editor) error { e.PurgeByClock(laptop.Lookup("site")); return nil }))
	hear()
	return laptop.Keeps("early")
}

func TestAPurgeByAClockSparesAReplacedHeldValueThatItNeverSaw(t *testing.T) {
	recordstest.Equal(t, "keeps what it saw", keepsHeldPast(t, true), false)
	recordstest.Equal(t, "keeps what it never saw", keepsHeldPast(t, false), true)
}
