package compaction_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Each time the phone leaves for good, with a statement that shows something which it has not sent.
func TestWhatAnAbsentPeerHasNotSentPutsOffNoCheckpoint(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(laptop, phone *replicatest.Device){
		"an act": func(laptop, phone *replicatest.Device) {
			phone.Invite("tablet")
			laptop.Purge("secret")
		},
		"the checkpoint of its purge": func(laptop, phone *replicatest.Device) {
			phone.Purge("secret")
			phone.Tell(laptop)
			phone.Background.WriteCheckpoint()
		},
		"the snapshot of that checkpoint": func(laptop, phone *replicatest.Device) {
			phone.Purge("secret")
			phone.Background.WriteCheckpoint()
			phone.Step()
			phone.TellWithoutChunks(laptop)
		},
	} {
		v, all := replicatest.NewVault(t, 3)
		laptop, phone, present := all[0], all[2], all[:2]
		laptop.Put("secret")
		replicatest.Meet(all...)
		leave(laptop, phone)
		phone.Step()
		phone.Restate()
		phone.Send(laptop, &format.Letter{Statement: phone.Statement().Raw})
		for range 10 {
			replicatest.Meet(present...)
			laptop.Expect()
			laptop.Background.WriteCheckpoint()
			laptop.RequestUpkeep()
			replicatest.Meet(present...)
			v.Wall += (23 * time.Hour).Milliseconds()
		}
		laptop.ExpectWaitFor(phone)
		v.OK(laptop.Remove(phone.ID()))
		laptop.Step()
		if replicatest.Meet(present...); laptop.Attic.Lasts() == 0 {
			t.Errorf("without %s, nothing is erased once the phone is removed", name)
		}
	}
}
