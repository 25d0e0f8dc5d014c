package compaction_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAnEditThatComesInAnyTurnOfAMergeIsNotMissed(t *testing.T) {
	for at, came := 0, true; came; at++ {
		v, all := replicatest.NewVault(t, 2)
		all[0].Put("before")
		replicatest.Meet(all...)
		v.AsideFrom = 1
		laptop, phone := all[0].Reopened(), all[1]
		if laptop.Step(); !laptop.Background.AwaitsRecords() {
			t.Fatal("the merge is not set aside")
		}
		phone.Put("meanwhile")
		turns := 0
		laptop.Background.NextWork()(func(turn func()) bool {
			if turns++; turns == at+1 {
				phone.Tell(laptop)
			}
			turn()
			return true
		})
		if laptop.Background.AwaitsRecords() {
			t.Errorf("an edit before turn %d has undone the merge", at)
		}
		if came = turns > at; came {
			laptop.Expect("before", "meanwhile")
		}
	}
}
