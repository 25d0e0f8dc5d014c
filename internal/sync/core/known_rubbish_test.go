package core_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/format"
)

func TestWhatAThiefWroteAfterARubbishKeyIsErasedWhenPurged(t *testing.T) {
	run := func(rubbish bool) error {
		r, d := newRig(t, 3)
		owner, other := d[0], d[2]
		if rubbish {
			thief, key := steal(d[1]), format.KeyID{1}
			grant := format.Grant{To: r.paper.Identity.ID(), IDs: []format.KeyID{key}, Sealed: []byte("rubbish")}
			keys := thief.sign(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{grant}}}, nil)
			thief.send(owner, keys, thief.sign(format.Header{Kind: format.Edit}, append(key[:], make([]byte, 300)...)))
			meet(owner, d[1])
		}
		edit := d[1].put("purged")
		meet(d...)
		r.ok(owner.Remove(d[1].Replica.ID()))
		owner.purge("purged")
		meet(owner, other)
		if owner.has("purged") || len(owner.Replica.Statement().Bases) == 0 {
			t.Fatal("the record is shown, or nothing is erased")
		}
		if owner.copy().Replica.Graph().Get(edit) != nil {
			return errors.New("the edit with the purged password is still stored")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S3-edits-after-a-rubbish-key-stay-on-disk", run(true))
}
