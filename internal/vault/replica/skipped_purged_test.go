package replica

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
)

func TestAHeldAttachmentThatRelease040PurgedIsNotNeededWhileLocked(t *testing.T) {
	laptop, nas, made := besideAHeldFile(t)
	var ids []string
	for _, v := range laptop.state().Held() {
		ids = append(ids, v.ID)
	}
	draft, err := edit.Discard(laptop.state(), laptop.local.Wall, laptop.cfg.Rand, ids...) // This purges a record that has nothing else.
	laptop.ok(err)
	_, err = laptop.Save(draft)
	laptop.ok(err)
	laptop.signCheckpoint(withoutAttachments)
	nas.catchUp(laptop)
	if nas.state(); len(nas.acks.StillNeeded(made)) != 0 {
		t.Fatal("it is still needed with the records merged")
	}
	if !nas.summaries.CheckpointDue() {
		t.Fatal("the device would not replace that checkpoint by itself")
	}
	nas.background.WriteCheckpoint()
	if nas.Lock(); len(nas.acks.StillNeeded(made)) != 0 {
		t.Error("a locked device counts the purged file as needed")
	}
}
