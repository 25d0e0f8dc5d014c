package replica

import (
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/format"
)

// So many chunks take 4 GiB of edits. Each author starts a chunk, so made-up authors give the same count in a few megabytes.
func TestAPackOfMoreChunksThanOneSealNamesIsSealed(t *testing.T) {
	t.Parallel()
	run := func(chunks int) error {
		laptop, _ := oldVault(t)
		edit := laptop.oldEdit("bank", "old", laptop.keys.Author.Sign)
		for i := range chunks {
			other := *edit
			binary.BigEndian.PutUint32(other.Author[:], uint32(i))
			binary.BigEndian.PutUint32(other.Hash[:], uint32(i))
			other.Raw.Body = other.Hash[:]
			laptop.migrator.Unsealed().Revisions = append(laptop.migrator.Unsealed().Revisions, &other)
		}
		if got := len(laptop.migrator.Unsealed().Pack()); got != chunks {
			t.Fatalf("the pack has %d chunks, want %d", got, chunks)
		}
		laptop.migrator.SealLoose()
		return laptop.Err()
	}
	if err := run(format.MaxChunksPerCheckpoint); err != nil {
		t.Fatalf("with a pack that fits: %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", run(format.MaxChunksPerCheckpoint+1))
}
