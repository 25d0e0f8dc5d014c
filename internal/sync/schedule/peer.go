package schedule

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/peer"
)

func (s *Scheduler) absent(p *peer.Peer) bool { return p.IsAbsent(s.round.hurry) }

// Route names the best open path on which a peer has been heard, or else the last.
func (s *Scheduler) Route(id format.DeviceID) string {
	p := s.peers.Get(id)
	if p == nil {
		return "none"
	}
	for _, role := range []wire.Role{wire.Direct, wire.Relay} {
		if slices.ContainsFunc(p.Sources, func(src *peer.Source) bool { return src.Heard && src.Link.Role == role }) {
			return role.String()
		}
	}
	if p.Known.Route == "" || s.online && p.Known.Route == wire.Direct.String() {
		return "none"
	}
	return p.Known.Route
}

// Spared reports whether authors have said that a peer holds all that its own statement lacks.
func (s *Scheduler) Spared(id format.DeviceID) bool {
	p := s.peers.Get(id)
	return p != nil && !s.peers.Owes(p)
}
