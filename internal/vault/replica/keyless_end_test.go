package replica

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/status"
)

func TestAnUnlockedPeerEndsTheDoubtOfAMissingKey(t *testing.T) {
	laptop := firstFolder(t)
	phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
	tablet := desk.pair("tablet", nil)
	laptop.ok(laptop.Remove(phone.local.ID))
	laptop.set("bank", "new")
	desk.Lock()
	desk.take(laptop)
	tablet.take(desk)
	if lacks := tablet.status.Lacks(); !slices.Equal(lacks, []status.Lack{{Reason: status.NoKey, Count: 1}}) {
		t.Fatalf("it lacks %+v", lacks)
	}
	desk.unlock()
	desk.Upkeep(false)
	tablet.take(desk)
	if lacks := tablet.status.Lacks(); len(lacks) > 0 {
		t.Errorf("with the key, it lacks %+v", lacks)
	}
}
