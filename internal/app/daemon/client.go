package daemon

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/sleep"
)

const (
	// helloTimeout is how long a live process may take to greet another.
	helloTimeout = 10 * time.Second
	// queueLimit is how long to queue for a vault whose holder serves nobody.
	queueLimit = 30 * time.Second
	// queuePoll is the mean pause between two tries at a vault that is in use.
	queuePoll = 20 * time.Millisecond
	// patience is how long to queue before saying so.
	patience = 2 * time.Second
	// handOver is the head start that a displaced client gives the next host.
	handOver = 100 * time.Millisecond
)

// Config says which vault a process wants, and what for.
type Config struct {
	// Options apply if this process becomes the host. Dir must be absolute.
	Options keystead.Options
	Role    Role
	// AutoLock is how long a daemon stays unlocked while unused; zero is for good.
	AutoLock time.Duration
	// Passphrase is called whenever a host needs it, so it should remember what it was told, but see [Moment].
	Passphrase func() ([]byte, error)
	// Waiting, if set, is called once when another process keeps this one waiting.
	Waiting func()
	// Opened, if set, is called each time that a daemon has opened the vault, with a context that ends as it closes it. Its error ends the daemon.
	Opened func(context.Context, *keystead.Vault) error
	// Closing, if set, is called after a daemon's last call on the vault, and before it closes that. Its error is logged.
	Closing func(*keystead.Vault) error
}

func (cfg Config) logger() *slog.Logger {
	if cfg.Options.Logger != nil {
		return cfg.Options.Logger
	}
	return slog.New(slog.DiscardHandler)
}

// Client makes calls on a vault, through its host or by becoming it. It finds
// another host whenever one goes away. It is not safe for concurrent use.
type Client struct {
	cfg      Config
	conn     net.Conn
	hostRole Role
	own      *host // nil if another process is the host
	guest    bool
}

// NewClient returns a client that will attach at its first call.
func NewClient(cfg Config) *Client { return &Client{cfg: cfg} }

// NewGuest returns a client for a program that runs unattended, such as a browser's host. It never opens the vault
// and has no passphrase, so its calls fail with ErrNoDaemon unless a daemon runs, and with ErrLocked unless that is unlocked.
func NewGuest(cfg Config) *Client {
	cfg.Role = Brief // to which no host yields
	cfg.Passphrase = func() ([]byte, error) { return nil, keystead.ErrLocked }
	return &Client{cfg: cfg, guest: true}
}

// Attached reports whether the client has a host.
func (c *Client) Attached() bool { return c.conn != nil }

// Hosting reports whether this process has the vault open itself, with its own options.
func (c *Client) Hosting() bool { return c.own != nil }

// ViaDaemon reports whether the client's latest host was a daemon.
func (c *Client) ViaDaemon() bool { return c.hostRole == resident }

// Release lets go of the vault until the next call.
func (c *Client) Release() error {
	var err error
	if c.own != nil {
		err = c.own.close()
	}
	if c.conn != nil {
		_ = c.conn.Close()
	}
	c.conn, c.own = nil, nil
	return err
}

// Attach finds the vault's host, or becomes it.
func (c *Client) Attach(ctx context.Context) error {
	if c.conn != nil {
		return nil
	}
	if c.guest {
		return c.attachToDaemon(ctx)
	}
	return queue(ctx, c.cfg, func(conn net.Conn, w welcome) error {
		if conn != nil && w.Verdict == admitted {
			c.conn, c.hostRole = conn, w.Role
			return nil
		}
		if conn != nil {
			_ = conn.Close()
		}
		h, err := openHost(ctx, c.cfg)
		if err != nil {
			return err
		}
		near, far := net.Pipe()
		go h.serve(far)
		c.conn, c.hostRole, c.own = near, h.role, h
		return nil
	})
}

func (c *Client) attachToDaemon(ctx context.Context) error {
	conn, w, err := knock(ctx, c.cfg)
	if conn == nil {
		return cmp.Or(err, ErrNoDaemon)
	}
	if w.Verdict != admitted || w.Role != resident {
		_ = conn.Close()
		return ErrNoDaemon
	}
	c.conn, c.hostRole = conn, w.Role
	return nil
}

// Runs reports whether a daemon serves the vault. It never opens the vault.
func Runs(ctx context.Context, cfg Config) bool {
	c := NewGuest(cfg)
	return errors.Join(c.Attach(ctx), c.Release()) == nil
}

// AwaitDaemon attaches to a daemon, allowing for one that is only just starting.
func (c *Client) AwaitDaemon(ctx context.Context) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		if err := c.Attach(ctx); err != nil || c.ViaDaemon() {
			return err
		}
		if err := errors.Join(c.Release(), sleep.For(ctx, handOver)); err != nil {
			return err
		}
	}
	return ErrNoDaemon
}

