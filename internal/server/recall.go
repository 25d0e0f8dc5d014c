package server

import (
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

// RecallChannel tells the devices of one channel that what they had stored is gone.
func (s *Server) RecallChannel(name wire.Name) {
	s.notify(udpserver.Member{Channel: name}, s.hub.list(name), &wire.Refusal{Code: wire.RefusedStorage, RetryAfter: retryAfter})
}
