// Package page serves the local page: the vault in a browser's tab, for its owner alone.
//
// It is a client of the daemon. gate.go decides who may ask, actions.go lists what may be asked,
// and web/ is the page itself, which is served as it is written.
//
// In this folder, `tsc` checks the types of web/ and `biome check` its style; .ci/run installs both.
// The tests in browsers need Debian's firefox-esr, chromium, chromium-driver and zbar-tools.
// They save each screen if KEYSTEAD_SCREENSHOTS names a folder.
package page

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"sync"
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

// Server serves the page to the one tab that first opens its address.
type Server struct {
	Config
	listener  net.Listener
	gate      *gate
	keeper    *keeper
	news      news
	questions questions
	markKey   string
	// shortBackups says what each backup lacks, under its tab's name for it, until the tab asks.
	shortBackups sync.Map
}

// Listen opens a port on loopback. Serve closes it.
func Listen(ctx context.Context, cfg Config) (*Server, error) {
	listener, err := origin.Listen(ctx)
	if err != nil {
		return nil, err
	}
	return &Server{Config: cfg, listener: listener, gate: newGate(listener.Addr().String()), markKey: rand.Text()}, nil
}

// Address opens the page, once. Until then it is a secret, which no command line may hold.
func (s *Server) Address() string { return "http://" + s.gate.host + "/#" + s.gate.code }

// Serve returns when ctx has ended, and any daemon of its own has closed the vault.
func (s *Server) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	s.keeper = &keeper{ctx: ctx, cfg: s.Daemon}
	defer s.keeper.runs.Wait()
	defer cancel()
	s.keeper.start()
	s.news.publish(event{Phase: "starting"})
	s.keeper.runs.Go(func() { s.news.follow(s.keeper) })

	server := &http.Server{
		Handler:           s.gate.before(http.HandlerFunc(s.act)),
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
