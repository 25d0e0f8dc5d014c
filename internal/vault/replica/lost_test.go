package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/servers"
)

func TestWhatIsTakenFromARemovedDevicesSlotIsBounded(t *testing.T) {
	for name, slots := range map[string]*servers.Abandoned{
		"bytes":     {Taken: 32<<20 - 1},
		"revisions": {Aside: make([]format.Digest, 4095)},
	} {
		t.Run(name, func(t *testing.T) {
			_, d := replicatest.NewVault(t, 2)
			owner, thief, page := d[0], d[1], &replica.Mail{Letter: new(format.Letter)}
			for _, path := range []string{"first", "second"} {
				thief.Put(path)
				page.ParsedRevisions = append(page.ParsedRevisions, thief.LastEdit(t))
			}
			owner.Removes(thief.ID())
			slots.Writer, slots.Lost = thief.ID(), true
			owner.TakeAbandoned(slots, page)
			owner.Step()
			owner.ExpectHeld("first")
			owner.ExpectNo("first")
		})
	}
}
