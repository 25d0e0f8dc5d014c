package replica

import "testing"

func TestThePairingsInAStoreOfAnEarlierReleaseAreNotInDoubt(t *testing.T) {
	laptop := firstFolder(t)
	laptop.pair("tablet", nil)
	laptop.pair("phone", nil)
	laptop.Replica.state.Trusted = 0 // No earlier release stores this.
	laptop.restart()
	if sure := laptop.rollback.Sources(); len(sure) != 2 {
		t.Errorf("%d of its 2 peers may refill it", len(sure))
	}

	laptop.unlock()
	laptop.pair("desktop", nil)
	laptop.restart()
	if sure := laptop.rollback.Sources(); len(sure) != 2 {
		t.Errorf("%d peers may refill it, though it has not read its mailboxes since it paired the third", len(sure))
	}
}
