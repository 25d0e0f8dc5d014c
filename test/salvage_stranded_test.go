package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/kv"
)

// strandedBy closes a device, and returns a salvaged copy that has lost one edit of its own, made just before some others.
func (w *world) strandedBy(d *device, others func()) *device {
	w.set(d, "unrelated", "lost")
	w.ok(d.Close())
	body := w.lastBody(d)
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	others()
	w.ok(d.Close())
	f := w.filesOf(d)
	f["vault.db"] = bytes.ReplaceAll(f["vault.db"], body, make([]byte, len(body)))
	salvaged, err := w.openCopy(f)
	w.ok(err)
	return salvaged
}

func TestASaveOverAStrandedValueKeepsItAndRevivesNothing(t *testing.T) {
	virtual(t, testASaveOverAStrandedValueKeepsItAndRevivesNothing)
}

func testASaveOverAStrandedValueKeepsItAndRevivesNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.set(all[0], "bank", "first")
	w.converge(all...)
	all[0].Disconnect()
	d := w.strandedBy(all[0], func() { w.set(all[0], "bank", "second") })
	w.set(d, "bank", "third")
	d.Connect()
	w.eventually("catching up", func() bool { return !w.status(d).Restored })
	w.converge(d, all[1])
	for _, d := range []*device{d, all[1]} {
		w.expect(d, "bank", "third")
		r, _ := d.Get("bank")
		past, err := d.History("bank")
		if w.ok(err); len(r.Conflicts) > 0 || !strings.Contains(fmt.Sprint(past), "second") {
			t.Errorf("the conflicts are %v, and the history is %v", r.Conflicts, past)
		}
	}
}

func TestARemovalKeepsItsTargetsStrandedEdits(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"alone": 2, "with a peer that fills the gap": 3} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(size)
			w.set(all[0], "bank", "old")
			d := w.strandedBy(all[0], func() {
				all[0].Connect()
				w.converge(all...)
				w.set(all[1], "bank", "new")
				w.converge(all...)
			})
			w.ok(all[1].Close())
			w.ok(d.RemoveDevice("d1"))
			w.expect(d, "bank", "new")
			w.reopen(d)
			d.Connect()
			w.eventually("catching up", func() bool { return !w.status(d).Restored })
			left := append([]*device{d}, all[2:]...)
			w.eventually("one head", func() bool { return w.status(d).Head == w.status(left[len(left)-1]).Head })
			for _, d := range left {
				if w.expect(d, "bank", "new"); w.status(d).Held > 0 {
					t.Error("a value is held")
				}
			}
		})
	}
}

func TestASalvagedDeviceAppliesNoEditThatARemovalHolds(t *testing.T) {
	virtual(t, testASalvagedDeviceAppliesNoEditThatARemovalHolds)
}

func testASalvagedDeviceAppliesNoEditThatARemovalHolds(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	thief, remover := all[1], all[2]
	w.set(all[0], "bank", "good")
	w.converge(all...)
	remover.Disconnect()
	w.ok(remover.RemoveDevice("d1"))
	d := w.strandedBy(all[0], func() {
		all[0].Connect()
		w.eventuallyShows(thief, "unrelated", "lost")
		w.set(thief, "bank", "evil")
		w.eventuallyShows(all[0], "bank", "evil")
	})
	w.ok(thief.Close())
	w.ok(d.RemoveDevice("d1"))
	connect(d, remover)
	w.eventually("catching up", func() bool { return !w.status(d).Restored })
	w.eventually("the edit is held", func() bool { return w.status(remover).Held > 0 })
	w.expect(remover, "bank", "good")
}

func TestPairingAgainKeepsAStrandedValue(t *testing.T) {
	virtual(t, testPairingAgainKeepsAStrandedValue)
}

func testPairingAgainKeepsAStrandedValue(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.set(all[0], "bank", "first")
	w.converge(all...)
	all[0].Disconnect()
	d := w.strandedBy(all[0], func() { w.set(all[0], "bank", "second") })
	w.set(d, "bank", "third")
	w.ok(d.Close())
	w.converge(all[1], w.pair(all[1], d, "again"))
	for _, d := range []*device{d, all[1]} {
		w.ok(w.findable(d, "bank", "second"))
		w.expect(d, "bank", "third")
		if r, _ := d.Get("bank"); r.Conflicts != nil {
			t.Error("the first value is back")
		}
	}
}

