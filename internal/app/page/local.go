//go:build !js

package page

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/page/origin"
)

// stallLimit is how long a request may take over its headers, or over ending once the server stops.
const stallLimit = 10 * time.Second

// Config says which vault the page shows, and what it needs of the machine.
type Config struct {
	// Daemon names the vault. If no daemon runs for it, the page runs this one.
	Daemon daemon.Config
	// SetUp runs the work by which the page makes the folder a device. That calls save just before it replaces one.
	SetUp func(work func(save func() error) error) error
	// ClearClipboard is told of a secret that is about to be copied. It says when it will clear that: never, if zero.
	ClearClipboard func(secret string) time.Duration
}

// Local serves the page on a computer, to the one tab that first opens its address. It is a client of the daemon.
type Local struct {
	Config
	// Lingers, if set before Serve, ends that once the tab has not called for so long. An open tab calls every second.
	Lingers time.Duration

	server   *Server
	listener net.Listener
	gate     *gate
	keeper   *keeper
	news     News
}

// Listen opens a port on loopback. Serve closes it.
func Listen(ctx context.Context, cfg Config) (*Local, error) {
	listener, err := origin.Listen(ctx)
	if err != nil {
		return nil, err
	}
	return &Local{Config: cfg, server: NewServer(cfg.ClearClipboard), listener: listener, gate: newGate(listener.Addr().String())}, nil
}

// Address opens the page, once. Until then it is a secret, which no command line may hold.
func (s *Local) Address() string { return "http://" + s.gate.host + "/#" + s.gate.code }

// Serve returns when ctx has ended, and any daemon of its own has closed the vault.
func (s *Local) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	s.keeper = &keeper{ctx: ctx, cfg: s.Daemon}
	defer s.keeper.runs.Wait()
	defer cancel()
	s.keeper.start()
	s.news.Publish(Event{Phase: "starting"})
	s.keeper.runs.Go(func() { s.keeper.follow(&s.news) })

	act := s.act
	if s.Lingers > 0 {
		closed := time.AfterFunc(s.Lingers, cancel)
		defer closed.Stop()
		act = func(w http.ResponseWriter, r *http.Request) {
			closed.Reset(s.Lingers)
			s.act(w, r)
		}
	}
	server := &http.Server{
		Handler:           s.gate.before(http.HandlerFunc(act)),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: stallLimit,
	}
	server.SetKeepAlivesEnabled(false) // An idle connection's buffers would keep its last secret.
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(s.listener) }()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	ending, stop := context.WithTimeout(context.WithoutCancel(ctx), stallLimit)
	defer stop()
	_ = server.Shutdown(ending) // What has not ended by now is cut off.
	return server.Close()
}

// act answers one call of the tab's.
func (s *Local) act(w http.ResponseWriter, r *http.Request) {
	guest, action := s.guest(), r.PathValue("action")
	defer func() { _ = guest.Release() }() // A guest has nothing to lose.
	defer func() {
		if action != "events" && s.news.Latest().Phase != "open" { // It may have outlasted the lock, or held a mistyped passphrase.
			s.news.Forget()
		}
	}()
	w.Header().Set("Content-Type", "application/x-ndjson")
	if !s.server.Answer(r.Context(), guest, action, r.Body, response{w}) {
		panic(http.ErrAbortHandler) // breaks the connection, so that a part is not saved as the whole
	}
}

// response carries an answer by HTTP.
type response struct{ w http.ResponseWriter }

func (r response) Line(line []byte, last bool) error {
	if _, err := r.w.Write(append(line, '\n')); err != nil || last {
		return err
	}
	return http.NewResponseController(r.w).Flush()
}

func (r response) File(part []byte) error {
	r.w.Header().Set("Content-Type", "application/octet-stream")
	_, err := r.w.Write(part)
	return err
}
