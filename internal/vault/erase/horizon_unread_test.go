package erase_test

import (
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAPurgeStaysFinalIfAnEditCannotBeReadWhenItsLineIsRedrawn(t *testing.T) {
	v, d := replicatest.NewVault(t, 3)
	laptop, nas := d[0], d[1]
	laptop.Put("final")
	replicatest.Meet(d...)
	phone, _ := nas.Invite("phone")
	replicatest.Meet(nas, phone)
	v.OK(laptop.Remove(d[2].ID())) // The new key is not for the phone, of which the laptop has not heard.
	laptop.Put("unread")
	laptop.Lock()
	nas.Lock()
	replicatest.Meet(laptop, nas, phone)
	phone.Purge("final")
	if phone.Reporter.Unread().Unreadable != 1 {
		t.Fatalf("the phone has %+v", phone.Reporter.Unread())
	}
	var last uint64
	v.OK(phone.Disk.Scan(kv.Log, func(key, _ []byte) error { last = max(last, binary.BigEndian.Uint64(key)); return nil }))
	phone.Disk.Apply(kv.Write{Table: kv.Meta, Key: []byte("final"), Value: binary.BigEndian.AppendUint64(nil, last)})
	phone = phone.Reopened()
	phone.Step()
	phone.ExpectUndoable()

	// The floor lacks what could not be read, so that must not have become final.
	laptop.Unlock(laptop.Keys.Author)
	replicatest.Meet(laptop, nas, phone)
	phone.Purge("unread")
	phone.Background.WriteCheckpoint()
	phone.Step()
	replicatest.Meet(laptop, nas, phone)
	phone.ExpectUndoable("unread")
}
