package replica

import (
	"bytes"
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func TestACheckpointThatKeepsAPurgedHistoryIsReplacedOnce(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	laptop.set("bank", "old secret")
	laptop.set("bank", "present")
	snapshot, _ := laptop.state().Snapshot()
	earlier, err := records.Load([]records.Base{{Snapshot: snapshot}}, nil)
	laptop.ok(err)
	bank, err := laptop.state().Get("bank")
	laptop.ok(err)
	draft, err := edit.PurgeHistory(laptop.state(), laptop.local.Wall, rand.Reader, bank.Version)
	laptop.ok(err)
	_, err = laptop.Save(draft)
	laptop.ok(err)

	// Release 0.6.0 merges the purge's changes, but does not carry out its list.
	for _, c := range laptop.state().AllChanges() {
		if earlier.Change(c.ID()) == nil {
			earlier.Add(new(*c))
		}
	}
	if snapshot, _ = earlier.Snapshot(); !bytes.Contains(snapshot, []byte("old secret")) {
		t.Fatal("the snapshot was meant to keep the old value")
	}
	laptop.current.Replace(earlier)
	laptop.signCheckpoint(unaltered)
	laptop.local.Purge = 0

	due := func(f *folder) bool {
		f.state()
		return f.summaries.CheckpointDue()
	}
	if phone.catchUp(laptop); !due(phone) {
		t.Fatal("the purge is taken to be done")
	}
	phone.summaries.WriteCheckpoint(nil)
	laptop.catchUp(phone)
	for _, f := range []*folder{laptop, phone} {
		if due(f) || f.state().BasesKeepErased() {
			t.Error("one more checkpoint has not finished the purge")
		}
	}
}