func TestASaveBeforeTheRefillReusesNoNumber(t *testing.T) {
	t.Parallel()
	for name, later := range map[string][]string{"the last edit is lost": nil, "others follow the lost one": {"mail"}} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(2)
			d := w.strandedBy(all[0], func() {
				for _, path := range later {
					w.set(all[0], path, "stranded")
				}
				all[0].Connect()
				w.converge(all...)
			})
			w.set(d, "bank", "early")
			file := w.attach(d, "scan", 20_000)
			w.reopen(d)
			if r, err := d.Get("bank"); err != nil || r.Fields["password"] != "early" || r.Sync != keystead.RecordLocalOnly {
				t.Fatalf("the save shows as %+v (%v)", r, err)
			}
			d.Lock()
			d.Connect()
			w.eventuallyShows(all[1], "bank", "early")
			w.ok(d.Unlock(passphrase))
			w.converge(d, all[1])
			w.hasAttachment(all[1], "scan", file)
			for _, d := range []*device{d, all[1]} {
				found := d.Findings()
				if slices.ContainsFunc(found, func(f keystead.Finding) bool { return f.Kind == "equivocation" }) {
					t.Errorf("a number was used twice: %v", found)
				}
			}
		})
	}
}

// Only the salvaged device has the last edit, and the peer fills the gap below it.
func TestACutOverStrandedEditsServesAPeerThatHasOnlySome(t *testing.T) {
	virtual(t, testACutOverStrandedEditsServesAPeerThatHasOnlySome)
}

func testACutOverStrandedEditsServesAPeerThatHasOnlySome(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	lost, peer := all[1], all[2]
	d := w.strandedBy(all[0], func() {
		all[0].Connect()
		w.converge(all...)
		w.set(lost, "bank", "shared")
		w.converge(all...)
		peer.Disconnect()
		w.set(lost, "mail", "last")
		w.converge(all[0], lost)
	})
	w.ok(errors.Join(lost.Close(), d.RemoveDevice("d1")))
	if w.sendBundle(d, peer); !slices.ContainsFunc(w.status(peer).Devices, func(d keystead.Device) bool { return d.State == "removed" }) {
		t.Fatal("the peer has not heard of the removal")
	}
	w.expect(peer, "bank", "shared")
	if held := w.status(peer).Held; held > 0 || w.status(peer).Unreadable > 0 {
		t.Errorf("the peer holds %d values, and has the doubts: %v", held, w.status(peer).Doubts)
	}
	connect(d, peer)
	w.eventuallyShows(peer, "mail", "last")
}

func TestDiscardingAStrandedEditsCopySparesItsOriginal(t *testing.T) {
	virtual(t, testDiscardingAStrandedEditsCopySparesItsOriginal)
}

func testDiscardingAStrandedEditsCopySparesItsOriginal(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := w.strandedBy(all[0], func() {
		all[0].Connect()
		w.converge(all...)
		w.set(all[1], "bank", "theirs")
		w.converge(all...)
	})
	w.ok(d.RenewAnyway("", passphrase))
	held, err := d.Held()
	if w.ok(err); len(held) == 0 {
		t.Fatal("no copy is held")
	}
	_, err = d.Discard(lists.Map(held, func(v keystead.Value) string { return v.ID })...)
	w.ok(err)
	d.Connect()
	w.converge(d, all[1])
	w.expect(all[1], "bank", "theirs")
	w.expect(d, "bank", "theirs")
}

func TestALostStrandedSaveLeavesADoubt(t *testing.T) { virtual(t, testALostStrandedSaveLeavesADoubt) }

func testALostStrandedSaveLeavesADoubt(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := w.strandedBy(all[0], func() { all[0].Connect(); w.converge(all...) })
	w.set(d, "bank", "early")
	w.ok(errors.Join(d.Acknowledge(found(d, "restored").ID), d.Close()))
	stored, err := store.TakeSnapshot(t.Context(), d.options.Dir)
	w.ok(err)
	bad := w.filesOf(d)
	w.ok(stored.Scan(kv.CarriedEdits, func(_, entry []byte) error {
		bad["vault.db"] = bytes.ReplaceAll(bad["vault.db"], entry, make([]byte, len(entry)))
		return nil
	}))
	d, err = w.openCopy(bad)
	w.ok(err)
	d.Connect()
	w.eventually("catching up", func() bool { return !w.status(d).Restored })
	if len(w.status(d).Doubts) == 0 {
		t.Error("a save is gone, and there is no doubt")
	}
}
