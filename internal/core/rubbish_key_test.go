package core_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
)

// Devices wait for a key that was granted to the paper key. A thief must not be able to make them wait for ever.
func TestARecoveryEndsTheWaitForAThiefsRubbishKey(t *testing.T) {
	r, d := newRig(t, 3)
	thief, key := steal(d[1]), format.KeyID{1}
	grant := format.Grant{To: r.paper.Identity.ID(), IDs: []format.KeyID{key}, Sealed: []byte("rubbish")}
	keys := thief.sign(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{grant}}}, nil)
	thief.send(d[0], keys, thief.sign(format.Header{Kind: format.Edit}, append(key[:], make([]byte, 300)...)))
	r.ok(d[0].Remove(d[1].ID()))
	meet(d[0], d[2])
	unreadable := func() [2]int { return [2]int{d[0].Status().Unreadable, d[2].Status().Unreadable} }
	if got := unreadable(); got != [2]int{1, 1} {
		t.Fatalf("before the recovery, the devices cannot read %v edits", got)
	}
	d[0].keys = crypt.NewDevice(rand.Reader, "recovered")
	r.ok(d[0].Recover(r.paper, d[0].keys, crypt.Wrapped{}, true))
	d[0].put("bank")
	meet(d[0], d[2])
	if got := unreadable(); got != [2]int{} {
		t.Fatalf("after the recovery, the devices cannot read %v edits", got)
	}
}
