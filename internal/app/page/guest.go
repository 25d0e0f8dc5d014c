//go:build !js

package page

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/browser"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// returnLimit is how long a daemon that has stepped aside gets to come back, before the page starts its own.
const returnLimit = 10 * time.Second

// guest is the Host on a computer: the daemon, for one call.
type guest struct {
	*daemon.Client
	local *Local
}

func (s *Local) guest() guest { return guest{daemon.NewGuest(s.Daemon), s} }

func (g guest) Call(ctx context.Context, r ops.Request) error {
	err := g.Client.Call(ctx, r)
	if errors.Is(err, daemon.ErrInterrupted) {
		return interrupted{err}
	}
	return err
}

// interrupted is an ErrUnanswered in the daemon's words.
type interrupted struct{ error }

func (e interrupted) Unwrap() []error { return []error{e.error, ErrUnanswered} }

// Events does not answer for a daemon that does not.
func (g guest) Events(ctx context.Context, seen int) (Event, error) {
	keeper, news := g.local.keeper, &g.local.news
	if seen == 0 && keeper.absence(daemon.ErrNoDaemon).Phase == "new" { // A command may have made a vault since.
		keeper.start()
		// A daemon that has been found meanwhile does not say again how it stands.
		news.revise(func(last Event) (Event, bool) { return Event{Phase: "starting"}, last.Phase == "new" })
	}
	for news.Await(ctx, seen); errors.Is(g.Attach(ctx), daemon.ErrSilent); {
		pause(ctx)
	}
	return news.Latest(), ctx.Err()
}

func (g guest) Start(ctx context.Context) error {
	for g.local.keeper.start(); ctx.Err() == nil; pause(ctx) {
		now := g.local.keeper.absence(daemon.ErrNoDaemon)
		if daemon.Runs(ctx, g.local.Daemon) || now.Phase == "new" {
			break
		} else if now.Phase == "stopped" {
			return errors.New(now.Problem)
		}
	}
	return ctx.Err()
}

func (g guest) Unlock(ctx context.Context, passphrase []byte) error {
	_, err := daemon.Unlock.Call(ctx, g, daemon.Unlocking{Passphrase: passphrase})
	return err
}

func (g guest) CheckPassphrase(ctx context.Context, passphrase []byte) error {
	_, err := daemon.CheckPassphrase.Call(ctx, g, passphrase)
	return err
}

// Lock waits for a daemon that is suspended, also if the tab closes meanwhile: the owner has left, and counts on it.
func (g guest) Lock() error {
	for {
		_, err := daemon.Lock.Call(g.local.keeper.ctx, g, ops.None{})
		switch {
		case errors.Is(err, daemon.ErrNoDaemon), errors.Is(err, daemon.ErrInterrupted): // its keys went with it
			return nil
		case !errors.Is(err, daemon.ErrSilent):
			return err
		}
	}
}

func (g guest) Invite(ctx context.Context, s ops.Streams) (keystead.Newcomer, error) {
	return daemon.Invite.Stream(ctx, g, ops.None{}, s)
}

func (g guest) Become(ctx context.Context, work Becoming) error {
	cfg := g.local.Daemon
	hadDaemon := daemon.Runs(ctx, cfg)
	if work.Fresh && hadDaemon {
		return fmt.Errorf("a vault %w here; reload this page", keystead.ErrExists)
	}
	err := g.local.SetUp(func(save func() error) error {
		run := func(waiting func()) error {
			vault, err := work.Run(cfg.Options, save, waiting)
			if err != nil {
				return err
			}
			return vault.Close()
		}
		if work.Fresh {
			return run(func() {})
		}
		return daemon.Alone(work.Stop, cfg, run)
	})
	if err != nil && !errors.Is(err, keystead.ErrJoining) { // After that one the daemon goes on.
		return err
	}
	for end := time.Now().Add(returnLimit); hadDaemon && time.Now().Before(end) && ctx.Err() == nil && !daemon.Runs(ctx, cfg); {
		pause(ctx)
	}
	if err := g.Start(ctx); err != nil {
		return err
	}
	return g.Unlock(ctx, []byte(work.Passphrase))
}

type approvedBrowser struct {
	browser.Approval
	KeyHash []byte `json:"key_hash,omitempty"` // hides the approval's
}

func (g guest) browsers() browser.Approved { return browser.Approved{Dir: g.local.Daemon.Options.Dir} }

func (g guest) askers(ctx context.Context, vault string) (a askers, err error) {
	approved, err := g.browsers().List(vault)
	if err != nil {
		a.BrowsersFault = err.Error()
	}
	var shown []approvedBrowser
	for _, b := range approved {
		shown = append(shown, approvedBrowser{Approval: b})
	}
	a.Browsers = shown
	a.Requests, err = daemon.Approvals.Call(ctx, g, ops.None{})
	return a, err
}

func (g guest) decide(ctx context.Context, in decision, allow bool) error {
	_, err := daemon.Decide.Call(ctx, g, daemon.Decision{ID: in.ID, Allow: allow, Path: in.Path})
	return err
}

func (g guest) revokeBrowser(name string) error { return g.browsers().Revoke(name) }
