package core_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// Devices wait for a key that was granted to the paper key. A thief must not be able to make them wait for ever.
func TestARecoveryEndsTheWaitForAThiefsRubbishKey(t *testing.T) {
	r, d := newRig(t, 3)
	thief, key := steal(d[1]), format.KeyID{1}
	grant := format.Grant{To: r.paper.Identity.ID(), IDs: []format.KeyID{key}, Sealed: []byte("rubbish")}
	keys := thief.sign(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{grant}}}, nil)
	thief.send(d[0], keys, thief.sign(format.Header{Kind: format.Edit}, append(key[:], make([]byte, 300)...)))
	r.ok(d[0].Remove(d[1].Replica.ID()))
	meet(d[0], d[2])
	unreadable := func() [2]int { return [2]int{d[0].Status().Unreadable, d[2].Status().Unreadable} }
	if got := unreadable(); got != [2]int{1, 1} {
		t.Fatalf("before the recovery, the devices cannot read %v edits", got)
	}
	d[0].keys = crypt.NewDevice(rand.Reader, "recovered")
	r.ok(d[0].Replica.Recover(r.paper, d[0].keys, crypt.Wrapped{}, true))
	d[0].put("bank")
	meet(d[0], d[2])
	if got := unreadable(); got != [2]int{} {
		t.Fatalf("after the recovery, the devices cannot read %v edits", got)
	}
}

func TestAPurgeIsErasedOnceTheAuthorOfARubbishKeyIsRemoved(t *testing.T) {
	r, d := newRig(t, 3)
	owner, other := d[0], d[2]
	owner.put("secret")
	owner.put("replaced")
	meet(d...)
	thief, key := steal(d[1]), format.KeyID{1}
	grant := format.Grant{To: r.paper.Identity.ID(), IDs: []format.KeyID{key}, Sealed: []byte("rubbish")}
	keys := thief.sign(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{grant}}}, nil)
	rubbish := thief.sign(format.Header{Kind: format.Edit}, append(key[:], make([]byte, 300)...))
	thief.send(owner, keys, rubbish)
	// What he writes after that can be read, and no checkpoint can cover it.
	meet(owner, d[1])
	for _, path := range []string{"kept", "purged", "replaced"} {
		d[1].put(path)
	}
	meet(d...)
	r.ok(owner.Remove(d[1].Replica.ID()))
	owner.put("replaced")
	owner.purge("purged")
	owner.purge("secret")
	meet(owner, other)
	r.ok(other.Replica.Eraser.ConfirmRemoval(other.Replica.Eraser.Unconfirmed()[0].Act.Hash))
	other.flush()
	check := func(unreadable int, all ...*member) {
		t.Helper()
		for _, m := range all {
			m = m.copy()
			if status := m.Status(); m.has("secret") || m.has("purged") || !m.has("kept") || status.Conflicts > 0 || status.Unreadable != unreadable {
				t.Errorf("%s has the wrong records, or the status %+v", m.Replica.Self().Name, status)
			}
			if len(m.Replica.Statement().Bases) == 0 || len(m.found(findings.Disputed)) > 0 {
				t.Errorf("%s has erased nothing, or disputes the checkpoint", m.Replica.Self().Name)
			}
			// Each of the owner's edits is erased. The thief's stay until they are known to be rubbish.
			for _, n := range m.Replica.Graph().Log() {
				if n.Kind == format.Edit && (n.Author != d[1].Replica.ID() || unreadable == 0) {
					t.Errorf("%s still stores edit %d", m.Replica.Self().Name, n.Seq)
				}
			}
		}
	}
	newcomer := owner.pair("newcomer")
	check(1, owner, other, newcomer)
	owner.put("scrap")
	owner.purge("scrap") // A second checkpoint must remember as much as the first.
	meet(owner, other, newcomer)
	check(1, owner, other, newcomer)

	owner.keys = crypt.NewDevice(rand.Reader, "recovered")
	r.ok(owner.Replica.Recover(r.paper, owner.keys, crypt.Wrapped{}, true))
	owner.put("later")
	meet(owner, other, newcomer)
	check(0, owner)
}
