package keystead_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/kv"
)

// The laptop leaves an edit for a phone that is off, and is then lost. Its backup is older than the edit.
func TestARecoveryFromABackupReadsWhatItsWriterHadLeft(t *testing.T) {
	for name, story := range map[string]struct {
		recovery keystead.Recovery
		// forgotten says that the phone has confirmed an edit since the backup, so that no slot has the left one's parent.
		forgotten, held bool
	}{
		"alone":                     {held: true},
		"with the phone":            {recovery: keystead.Recovery{KeepOthers: true, Keep: []string{"d1"}}, held: true},
		"with the laptop left in":   {recovery: keystead.Recovery{KeepOthers: true}},
		"without the edit's parent": {forgotten: true, held: true},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				c := newCommunity(t, 1, 1)
				all := c.devices(2)
				laptop, phone := all[0], all[1]
				c.set(laptop, "bank", "old")
				c.turns(laptop, phone)
				backup := c.backupOf(laptop)
				if story.forgotten {
					c.set(laptop, "bank", "confirmed")
					c.turns(laptop, phone)
				}
				c.set(laptop, "bank", "left")
				c.turn(laptop)
				c.ok(laptop.Close())

				recovered := c.recovered(backup, story.recovery)
				c.turns(recovered)
				if !story.held {
					c.expect(recovered, "bank", "left")
					phone.Connect()
					recovered.Connect()
					c.converge(phone, recovered)
					time.Sleep(time.Minute) // Erasing a key is upkeep, which follows.
					c.expectNoOpeningKey(recovered)
					return
				}
				c.expect(recovered, "bank", "old")
				held, err := recovered.Held()
				if c.ok(err); !slices.ContainsFunc(held, func(v keystead.Value) bool { return v.Value == "left" }) {
					t.Errorf("the left edit is not held: %+v", held)
				}
			})
		})
	}
}

// expectNoOpeningKey closes a device. A thief who gets it must not read the letters of one that is still paired.
func (c *community) expectNoOpeningKey(d *device) {
	c.ok(d.Close())
	folder, err := store.Lock(d.options.Dir, false)
	c.ok(err)
	s, err := folder.Open()
	c.ok(err)
	for _, entry := range []string{"backup opening key", "earlier link keys"} {
		value, err := s.Get(kv.Meta, []byte(entry))
		if c.ok(err); value != nil {
			c.Errorf("the store still has its %s", entry)
		}
	}
	c.ok(errors.Join(s.Close(), folder.Unlock()))
}

// The first recovered device is lost before it has synced, and its own backup is all that is left. That has no key
// for the laptop's slot, so only the paper key opens it.
func TestASecondRecoveryKeepsWhatTheFirstHadYetToRead(t *testing.T) {
	virtual(t, testASecondRecoveryKeepsWhatTheFirstHadYetToRead)
}

func testASecondRecoveryKeepsWhatTheFirstHadYetToRead(t *testing.T) {
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	laptop := all[0]
	c.set(laptop, "bank", "old")
	c.turns(all...)
	backup := c.backupOf(laptop)
	c.set(laptop, "bank", "left")
	c.turn(laptop)
	c.ok(laptop.Close())

	first := c.recovered(backup, keystead.Recovery{})
	backup = c.backupOf(first)
	c.ok(first.Close())
	second := c.recovered(backup, keystead.Recovery{})
	c.turns(second)
	if doubts := c.status(second).Doubts; len(doubts) != 1 || doubts[0].Reason != keystead.DoubtSealed {
		t.Errorf("its doubts are %v", doubts)
	}
}
