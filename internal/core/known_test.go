package core_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
)

func TestAPurgeIsErasedOnceTheAuthorOfARubbishKeyIsRemoved(t *testing.T) {
	erases := func(rubbish bool) error {
		r, d := newRig(t, 3)
		d[0].put("secret")
		meet(d...)
		if thief, key := steal(d[1]), (format.KeyID{1}); rubbish {
			grant := format.Grant{To: r.paper.Identity.ID(), IDs: []format.KeyID{key}, Sealed: []byte("rubbish")}
			keys := thief.sign(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{grant}}}, nil)
			thief.send(d[0], keys, thief.sign(format.Header{Kind: format.Edit}, append(key[:], make([]byte, 300)...)))
		}
		r.ok(d[0].Remove(d[1].ID()))
		meet(d[0], d[2])
		d[0].purge("secret")
		meet(d[0], d[2])
		if d[2].has("secret") {
			t.Fatal("the purge has not arrived")
		}
		if len(d[2].Statement().Bases) == 0 {
			return errors.New("no checkpoint follows the purge, so nothing is erased")
		}
		return nil
	}
	if err := erases(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S3-a-rubbish-key-stops-erasing", erases(true))
}
