// Package browser fills in logins and serves passkeys: it is a native messaging host for the KeePassXC-Browser extension, and a guest
// of the daemon. It logs nothing, since a browser keeps what its hosts write. docs/use/browser.md has the rules.
package browser

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// maxQueued is how many requests may wait for the vault before the host stops reading.
const maxQueued = 64

// host serves one browser.
type host struct {
	daemon   daemon.Config
	family   string // of the browser
	profile  string // of Firefox, or ""
	approved Approved
	stop     context.CancelCauseFunc

	screen Screen        // nil if there is none
	window chan struct{} // is full while one is open

	// mu also orders the messages to the browser, so that no login follows the notice of a lock.
	mu      sync.Mutex
	out     io.Writer
	session *session // nil until keys have been swapped
	state   state
	locks   int  // counts the times that the vault has closed
	exposed bool // tabs may hold logins

	ceremonies []*ceremony
	// unlocking lasts as long as the prompt to unlock.
	unlocking context.Context
	endUnlock context.CancelFunc
}

// session lasts from one swap of keys to the next.
type session struct {
	*sealer
	given map[string]autofill.Given // by UUID; only the queue's worker uses it

	// The host's mu guards the rest.
	key     []byte // with which the browser last proved itself
	pending []call // requests for approval
}

// call is a request that has been opened.
type call struct {
	request
	envelope envelope
	session  *session
	unknown  error // why the extension's version could not be read for it, or nil
}

// Serve answers a browser until in or ctx ends. Family, such as "firefox", is for the owner to know it by. Screen may be nil.
// It fails with daemon.ErrVersion once Keystead has been upgraded under it, so that the browser starts the new program.
func Serve(ctx context.Context, cfg daemon.Config, family string, screen Screen, in io.Reader, out io.Writer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	h := &host{
		daemon: cfg, family: family, profile: firefoxProfile(), approved: Approved{cfg.Options.Dir}, stop: stop,
		screen: screen, window: make(chan struct{}, 1), out: out, state: state{closed: errNoDaemon},
	}
	states, known, queue := make(chan state), make(chan struct{}), make(chan call, maxQueued)
	var running sync.WaitGroup
	running.Go(func() { h.follow(ctx, states) })
	running.Go(func() { h.announce(ctx, states, known) })
	running.Go(func() { h.work(ctx, queue) })
	go func() { stop(h.read(ctx, bufio.NewReader(in), known, queue)) }() // A read cannot be interrupted.
	running.Wait()
	h.window <- struct{}{} // so that no window outlasts its browser
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// read answers at once what needs no daemon, since the extension gives up on those after 500 ms, and queues the rest.
// It mistakes one reply for another unless those to each action come in order.
func (h *host) read(ctx context.Context, in io.Reader, known <-chan struct{}, queue chan<- call) error {
	<-known
	for {
		body, err := readMessage(in)
		if err != nil {
			return err
		}
		c, err := h.open(body)
		if err == nil && c.envelope.TriggerUnlock == "true" {
			h.offerUnlock(ctx)
		}
		switch action := c.envelope.Action; {
		case err != nil:
			h.reply(c, nil, err)
		case action == "change-public-keys":
			h.begin(c)
		case action == "get-databasehash":
			h.tellState(c)
		case action == "test-associate":
			reply, err := h.testApproval(c)
			h.reply(c, reply, err)
		case action == "associate":
			h.askApproval(ctx, c)
		case action == actionRegister, action == actionSignIn:
			h.beginCeremony(ctx, c)
		default:
			select {
			case queue <- c:
			case <-ctx.Done():
				return nil
			}
		}
	}
}

func (h *host) open(body []byte) (c call, err error) {
	h.mu.Lock()
	c.session = h.session
	h.mu.Unlock()
	switch c.envelope, err = parseEnvelope(body); {
	case err != nil, c.envelope.Action == "change-public-keys":
	case c.session == nil:
		err = errUnreadable
	default:
		if c.unknown, err = checkExtension(h.profile); err == nil {
			c.request, err = c.session.open(c.envelope)
		}
	}
	return c, err
}

// begin starts a session, in which the browser has yet to prove itself.
func (h *host) begin(c call) {
	sealer, reply, err := swapKeys(c.envelope)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil {
		h.answer(c, nil, err)
		return
	}
	h.endCeremonies(errCanceled)
	h.session = &session{sealer: sealer, given: map[string]autofill.Given{}}
	h.send(reply)
}

// work runs the queued requests in order.
func (h *host) work(ctx context.Context, queue <-chan call) {
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-queue:
			h.mu.Lock()
			locks := h.locks
			h.mu.Unlock()
			reply, err := h.run(ctx, c)
			h.deliver(c, reply, err, locks)
		}
	}
}

func (h *host) run(ctx context.Context, c call) (fields, error) {
	action, ok := actions[c.Action]
	if !ok {
		return nil, errAction
	}
	client := daemon.NewGuest(h.daemon) // A connection costs little, and one that is kept may be to a daemon that has gone.
	defer client.Release()              //nolint:errcheck // only closing a vault can fail
	v, err := h.enter(ctx, client, c)
	if err != nil {
		return nil, err
	}
	return action(v, c)
}

// enter fails unless the browser is approved for the daemon's vault.
func (h *host) enter(ctx context.Context, client *daemon.Client, c call) (vault, error) {
	status, err := ops.Status.Peek(ctx, client, ops.None{})
	if err == nil {
		err = h.admit(c, status.Vault)
	}
	return vault{ctx, client}, err
}

// deliver answers a call that began after that many locks. It keeps back what was read just before another.
func (h *host) deliver(c call, reply fields, err error, locks int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == nil && (c.Action == "get-logins" || c.Action == "get-totp") {
		if h.exposed = true; h.locks != locks {
			err = errLocked
		}
	}
	h.answer(c, reply, err)
}

func (h *host) reply(c call, reply fields, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.answer(c, reply, err)
}

// answer is reply for a caller that holds mu.
func (h *host) answer(c call, reply fields, err error) {
	if err != nil {
		h.send(c.envelope.refuse(explain(err)))
	} else {
		h.send(c.session.seal(c.envelope, reply))
	}
}

// send needs mu.
func (h *host) send(message fields) {
	if err := writeMessage(h.out, message); err != nil {
		h.stop(err)
	}
}

// explain turns the daemon's errors into those that the extension takes for a locked vault.
func explain(err error) error {
	switch {
	case errors.Is(err, keystead.ErrLocked):
		return errLocked
	case errors.Is(err, daemon.ErrNoDaemon):
		return errNoDaemon
	case errors.Is(err, daemon.ErrVersion):
		return errOldDaemon
	}
	return err
}
