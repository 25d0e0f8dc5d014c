package replica_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica"
)

// tellRemovals gives a device the removals that ride along in a letter, and none of the history that leads to them.
func (d *device) tellRemovals(to *device) {
	d.send(to, d.Enclose(new(format.Letter), d.Offers.UrgentActs([]*replica.Peer{d.peer(to)}), nil))
}

func (d *device) putMany(prefix string, count int) {
	for i := range count {
		d.edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, d.vault.wall, rand.Reader, edit.Change{Path: prefix, Set: map[string]string{"password": fmt.Sprint(i)}})
		})
	}
}

func (d *device) expectHeld(paths ...string) {
	d.vault.Helper()
	state, err := d.Records()
	d.vault.ok(err)
	var held []string
	for _, v := range state.Held() {
		held = append(held, v.Path)
	}
	if slices.Sort(held); !slices.Equal(slices.Compact(held), paths) {
		d.vault.Errorf("%s holds %v, not %v", d.keys.Identity.Name, held, paths)
	}
}

// The tablet is 5,000 edits behind, and the nas a few more than it has said. Neither ever gets the tip.
func TestARemovalAloneProvesItsCut(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 4)
	laptop, phone, tablet, nas := d[0], d[1], d[2], d[3]
	phone.put("bank")
	meet(d...)
	phone.putMany("busy", 4900)
	meet(laptop, phone, nas)
	phone.put("mail")
	phone.tell(nas)
	thief := phone.reopened()
	thief.put("evil")
	thief.tell(nas)
	phone.putMany("busy", 100)
	meet(laptop, phone)
	laptop.removes(phone.ID())
	for _, behind := range []*device{tablet, nas} {
		laptop.tellRemovals(behind)
		if behind.peer(phone) != nil || behind.Removals.Provisional() != nil {
			t.Fatalf("%s has not heard of the removal, or waits for more", behind.keys.Identity.Name)
		}
	}
	tablet.reopened().expect("bank")
	tablet.expectHeld()
	nas.reopened().expect("bank", "mail")
}

func TestLinksDoNotCrowdRemovalsOutOfALetter(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 5)
	laptop, sleeper, stolen := d[0], d[1], d[2:]
	for _, s := range stolen {
		s.putMany(s.keys.Identity.Name, format.MaxCutLinks)
		meet(laptop, s)
		laptop.removes(s.ID())
	}
	laptop.tellRemovals(sleeper)
	if len(sleeper.Peers()) != 1 {
		t.Errorf("one letter has left %d peers", len(sleeper.Peers()))
	}
}

func TestARenewalHoldsNoneOfItsFoldersEdits(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	laptop, nas, tablet := d[0], d[1], d[2]
	laptop.put("synced")
	meet(d...)
	laptop.put("on the nas")
	laptop.tell(nas)
	laptop.putMany("local-only", format.MaxCutLinks+1)
	laptop.renew()
	laptop.put("between")
	laptop.renew()
	laptop.tellRemovals(tablet)
	tablet.expect("synced")
	meet(d...)
	for _, each := range d {
		each.expect("synced", "on the nas", "local-only", "between")
		each.expectHeld()
	}
}

// An earlier release has erased the phone's edit after a week, and would have kept it for having come in time.
func TestAnEditThatWasErasedOnATimeoutIsHeldPastAnExactCut(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	phone, nas, tablet := d[0], d[1], d[2]
	phone.put("bank")
	phone.purgeAndWaitWith(nas)
	v.timeout = false
	nas = nas.reopened()
	nas.expect("bank")
	tablet.removes(phone.ID())
	for range 4 {
		meet(tablet, nas)
		for _, each := range []*device{tablet, nas} {
			each.Upkeep(false)
			each.Aside.WriteCheckpoint()
			each.commit()
		}
	}
	for _, each := range []*device{tablet, nas} {
		if each.expectNo("bank"); len(each.heldAt("bank")) == 0 || each.hasKept() {
			t.Errorf("%s does not hold the edit", each.keys.Identity.Name)
		}
	}
}
