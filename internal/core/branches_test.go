package core_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
)

// tell delivers a device's statement without its revisions, and lets a second pass.
func tell(from, to *member) {
	sender := steal(from)
	s := steal(to).statementIn(from.envelopes()[0])
	s.Counter += 1 << 20
	to.take(sender.seal(to, &format.Letter{Statement: format.NewStatement(from.Vault(), s, from.keys.Link.Sign).Raw}))
	to.rig.elapsed += time.Second
	to.flush()
}

func TestOwnStatementOfASecondBranchRaisesTheAlarm(t *testing.T) {
	_, d := newRig(t, 3)
	restored := d[0].copy()
	d[0].put("first")
	d[0].put("second")
	d[1].take(d[0].envelopes()...)
	restored.put("other")
	d[2].take(restored.envelopes()...)

	if tell(d[2], d[1]); len(d[1].found(core.Equivocation)) != 0 {
		t.Fatal("one device's word raised an alarm about another")
	}
	tell(restored, d[1])
	if found := d[1].found(core.Equivocation); len(found) != 1 || found[0].Devices[0] != d[0].ID() || found[0].Proof != nil {
		t.Fatalf("with the revisions withheld: %+v", found)
	}
	d[1].take(restored.envelopes()...)
	if _, err := format.VerifyProof(d[1].found(core.Equivocation)[0].Proof); err != nil {
		t.Fatalf("once they have arrived: %v", err)
	}
}
