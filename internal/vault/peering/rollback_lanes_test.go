package peering_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Without this, two running copies write over each other with no pause, and a script with them never ends.
func TestOnlyACopyThatRunsAtOnceTakesAnotherSlot(t *testing.T) {
	for _, meanwhile := range []bool{true, false} {
		_, all := replicatest.NewVault(t, 2)
		laptop, moved := all[0], false
		first := laptop.SlotKey(wire.Name{})
		for range 5 {
			laptop.Rollback.Outrun(laptop.Rollback.Counter()+1<<28, meanwhile)
			laptop.Step()
			moved = moved || !first.Equal(laptop.SlotKey(wire.Name{}))
		}
		if moved != meanwhile {
			t.Errorf("the copy wrote meanwhile: %v; the device has left its slot: %v", meanwhile, moved)
		}
	}
}
