package core_test

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// Both ends can derive an envelope's key, so a copy of a device's locked folder can seal to
// that device in any peer's name. Only the statement's signature is beyond it.
func TestCopyOfADeviceCannotAcknowledgeForItsPeer(t *testing.T) {
	r, d := newRig(t, 2)
	owner, peer := d[0], steal(d[1])
	edit := owner.put("bank")
	s := peer.statementIn(owner.envelopes()[0])
	s.Device, s.Counter = peer.Replica.ID(), 1<<40
	owner.take(peer.seal(owner, &format.Letter{Statement: format.NewStatement(owner.Replica.Vault(), s, owner.keys.Link.Sign).Raw}))
	if owner.Replica.Acks.Synced(edit) {
		t.Error("an edit is synced on a statement that the peer never signed")
	}
	owner.keys = crypt.NewDevice(rand.Reader, "d0")
	r.ok(owner.Replica.Renew(owner.keys, crypt.Wrapped{}, false))
	edit = owner.put("mail")
	if meet(d...); !owner.Replica.Acks.Synced(edit) {
		t.Error("the peer's true statements are ignored, even after a renewal")
	}
}

// Two copies of one disk start with the same counter. The echo of the other's statement gives that away.
func TestNoUpToDateHidesAClone(t *testing.T) {
	n := newReplying(t)
	first, second := n.a.copy(), n.a.copy()
	_, greeting := first.wake()
	n.b.hear(n.relay, greeting)
	n.elapsed += 3 * time.Second
	_, greeting = second.wake()
	if second.hear(n.relay, n.b.hear(n.relay, greeting)...); len(second.found(findings.Restored)) == 0 {
		t.Fatal("the answer to a clone's greeting did not show it that it is one")
	}
}
