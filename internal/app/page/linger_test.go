//go:build !js

package page

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/testrun"
)

func TestThePageEndsOnceItsTabHasClosed(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	r := &rig{TB: t, ctx: t.Context()}
	var err error
	r.Local, err = Listen(r.ctx, Config{Daemon: daemon.Config{Options: keystead.Options{Dir: filepath.Join(t.TempDir(), "vault"), StateDir: t.TempDir()}}})
	r.ok(err)
	r.Lingers = 4 * time.Second
	served := make(chan error, 1)
	go func() { served <- r.Serve(r.ctx) }()
	for end := time.Now().Add(r.Lingers + time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		r.awaitPhase("new")
	}
	select {
	case err = <-served:
	case <-time.After(patience):
		err = errors.New("it goes on")
	}
	r.ok(err)
}
