package gauge

import (
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// Seeder stands in for a connection from loopback, to fill a mailbox without sockets.
type Seeder struct {
	server.Client
	Box wire.Name
}

// Channel returns the box.
func (s Seeder) Channel() wire.Name { return s.Box }

// Spend charges nothing.
func (Seeder) Spend(int) {}

// Source is exempt from limits.
func (Seeder) Source() server.Source { return server.Source{} }
