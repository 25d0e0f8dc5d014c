package schedule

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/link"
)

// Brings reports whether all that a peer has announced, and this device lacks, is on its way.
func (s *Scheduler) Brings(id format.DeviceID) bool {
	p := s.peers.Get(id)
	return p != nil && s.downloads.Brings(p)
}

// BringsChunks reports whether attachments are on their way.
func (s *Scheduler) BringsChunks() bool {
	return s.downloads.Promising(link.ChunkLane) || s.downloads.AwaitsTurn()
}
