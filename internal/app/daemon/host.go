package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/sleep"
)

// A Role says what a process wants the vault for. A host hands the vault over
// to a higher role, so that long work and network settings belong to the
// process that asked for them.
type Role int

// The roles, lowest first.
const (
	Brief    Role = iota // reads or edits, with no network
	Syncing              // uses the network, and can start again under another host
	Inviting             // waits for a newcomer, and cannot start again
	resident             // the daemon
	sole                 // replaces the device's identity, so nobody else may have the vault open
)

const (
	// briefHold is how long a Brief host makes others queue before it serves
	// them. Quick commands thus never depend on each other's survival.
	briefHold = time.Second
	// syncHold is the same for a Syncing host, whose round may be over before
	// a socket is worth making.
	syncHold = 50 * time.Millisecond
	// stallLimit is how long a closing host waits for a client that has stopped
	// reading or sending a stream.
	stallLimit = 5 * time.Second
	// socketCheck is how often a daemon looks whether its socket is still there.
	socketCheck = 3 * time.Second
)

// host has the vault open and runs calls on it.
type host struct {
	vault     *keystead.Vault
	keys      *keyring
	approvals approvals
	role      Role
	release   string
	dir       string
	log       *slog.Logger
	autoLock  time.Duration

	closing context.Context // ends when the host takes no more calls
	stop    context.CancelFunc
	calls   sync.WaitGroup
	// close finishes the running calls and closes the vault. Every caller waits for it.
	close func() error
	// beforeClose is Config.Closing, in a daemon.
	beforeClose func(*keystead.Vault) error

	mu        sync.Mutex
	listener  *socket
	conns     map[net.Conn]struct{}
	successor net.Conn // of the process that the host yielded to
}

func openHost(ctx context.Context, cfg Config) (*host, error) {
	vault, err := keystead.Open(ctx, cfg.Options)
	if err != nil {
		return nil, err
	}
	h := &host{vault: vault, role: cfg.Role, release: cfg.Options.Version, dir: cfg.Options.Dir, log: cfg.logger(), autoLock: cfg.AutoLock, conns: map[net.Conn]struct{}{}}
	h.keys = &keyring{vault: vault, log: h.log, resident: cfg.Role == resident, holds: map[*hold]bool{}, era: rand.Text()}
	h.closing, h.stop = context.WithCancel(context.WithoutCancel(ctx))
	h.close = sync.OnceValue(h.shutDown)

	// A command can do its own work without the socket; others then queue.
	switch cfg.Role {
	case resident: // listens once it is ready
		h.beforeClose = cfg.Closing
	case Brief:
		time.AfterFunc(briefHold, func() { _ = h.listen() })
	case Syncing:
		time.AfterFunc(syncHold, func() { _ = h.listen() })
	default:
		_ = h.listen()
	}
	return h, nil
}

func (h *host) listen() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closing.Err() != nil {
		return nil // too late to matter
	}
	h.listener.remove()
	h.listener = nil
	l, err := listen(h.dir)
	if err != nil {
		return err
	}
	h.listener = l
	go Accept(l.Listener, h.log, h.greet)
	return nil
}

// keepSocket makes the socket anew whenever another program has removed it, until the host closes.
// Without one, every command would find the vault in use.
func (h *host) keepSocket() {
	for sleep.For(h.closing, socketCheck) == nil {
		h.mendSocket()
	}
}

func (h *host) mendSocket() {
	lost := false
	if h.unlessClosing(func() { lost = h.listener == nil || !h.listener.inPlace() }); !lost {
		return
	}
	// If the whole folder has been swapped, the vault closes itself here, and the socket is for the next host.
	if _, err := h.vault.Status(); err != nil {
		return
	}
	if err := h.listen(); err != nil {
		h.log.Warn("the control socket is gone, and cannot be made again", "error", err)
	}
}

// greet answers a hello from another process.
func (h *host) greet(conn net.Conn) {
	v, err := answerHello(conn, h.role, func(guest hello) verdict {
		switch {
		case guest.Version != protocolVersion, guest.Release != h.release:
			return foreign
		case guest.Role > h.role && h.role == Inviting:
			return occupied
		case guest.Role > h.role:
			return yielding
		}
		return admitted
	})
	switch {
	case err != nil || v == occupied || v == foreign:
		_ = conn.Close()
	case v == yielding:
		h.yield(conn)
	default:
		h.serve(conn)
	}
}

// answerHello reads a guest's hello, and sends it the verdict of judge.
func answerHello(conn net.Conn, role Role, judge func(hello) verdict) (verdict, error) {
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	var guest hello
	if err := readValue(conn, frameHello, &guest); err != nil {
		return occupied, err
	}
	v := judge(guest)
	err := writeValue(conn, frameHello, welcome{protocolVersion, role, v})
	_ = conn.SetDeadline(time.Time{})
	return v, err
}

// yield closes the vault for the process at the other end of conn. A daemon
// keeps conn, whose end tells it to come back.
func (h *host) yield(conn net.Conn) {
	if h.role != resident || !h.unlessClosing(func() { h.successor = conn; h.stop() }) {
		_ = conn.Close()
	}
	_ = h.close() // the host's own process reports the error
}

// unlessClosing runs f under the host's lock and reports whether it did.
func (h *host) unlessClosing(f func()) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closing.Err() != nil {
		return false
	}
	f()
	return true
}

func (h *host) forget(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.conns, conn)
}

func (h *host) shutDown() error {
	h.mu.Lock()
	h.stop()
	// The socket goes before the vault's lock does, or it might be the next host's.
	h.listener.remove()
	for conn := range h.conns {
		_ = conn.SetWriteDeadline(time.Now().Add(stallLimit))
	}
	h.mu.Unlock()

	h.calls.Wait()
	h.keys.retire()
	if h.beforeClose != nil {
		if err := h.beforeClose(h.vault); err != nil && !errors.Is(err, keystead.ErrClosed) {
			h.log.Warn("closing", "trouble", err)
		}
	}
	return h.vault.Close()
}
