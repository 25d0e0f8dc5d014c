package core_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// Until its refill, a restored device's next number may be one that it has used before.
func TestARestoredDeviceSignsNoKeepAndNoEvidence(t *testing.T) {
	r, d := newRig(t, 3)
	laptop, phone, tablet := d[0], d[1], d[2]
	tablet.put("late")
	tablet.purge("old")
	meet(d...)
	restored := phone.copy()
	phone.put("mine")
	restored.Replica.Rollback.Compare(phone.Replica.Rollback.Mark())
	top := restored.Replica.Graph().Top(restored.Replica.ID())
	// This removal reaches under the checkpoint that all have agreed to, as one from a disk that has forgotten would.
	forgetful := steal(laptop)
	removal := forgetful.sign(format.Header{Kind: format.Remove, Op: &format.Op{Cuts: []format.Cut{{Device: tablet.Replica.ID()}}, Exact: true}}, make([]byte, 32))
	forgetful.send(restored, removal)
	if !restored.Replica.IsRestored() || restored.Replica.Roster().Get(tablet.Replica.ID()).Paired() || restored.Replica.Graph().Top(restored.Replica.ID()) != top {
		t.Fatal("it has signed a keep before its refill")
	}
	restored.Replica.Convict(r.list.Mailboxes[0], format.Receipt{}, format.Receipt{})
	if restored.Replica.Graph().Top(restored.Replica.ID()) != top || len(restored.found(findings.ServerReset)) != 1 {
		t.Fatalf("it must report the mailbox and sign nothing, and has the findings %v", restored.Replica.Findings.Newest())
	}
	meet(laptop, restored)
	if len(restored.Replica.Roster().Of(format.Keep)) == 0 || !laptop.has("late") {
		t.Fatal("no keep followed the refill")
	}
}
