package driver

import (
	"context"
	"time"

	"keystead.example/keystead/internal/host/direct"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
)

// Links is what a device asks of the network, from going online until it goes offline. What arrives comes
// by the callbacks of its paths.Config. paths.Manager is one, and says what each method must do.
type Links interface {
	Send(wire.Path, wire.Message)
	Drop(wire.Path)
	Received(wire.Path) int64

	// Which paths to keep open.
	Keep([]delivery.Want)
	Want([]wire.Path)
	Hurry(deadline time.Time) (done func())
	NetworkChanged()
	ForgetTickets(paths.TicketStore)

	// Links with no server. Where there are none, Searches is false and the others do nothing.
	Searches() bool
	Meet(secrets ...[32]byte)
	Need(need direct.Need, again bool)
	Unlinked() (some, answered bool)

	Connections() paths.Connections
	Info() []paths.Info
	Diagnose(context.Context) []paths.Check

	Close()
	Abort()
}

// OpenLinks returns links that contact nothing until they are told what to keep open.
func (d *Driver) OpenLinks(config paths.Config) Links { return d.options.Links(config) }
