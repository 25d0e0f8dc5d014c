package driver

import (
	"errors"

	"keystead.example/keystead/internal/device/backupfile"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/sync/core"
)

// inside gives the project's tests their handles on a vault. No app can reach them, since labhook is internal.
func (d *Driver) inside() labhook.Inside {
	return labhook.Inside{
		View:               func(f func(any) error) error { return d.View(func(c *core.Core) error { return f(c) }) },
		Do:                 func(f func(any) error) error { return d.Do(func(c *core.Core) error { return f(c) }) },
		FailNextWrite:      func() { _ = d.View(func(*core.Core) error { return d.store.Close() }) },
		FailAndRecoverSoon: d.failAndRecoverSoon,
		MayLookUp:          d.pusher.MayLookUp,
		ReadBackup:         backupfile.Read,
	}
}

func (d *Driver) failAndRecoverSoon() bool {
	if d.manager == nil {
		return false
	}
	d.manager.Abort()
	go d.input(func() {
		_ = d.recoverFrom(errors.New("the disk failed"))
		d.core.Replica.Keys.Rewrap(d.core.Replica.Keys.WrappedAuthor())
	})
	return true
}
