package replica

import "keystead.example/keystead/internal/proto/format"

// Refill stores a chunk that a stored revision names and this device lacks, as if a peer had sent it.
// It ignores any other, and one for which there is no room.
func (r *Replica) Refill(chunk []byte) {
	r.takeChunks(&Mail{Letter: &format.Letter{Chunks: [][]byte{chunk}}})
}
