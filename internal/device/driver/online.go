package driver

import (
	"context"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
)

// use changes who needs the network, and goes online or offline to match.
func (d *Driver) use(change func()) error {
	var closing Links
	err := d.View(func(c *core.Core) error {
		change()
		if d.reconnect(); !d.connected && d.users == 0 && d.manager != nil {
			c.Scheduler.Leave()
			_ = d.Flush()
			if d.closed {
				return d.fault
			}
			closing, d.manager = d.manager, nil
			d.core.Scheduler.SetOnline(false)
		}
		return d.Flush()
	})
	if closing != nil {
		closing.Close()
	}
	return err
}

// Connect keeps the device online.
func (d *Driver) Connect() { _ = d.use(func() { d.connected = true }) }

// Acquire begins one use of the network. Release must follow, even after an error.
func (d *Driver) Acquire() error { return d.use(func() { d.users++ }) }

// AcquireNow is Acquire that also ends the pause after a fault, and with stay is Connect too.
// It runs begin under the lock, before the device goes online.
func (d *Driver) AcquireNow(stay bool, begin func()) error {
	return d.use(func() {
		d.users, d.connected, d.pausedUntil = d.users+1, d.connected || stay, time.Time{}
		begin()
	})
}

// Release ends one use of the network. The last sends the pushes that are owed, since an offline device plans none.
func (d *Driver) Release(ctx context.Context) {
	last := false
	_ = d.View(func(*core.Core) error { last = !d.connected && d.users == 1; return nil })
	if last {
		d.pusher.Finish(ctx)
	}
	_ = d.use(func() { d.users-- })
}

// Disconnect undoes Connect.
func (d *Driver) Disconnect() {
	d.pusher.Finish(context.Background())
	_ = d.use(func() { d.connected = false })
}

// Guest shares the device's connections, as an open invitation does. Its methods run under the lock.
type Guest interface {
	// Places returns the servers that it needs, and the secret by which it is found nearby.
	Places() ([]wire.Path, [32]byte)
	// Handle reports whether an event was its own. The core then does not see that.
	Handle(paths.Event) bool
}

// AddGuest keeps the device online for a guest, until RemoveGuest.
func (d *Driver) AddGuest(g Guest) error {
	return d.use(func() {
		d.users++
		d.guests = append(d.guests, g)
		d.Steer()
	})
}

// RemoveGuest may be called more than once.
func (d *Driver) RemoveGuest(g Guest) {
	_ = d.use(func() {
		if at := slices.Index(d.guests, g); at >= 0 {
			d.guests = slices.Delete(d.guests, at, at+1)
			d.users--
			d.Steer()
		}
	})
}

func isPairing(p *wire.Packet) bool { return p != nil && len(p.Data) > 0 && p.Data[0] == pairing.Tag }