// queue calls try until it stops failing with ErrInUse. If a host has admitted
// this process or is yielding to it, try gets the connection and must close it.
func queue(ctx context.Context, cfg Config, try func(net.Conn, welcome) error) error {
	start, told := time.Now(), cfg.Waiting == nil
	for deadline := start.Add(queueLimit); ; {
		conn, w, err := knock(ctx, cfg)
		if err != nil {
			return err
		}
		if w.Verdict == occupied { // by either side of a pairing, which expires
			_ = conn.Close()
			// A join that needs no person is over in a moment, and only a daemon has time for more.
			if w.Role == sole && cfg.Role != resident && time.Since(start) > briefHold {
				return ErrPairing
			}
			deadline = time.Now().Add(queueLimit)
		} else if err := try(conn, w); !errors.Is(err, keystead.ErrInUse) || time.Now().After(deadline) {
			return err
		}
		if !told && time.Since(start) > patience {
			told = true
			cfg.Waiting()
		}
		if err := sleep.For(ctx, rand.N(2*queuePoll)); err != nil {
			return err
		}
	}
}

// knock greets the vault's host. The connection is nil if there is none.
func knock(ctx context.Context, cfg Config) (net.Conn, welcome, error) {
	conn, err := dial(ctx, cfg.Options.Dir)
	if conn == nil {
		return nil, welcome{}, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	var w welcome
	if err = writeValue(conn, frameHello, hello{protocolVersion, cfg.Role, cfg.Options.Version}); err == nil {
		err = readValue(conn, frameHello, &w)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = ErrSilent
	case err != nil:
		err = ctx.Err() // nil if the host was just leaving
	case w.Version != protocolVersion, w.Verdict == foreign:
		err = ErrVersion
	default:
		_ = conn.SetDeadline(time.Time{})
		return conn, w, nil
	}
	_ = conn.Close()
	return nil, welcome{}, err
}

// Call runs a request to its end, giving the passphrase and changing host as needed.
func (c *Client) Call(ctx context.Context, r ops.Request) error {
	req, err := newRequest(r)
	if err != nil {
		return err
	}
	for {
		if err := c.Attach(ctx); err != nil {
			return err
		}
		err := c.exchange(ctx, req, r.Streams, r.Out)
		if errors.Is(err, errUnproven) {
			if err = c.prove(ctx); err == nil {
				continue
			}
		}
		if !errors.Is(err, errAgain) {
			return err
		}
		if err := errors.Join(c.Release(), sleep.For(ctx, handOver)); err != nil {
			return err
		}
	}
}

// prove gets this session a lease on the keys.
func (c *Client) prove(ctx context.Context) error {
	passphrase, err := c.cfg.Passphrase()
	if err != nil {
		return err
	}
	req, err := newRequest(ops.Request{Op: lease.Row, In: passphrase})
	if err != nil {
		return err
	}
	defer clear(req.Input)
	if err = c.exchange(ctx, req, ops.Streams{}, new(ops.None)); errors.Is(err, ErrInterrupted) {
		return errAgain
	}
	return err
}

// exchange makes one attempt at a request.
func (c *Client) exchange(ctx context.Context, req request, s ops.Streams, result any) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	conn := c.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	lost := errAgain
	err := writeValue(conn, frameCall, req)
	if errors.Is(err, errTooLarge) {
		return err
	}
	for err == nil {
		var f frame
		if f, err = readFrame(conn); err != nil {
			break
		}
		switch f.kind {
		case frameStarted:
			lost = ErrInterrupted
		case frameResult:
			return f.decode(frameResult, result)
		case frameFailed:
			failure := new(remoteError)
			if err := f.decode(frameFailed, failure); err != nil {
				return err
			}
			return failure
		default:
			if err := answer(conn, f, s); err != nil {
				_ = conn.Close() // which fails the call at the host
				return err
			}
		}
	}
	switch {
	case ctx.Err() == nil:
		return lost
	case ops.Named(req.Op).Has(ops.NeedsKeys) && s.Out == nil: // as every change is, which the host may yet finish
		return errors.Join(ctx.Err(), ErrInterrupted)
	}
	return ctx.Err()
}

// answer handles a frame in the middle of a call. It leaves a broken connection
// for the next read to find.
func answer(conn net.Conn, f frame, s ops.Streams) error {
	switch {
	case f.kind == frameData && s.Out != nil:
		_, err := s.Out.Write(f.body)
		return err
	case f.kind == frameWant && s.In != nil:
		chunk := make([]byte, streamChunk)
		n, err := io.ReadAtLeast(s.In, chunk, 1)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		_ = writeFrame(conn, frameData, chunk[:n])
	case f.kind == frameConfirm && s.Confirm != nil:
		var n keystead.Newcomer
		if err := f.decode(frameConfirm, &n); err != nil {
			return err
		}
		_ = writeValue(conn, frameConfirm, s.Confirm(n))
	default:
		return errProtocol
	}
	return nil
}
