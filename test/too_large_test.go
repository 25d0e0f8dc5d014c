package keystead_test

import (
	"strings"
	"testing"

	"keystead.example/keystead"
)

func TestStatusNamesACheckpointThatIsTooLarge(t *testing.T) {
	virtual(t, testStatusNamesACheckpointThatIsTooLarge)
}

func testStatusNamesACheckpointThatIsTooLarge(t *testing.T) {
	w := newWorld(t, 1, 1)
	d := w.create("laptop")
	d.hooks.MaxListed = 2
	w.reopen(d)
	w.set(d, "scans", "one")
	for _, text := range []string{"first", "second", "third"} {
		_, err := d.Attach("scans", "scan", strings.NewReader(text))
		w.ok(err)
	}
	w.set(d, "junk", "one")
	_, err := d.Purge("junk")
	w.ok(err)
	_ = d.Sync(w.context(d)) // It tries the checkpoint. No peer takes the edits.

	w.reopen(d)
	d.Lock()
	wait := w.status(d).Erasing
	if !d.HoldsEdits() || wait == nil || wait.Remedy != keystead.RemedyPurgeHistory || !strings.Contains(wait.Next, "purge --history") {
		t.Fatalf("it has erased, or does not say why not: %+v", wait)
	}

	w.ok(d.Unlock(passphrase))
	record, err := d.Get("scans")
	w.ok(err)
	_, err = d.PurgeHistory(record.Version)
	w.ok(err)
	if wait := w.status(d).Erasing; wait != nil {
		t.Errorf("after the cure it still says: %+v", wait)
	}
	_ = d.Sync(w.context(d))
	w.eventually("the edits are erased", func() bool { return !d.HoldsEdits() })
}
