package records

import (
	"fmt"

	"keystead.example/keystead/internal/vault/records/codec"
)

// MaxKeptChunks bounds the chunks of a vault's attachments, earlier ones included. It is half of what a checkpoint
// can list, which leaves the rest for devices that add some while apart. Without a checkpoint nothing is erased.
const MaxKeptChunks = 1 << 18

// keptChunks is at least the number of chunks that a snapshot would name. The first attachment that is saved has
// them counted, so that no unlock pays for it.
type keptChunks struct {
	counted bool
	atMost  int
}

func (k *keptChunks) add(c *Change) {
	if !k.counted {
		return
	}
	for w := range c.Writes() {
		k.atMost += len(w.Chunks) / codec.HashSize
	}
}

// CanKeep fails if the vault's history has no room for that many more chunks.
func (s *State) CanKeep(chunks int) error {
	if k := &s.kept; !k.counted || k.atMost+chunks > MaxKeptChunks {
		k.counted, k.atMost = true, len(s.Attachments())
	}
	if s.kept.atMost+chunks > MaxKeptChunks {
		return fmt.Errorf("%w attachment: a vault holds at most %d chunks, with those of earlier attachments; purge the history of a record whose attachments have often changed",
			ErrInvalid, MaxKeptChunks)
	}
	return nil
}
