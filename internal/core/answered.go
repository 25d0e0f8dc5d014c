package core

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// Answered reports whether a peer has provably spoken since the latest round began.
func (c *Core) Answered(id format.DeviceID) bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.ID == id && c.answered(p) })
}
