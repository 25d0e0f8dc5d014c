package driver

import (
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/sync/core"
)

func (d *Driver) chosenProxy() string { return *d.proxy.Load() }

// SetProxy drops every path and opens it anew, with no farewell: an owner who has chosen a proxy wants nothing more to go round it.
func (d *Driver) SetProxy(choice string) error {
	if err := transport.CheckProxy(choice); err != nil {
		return err
	}
	defer d.pusher.HangUp()
	return d.Do(func(c *core.Core) error {
		if *d.proxy.Swap(&choice) != choice && d.manager != nil {
			d.manager.Abort()
			d.manager = nil
			c.Scheduler.SetOnline(false)
			d.reconnect()
			d.Steer()
		}
		return nil
	})
}
