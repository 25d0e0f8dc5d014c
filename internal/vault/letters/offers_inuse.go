package letters

import "keystead.example/keystead/internal/proto/format"

// SnapshotsInUse returns the chunks of the checkpoints that this device reads from, but for their attachments.
func (of *Offers) SnapshotsInUse() (chunks []format.Hash) {
	for _, k := range of.checkpoints.Active() {
		chunks = append(chunks, k.EssentialChunks()...)
	}
	return chunks
}
