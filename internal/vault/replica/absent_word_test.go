package replica_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// Each time the phone leaves for good, with a statement that shows something which it has not sent.
func TestWhatAnAbsentPeerHasNotSentPutsOffNoCheckpoint(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(laptop, phone *device){
		"an act": func(laptop, phone *device) {
			phone.welcome("tablet")
			laptop.purge("secret")
		},
		"the checkpoint of its purge": func(laptop, phone *device) {
			phone.purge("secret")
			phone.tell(laptop)
			phone.Aside.WriteCheckpoint()
		},
		"the snapshot of that checkpoint": func(laptop, phone *device) {
			phone.purge("secret")
			phone.Aside.WriteCheckpoint()
			phone.commit()
			phone.tellWithoutChunks(laptop)
		},
	} {
		v, all := newVault(t, 3)
		laptop, phone, present := all[0], all[2], all[:2]
		laptop.put("secret")
		meet(all...)
		leave(laptop, phone)
		phone.commit()
		phone.Restate()
		phone.send(laptop, &format.Letter{Statement: phone.Statement().Raw})
		for range 10 {
			meet(present...)
			laptop.expect()
			laptop.Aside.WriteCheckpoint()
			laptop.RequestUpkeep()
			meet(present...)
			v.wall += (23 * time.Hour).Milliseconds()
		}
		laptop.expectWaitFor(phone)
		v.ok(laptop.Remove(phone.ID()))
		laptop.commit()
		if meet(present...); laptop.Attic.Lasts() == 0 {
			t.Errorf("without %s, nothing is erased once the phone is removed", name)
		}
	}
}
