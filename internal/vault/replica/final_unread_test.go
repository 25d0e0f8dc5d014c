package replica_test

import (
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
)

func TestAPurgeStaysFinalIfAnEditCannotBeReadWhenItsLineIsRedrawn(t *testing.T) {
	v, d := newVault(t, 3)
	laptop, nas := d[0], d[1]
	laptop.put("final")
	meet(d...)
	phone, _ := nas.welcome("phone")
	meet(nas, phone)
	v.ok(laptop.Remove(d[2].ID())) // The new key is not for the phone, of which the laptop has not heard.
	laptop.put("unread")
	laptop.Lock()
	nas.Lock()
	meet(laptop, nas, phone)
	phone.purge("final")
	if phone.Reporter.Unread().Unreadable != 1 {
		t.Fatalf("the phone has %+v", phone.Reporter.Unread())
	}
	var last uint64
	v.ok(phone.disk.Scan(kv.Log, func(key, _ []byte) error { last = max(last, binary.BigEndian.Uint64(key)); return nil }))
	phone.disk.Apply(kv.Write{Table: kv.Meta, Key: []byte("final"), Value: binary.BigEndian.AppendUint64(nil, last)})
	phone = phone.reopened()
	phone.commit()
	phone.expectUndoable()

	// The floor lacks what could not be read, so that must not have become final.
	laptop.Unlock(laptop.keys.Author)
	meet(laptop, nas, phone)
	phone.purge("unread")
	phone.Aside.WriteCheckpoint()
	phone.commit()
	meet(laptop, nas, phone)
	phone.expectUndoable("unread")
}
