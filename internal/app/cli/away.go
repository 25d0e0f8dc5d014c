package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/desktop"
	"keystead.example/keystead/internal/app/ops"
)

// lockWhenAway has this process, for as long as it is the daemon, do what `keystead lock` does when its owner leaves the desktop.
func (a *app) lockWhenAway(cfg *daemon.Config) {
	if a.settings.IgnoreScreenLock {
		return
	}
	before, log := cfg.Opened, slog.New(slog.NewTextHandler(os.Stderr, nil))
	cfg.Opened = func(open context.Context, v *keystead.Vault) error {
		go desktop.WhenAway(open, log, func() {
			client := daemon.NewGuest(*cfg)
			_, err := daemon.Lock.Call(open, client, ops.None{})
			if err = errors.Join(err, client.Release()); err != nil && open.Err() == nil {
				log.Warn("cannot lock with the screen", "error", err)
			}
		})
		if before == nil {
			return nil
		}
		return before(open, v)
	}
}
