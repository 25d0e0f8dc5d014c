package core_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/status"
)

func TestARenewalEndsTheDoubtOfATwinThatIsAhead(t *testing.T) {
	r, d := newRig(t, 1)
	copied := d[0].copy()
	copied.put("bank")
	copied.Replica.Restate()
	s := copied.Replica.Statements.Draft()
	s.Counter = 1 << 20
	letter := &format.Letter{Purpose: format.Ask, Statement: format.NewStatement(copied.Replica.Vault(), s, copied.keys.Link.Sign).Raw}
	d[0].Scheduler.Receive(d[0].openRelays()[0], &wire.Packet{Peer: 7, Data: steal(copied).seal(d[0], letter)})
	d[0].flush()
	if !slices.Contains(d[0].Lacks(), status.Lack{Reason: status.TwinAhead}) {
		t.Fatalf("it lacks %+v", d[0].Lacks())
	}
	r.ok(d[0].Replica.RenewAnyway(crypt.NewDevice(rand.Reader, "renewed"), crypt.Wrapped{}, false))
	if d[0].flush(); !slices.Equal(d[0].Lacks(), []status.Lack{{Reason: status.OwnSlots}, {Reason: status.Lost}}) {
		t.Errorf("renewed, it lacks %+v", d[0].Lacks())
	}
	for _, f := range d[0].Replica.Findings.Newest() {
		r.ok(d[0].Replica.Acknowledge(f.ID))
	}
	r.ok(d[0].Replica.Acknowledge(string(status.OwnSlots))) // No mailbox answers it.
	if d[0].flush(); len(d[0].Lacks()) > 0 {
		t.Errorf("on the owner's word, it lacks %+v", d[0].Lacks())
	}
}
