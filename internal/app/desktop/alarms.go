// Package desktop ties the daemon to a person's session: it starts it at login, and shows its alarms on the screen.
package desktop

import (
	"context"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// The words are fixed. A locked screen may show them, and a notifier would read markup in a name that a thief chose.
const (
	title = "Keystead has an alarm"
	body  = "Run 'keystead status' or 'keystead ui' to see what happened, what is safe and what to do."
)

const (
	reattachPause = time.Second
	// retryPause is for a daemon that starts before the desktop does.
	retryPause = 30 * time.Second
)

// ShowAlarms shows a notification for each open alarm of the daemon's, once, until ctx ends.
func ShowAlarms(ctx context.Context, cfg daemon.Config) {
	look := make(chan struct{}, 1)
	go func() {
		watcher := daemon.NewGuest(cfg)
		for ctx.Err() == nil { // The daemon may be starting, or have stepped aside.
			_ = daemon.Watch(ctx, watcher, func(e daemon.Event) {
				if len(look) == 0 && (e.Kind == keystead.Found || e.Kind == daemon.LockChanged) {
					look <- struct{}{}
				}
			})
			_ = watcher.Release()
			time.Sleep(reattachPause)
		}
	}()
	asker, shown := daemon.NewGuest(cfg), map[string]bool{}
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-look:
		case <-retry:
		}
		findings, err := ops.Findings.Call(ctx, asker, ops.None{})
		_ = asker.Release()
		open, news := openAlarms(findings, shown)
		if err == nil && news {
			if err = notify(ctx); err != nil && retry == nil {
				cfg.Options.Logger.Warn("cannot show an alarm on the desktop", "error", err)
			}
		}
		if retry = nil; err == nil {
			shown = open
		}
		if err != nil || len(open) > 0 { // An alarm that is acknowledged and comes back is news again.
			retry = time.After(retryPause)
		}
	}
}

func openAlarms(findings []keystead.Finding, shown map[string]bool) (open map[string]bool, news bool) {
	open = map[string]bool{}
	for _, f := range findings {
		if f.Severity == "alarm" && !f.Acknowledged && !f.Resolved {
			open[f.ID], news = true, news || !shown[f.ID]
		}
	}
	return open, news
}
