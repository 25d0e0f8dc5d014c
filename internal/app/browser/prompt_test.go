package browser

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/pinentry"
)

// window is one that the host has opened.
type window struct {
	text   string
	secret bool
	closed <-chan struct{}
	answer chan any // what is typed, or an error
}

type fakeScreen chan window

func (s fakeScreen) open(ctx context.Context, text string, secret bool) ([]byte, error) {
	w := window{text, secret, ctx.Done(), make(chan any, 1)}
	s <- w
	select {
	case answer := <-w.answer:
		typed, _ := answer.(string)
		err, _ := answer.(error)
		return []byte(typed), err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s fakeScreen) Passphrase(ctx context.Context, text, problem string) ([]byte, error) {
	return s.open(ctx, text+problem, true)
}

func (s fakeScreen) Confirm(ctx context.Context, text, _, _ string) error {
	_, err := s.open(ctx, text, false)
	return err
}

// desk is an approved extension whose host has a screen.
type desk struct {
	*extension
	screen fakeScreen
}

func newDesk(t *testing.T) desk {
	r, screen := newRig(t), make(fakeScreen, 16)
	return desk{r.approve(r.connectTo(func(in io.Reader, out io.Writer) error { return Serve(r.ctx, r.cfg, "firefox", screen, in, out) })), screen}
}

// sees returns the next window, which must have these words, and ask for the passphrase or not.
func (d desk) sees(words string, secret bool) (w window) {
	d.Helper()
	d.until("a window opens", func() bool { return len(d.screen) > 0 })
	if w = <-d.screen; !strings.Contains(w.text, words) || w.secret != secret {
		d.Fatalf("the window is %+v", w)
	}
	return w
}

func (d desk) awaitClosed(w window) {
	d.Helper()
	select {
	case <-w.closed:
	case <-time.After(patience):
		d.Fatal("the window stays open")
	}
}

func (d desk) lock() {
	do(d.rig, daemon.Lock, ops.None{})
	d.notice("database-locked")
}

func (d desk) clickUnlock() {
	d.triggerUnlock = "true"
	d.want(d.ask("get-databasehash", fields{}), codeLocked)
	d.triggerUnlock = ""
}

func TestTheUnlockButtonOpensOnePrompt(t *testing.T) {
	d := newDesk(t)
	d.put("bank", bankLogin)
	d.lock()
	d.want(d.ask("get-databasehash", fields{}), codeLocked)
	d.want(d.lookUp(bank), codeLocked)
	if len(d.screen) > 0 {
		t.Fatal("a page's loading has opened a window")
	}
	d.clickUnlock()
	d.clickUnlock()
	d.sees("Unlock", true).answer <- "wrong"
	d.sees("not the passphrase", true).answer <- passphrase
	d.notice("database-unlocked")
	if d.logins(bank); len(d.screen) > 0 {
		t.Fatal("the second click has opened a window")
	}
}

func TestThePromptToUnlockEnds(t *testing.T) {
	d := newDesk(t)
	d.lock()
	d.clickUnlock()
	w := d.sees("Unlock", true)
	w.answer <- pinentry.ErrRefused
	d.awaitClosed(w)
	d.clickUnlock()
	w = d.sees("Unlock", true)
	d.unlock(0)
	d.awaitClosed(w)
}

func TestAPasskeysRequestOpensAPrompt(t *testing.T) {
	d := newDesk(t)
	register := func(user string) string {
		answer := d.begin(actionRegister, bankOrigin, fields{"user": fields{"id": "BAU", "name": user}})
		d.sees("make a passkey for "+bankOrigin, true).answer <- passphrase
		return answer(0).ID.String()
	}
	unverified := fields{"userVerification": "discouraged"}
	register("ada")

	answer := d.begin(actionSignIn, bankOrigin, unverified)
	d.sees(`"ada"`, false).answer <- nil
	if flags := answer(0).Response.Data[32]; flags != always {
		t.Errorf("with no passphrase the flags are %#x", flags)
	}
	answer = d.begin(actionSignIn, bankOrigin, unverified)
	d.sees("sign in to "+bankOrigin, false).answer <- pinentry.ErrRefused
	answer(codeCanceled)

	bob := register("bob")
	answer = d.begin(actionSignIn, bankOrigin, fields{"userVerification": "required"})
	d.sees(`"ada"`, false).answer <- pinentry.ErrRefused
	d.sees(`"bob"`, false).answer <- nil
	d.sees(`"bob"`, true).answer <- "wrong"
	d.sees("not the passphrase", true).answer <- passphrase
	if got := answer(0); got.ID.String() != bob || got.Response.Data[32] != always|verified {
		t.Errorf("got %+v", got)
	}
}

func TestAPromptIsOnlyOneWayToAnswer(t *testing.T) {
	d := newDesk(t)
	answer := d.begin(actionRegister, bankOrigin, nil)
	d.sees("make a passkey", true).answer <- errors.New("no window could be opened")
	d.ok(d.allow("", ""))
	answer(0)

	answer = d.begin(actionSignIn, bankOrigin, nil)
	w := d.sees("sign in", true)
	d.decide(false)
	answer(codeCanceled)
	d.awaitClosed(w)
}
