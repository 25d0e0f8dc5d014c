package keystead_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestACopiedMachineIsNotItsOriginal(t *testing.T) {
	// The copy is a device of its own, and the original has then paired another.
	story := func(name string, tell func(w *world, original, copied *device)) {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 1)
			original := w.fleet(1)[0]
			w.set(original, "bank", "first")
			copied := w.copyFolder(original)
			w.openLocked(copied)
			w.ok(errors.Join(copied.Unlock(passphrase), copied.Renew("copy", passphrase, true)))
			original.Connect()
			copied.Connect()
			w.converge(original, copied)
			w.set(original, "shop", "by the original")
			w.set(copied, "mail", "by the copy")
			w.converge(original, copied, w.pair(original, w.blank(), "third"))
			tell(w, original, copied)
		})
	}
	unvouched := func(w *world, d *device) (names []string) {
		for _, doubt := range w.status(d).Doubts {
			if doubt.Reason == keystead.DoubtUnvouched {
				names = append(names, doubt.Device)
			}
		}
		return names
	}
	onlyTheCopysEdit := func(w *world, d *device) {
		w.Helper()
		recent, err := d.RecentChanges(time.Time{}, "copy")
		if w.ok(err); len(recent.Edits) != 1 || recent.Edits[0].Path != "mail" {
			w.Fatalf("the copy is said to have made %+v", recent.Edits)
		}
	}
	story("the copy does not vouch for what a stolen original has paired", func(w *world, _, copied *device) {
		w.ok(copied.RemoveDevice("d0"))
		if names := unvouched(w, copied); !slices.Equal(names, []string{"third"}) {
			w.Fatalf("the devices in doubt are %q", names)
		}
	})
	subtest(t, "nor if that removal is the first thing that it does", func(t *testing.T) {
		w := newWorld(t, 1, 1)
		copied := w.copyFolder(w.fleet(2)[0])
		w.openLocked(copied)
		w.ok(errors.Join(copied.Unlock(passphrase), copied.Renew("copy", passphrase, true), copied.RemoveDevice("d0")))
		if names := unvouched(w, copied); !slices.Equal(names, []string{"d1"}) {
			w.Fatalf("the devices in doubt are %q", names)
		}
	})
	story("a stolen copy is not blamed for the original's edits or pairings", func(w *world, original, _ *device) {
		plan, err := original.PlanRemoval("copy", false)
		if w.ok(errors.Join(err, original.RemoveDevice("copy"))); len(plan.Stays) > 0 || unvouched(w, original) != nil {
			w.Fatalf("paired through the copy: %v, and in doubt: %q", plan.Stays, unvouched(w, original))
		}
		onlyTheCopysEdit(w, original)
	})
	story("a thief who removes the original with its copy sheds no blame", func(w *world, original, copied *device) {
		owner := w.pair(original, w.blank(), "owner")
		w.converge(original, copied, owner)
		w.ok(copied.RemoveDevice("d0"))
		w.converge(copied, owner)
		w.ok(owner.RemoveDevice("copy"))
		recent, err := owner.RecentChanges(time.Time{}, "copy")
		if w.ok(err); len(recent.Edits) != 3 || !slices.Equal(unvouched(w, owner), []string{"third"}) {
			w.Fatalf("the copy is said to have made %+v, and the devices in doubt are %q", recent.Edits, unvouched(w, owner))
		}
	})
	story("nor if he has another device remove it", func(w *world, original, copied *device) {
		owner, helper := w.pair(original, w.blank(), "owner"), w.pair(original, w.blank(), "helper")
		w.converge(original, copied, owner, helper)
		w.ok(helper.RemoveDevice("d0"))
		w.converge(helper, copied, owner)
		w.ok(owner.RemoveDevice("copy"))
		recent, err := owner.RecentChanges(time.Time{}, "copy")
		if w.ok(err); len(recent.Edits) != 3 || !slices.Contains(unvouched(w, owner), "helper") {
			w.Fatalf("the copy is said to have made %+v, and the devices in doubt are %q", recent.Edits, unvouched(w, owner))
		}
	})
	story("a copy is not blamed for an original that the owner has removed", func(w *world, original, copied *device) {
		owner := w.pair(original, w.blank(), "owner")
		w.converge(original, copied, owner)
		w.ok(owner.RemoveDevice("d0"))
		onlyTheCopysEdit(w, owner)
	})
	story("nor the doubt, if he does that with a device that he has paired", func(w *world, original, copied *device) {
		next := w.pair(original, w.blank(), "next")
		w.ok(next.RemoveDevice("d0"))
		w.converge(next, copied)
		w.ok(copied.RemoveDevice("next"))
		recent, err := copied.RecentChanges(time.Time{}, "next")
		if w.ok(err); len(recent.Edits) > 0 || !slices.Equal(unvouched(w, copied), []string{"third"}) {
			w.Fatalf("it is said to have made %+v, and the devices in doubt are %q", recent.Edits, unvouched(w, copied))
		}
	})
	story("a copy is not blamed once the paper key has given the original new keys", func(w *world, original, _ *device) {
		w.ok(original.Close())
		var err error
		recovery := keystead.Recovery{PaperKey: w.paper, Name: "d0", Passphrase: passphrase, KeepOthers: true}
		original.Vault, err = keystead.Recover(w.context(original), original.options, vouched(recovery), nil)
		w.ok(err)
		onlyTheCopysEdit(w, original)
	})
}
