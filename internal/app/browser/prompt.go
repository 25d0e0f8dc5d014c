package browser

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/pinentry"
	"keystead.example/keystead/internal/host/memory"
	"keystead.example/keystead/internal/host/sleep"
)

const (
	// unlockLasts closes a prompt that nobody answers.
	unlockLasts = 2 * time.Minute
	// listPoll is how often a prompt looks whether its request has reached the daemon's queue.
	listPoll = 10 * time.Millisecond
)

// Screen asks the owner in a window, as pinentry.Program does.
type Screen interface {
	Passphrase(ctx context.Context, text, problem string) ([]byte, error)
	Confirm(ctx context.Context, text, yes, no string) error
}

// onScreen runs work once no other window is open, so that none can take the answer that was meant for another.
func (h *host) onScreen(ctx context.Context, work func(*daemon.Client)) {
	select {
	case h.window <- struct{}{}:
	case <-ctx.Done():
		return
	}
	client := daemon.NewGuest(h.daemon)
	work(client)
	_ = client.Release() // Only closing a vault can fail.
	<-h.window
	memory.Release() // which overwrites the passphrase
}

// askPassphrase asks again for as long as use finds it wrong.
func (h *host) askPassphrase(ctx context.Context, text string, use func([]byte) error) error {
	for problem := ""; ; problem = "That is not the passphrase." {
		typed, err := h.screen.Passphrase(ctx, text, problem)
		if err == nil {
			err = use(typed)
		}
		if clear(typed); !errors.Is(err, keystead.ErrPassphrase) {
			return err
		}
	}
}

// offerUnlock opens a prompt, unless one is open. The extension hears of its success as of any unlock.
func (h *host) offerUnlock(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.screen == nil || !errors.Is(h.state.closed, errLocked) || h.unlocking != nil && h.unlocking.Err() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, unlockLasts)
	h.unlocking, h.endUnlock = ctx, cancel
	go func() {
		defer cancel()
		h.onScreen(ctx, func(client *daemon.Client) {
			_ = h.askPassphrase(ctx, "Unlock Keystead, for the browser and your other programs.", func(typed []byte) error {
				_, err := daemon.Unlock.Call(ctx, client, daemon.Unlocking{Passphrase: typed})
				return err
			}) // The vault stays locked, as the extension has been told.
		})
	}()
}

// offerDecision answers the request of that name from a window, as the command and the page can. If no window opens, it is left to them.
func (h *host) offerDecision(ctx context.Context, name string) {
	h.onScreen(ctx, func(client *daemon.Client) {
		request, err := awaitListed(ctx, client, name)
		if err != nil {
			return
		}
		path, err := h.askConsent(ctx, client, request)
		if err == nil || errors.Is(err, pinentry.ErrRefused) {
			_, _ = daemon.Decide.Call(ctx, client, daemon.Decision{ID: request.ID, Allow: err == nil, Path: path}) // It may have ended.
		}
	})
}

func awaitListed(ctx context.Context, client *daemon.Client, name string) (daemon.Approval, error) {
	for {
		all, err := daemon.Approvals.Peek(ctx, client, ops.None{})
		if i := slices.IndexFunc(all, func(a daemon.Approval) bool { return a.Name == name }); i >= 0 {
			return all[i], nil
		}
		if err = errors.Join(err, sleep.For(ctx, listPoll)); err != nil {
			return daemon.Approval{}, err
		}
	}
}

// askConsent returns the path of the passkey that the owner has allowed, if the request is for one.
func (h *host) askConsent(ctx context.Context, client *daemon.Client, request daemon.Approval) (path string, err error) {
	text := "A browser asks to " + request.What + "."
	if request.Saves != "" {
		text += "\nUntil another device has it, keep another way to sign in."
	}
	several := len(request.Options) > 1
	if len(request.Options) > 0 {
		option := request.Options[0]
		if several {
			if option, err = h.choose(ctx, text, request.Options); err != nil {
				return "", err
			}
		}
		path, text = option.Path, text+describe(option)
	}
	if request.WantsPassphrase {
		err = h.askPassphrase(ctx, text, func(typed []byte) error {
			_, err := daemon.CheckPassphrase.Call(ctx, client, typed)
			return err
		})
	} else if !several {
		err = h.screen.Confirm(ctx, text, "Allow", "Refuse")
	}
	return path, err
}

// choose shows the options in turn, since pinentry has no list.
func (h *host) choose(ctx context.Context, text string, options []daemon.Option) (daemon.Option, error) {
	for i, option := range options {
		no := "Next"
		if i == len(options)-1 {
			no = "Refuse"
		}
		which := fmt.Sprintf("%s\nPasskey %d of %d:%s", text, i+1, len(options), describe(option))
		if err := h.screen.Confirm(ctx, which, "Use this one", no); !errors.Is(err, pinentry.ErrRefused) {
			return option, err
		}
	}
	return daemon.Option{}, pinentry.ErrRefused
}

// describe puts a doubt first, since a window cuts a long text short.
func describe(o daemon.Option) (text string) {
	if o.Doubt != "" {
		text = "\nIt is in doubt: " + o.Doubt + "."
	}
	return fmt.Sprintf("%s\n%q, in %q", text, o.User, o.Path)
}
