package core_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

func TestStatementAndStateDoNotGrowWithHistory(t *testing.T) {
	testrun.Long(t)
	_, d := newRig(t, 3)
	sizes := func(edits int) (statement, state int) {
		for i := range edits {
			d[i%3].put(fmt.Sprint("site", i%50))
			if i%100 == 99 {
				d[0].purge("scratch")
				meet(d...)
			}
		}
		meet(d...)
		return len(d[0].Replica.Statement().Raw), len(d[0].disk[kv.Meta]["state"])
	}
	statement, state := sizes(300)
	laterStatement, laterState := sizes(1200)
	// Numbers take a byte or two more as they grow.
	if laterStatement > statement+16 || laterState > state+96 || len(d[0].Replica.Graph().Log()) > 100 {
		t.Fatalf("the statement grew from %d to %d bytes, and the state from %d to %d", statement, laterStatement, state, laterState)
	}
}

func TestAPurgeSendsOnePieceOfTheSnapshot(t *testing.T) {
	_, d := newRig(t, 2)
	for i := range 900 {
		d[0].put(fmt.Sprint("site", i))
	}
	fetched := func() (chunks int) {
		d[0].purge("scratch")
		for _, envelope := range d[0].envelopes() {
			d[1].take(envelope)
			chunks = max(chunks, len(d[1].Replica.Wanted.MissingChunks()))
		}
		meet(d...)
		return chunks
	}
	meet(d...)
	// A record that is made and purged between two checkpoints changes only the clock.
	if first, again := fetched(), fetched(); first < 8 || again != 1 {
		t.Fatalf("the first purge needed %d chunks, and the second %d", first, again)
	}
}
