package legacy

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func TestALargePackLeavesItsSealRoomForSnapshots(t *testing.T) {
	const snapshots = format.MaxChunksPerCheckpoint / 8
	for _, size := range []int64{1 << 20, 512 << 20, 1 << 30, 3 << 30} {
		if chunks := size/int64(chunkSizeFor(size)) + format.MaxMembers/2; chunks+snapshots > format.MaxChunksPerCheckpoint {
			t.Errorf("%d MiB of edits take %d chunks", size>>20, chunks)
		}
	}
	if chunkSizeFor(100<<20) != packChunk {
		t.Error("an ordinary pack no longer has the chunks that earlier releases make of it")
	}
}
