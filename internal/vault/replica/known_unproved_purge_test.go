package replica

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestAcceptingAPurgeWhosePairingRelease040BeganLeavesNoValue(t *testing.T) {
	run := func(oldRelease bool) error {
		laptop := firstFolder(t)
		laptop.set("bank", "old")
		phone := laptop.pair("phone", nil)
		laptop.ok(laptop.Remove(phone.local.ID))
		phone.purge("bank")
		phone.eraser.EraseTo(phone.checkpoints.Get(phone.signCheckpoint(unaltered).Hash))
		again := laptop.pairLocked("again", phone)
		for _, o := range again.carried.Entries() {
			if e := o.PreviousStore; e != nil && oldRelease {
				e.Summarized, e.Lacks, e.Spines = nil, nil, nil // That release does not write these.
			}
		}
		again.unlock()
		again.acceptAll()
		again.expectActive()
		if _, err := again.state().Get("bank"); err == nil {
			return errors.New("the purged record is in the trash")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatalf("with a pairing that this release began: %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", run(true))
}
