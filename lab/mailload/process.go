package mailload

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/mailbox"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/wire"
)

// each calls f(0) to f(n-1), limit at a time, until one fails.
func each(ctx context.Context, n, limit int, f func(int) error) error {
	g, running := errgroup.WithContext(ctx)
	for first := range limit {
		g.Go(func() error {
			for i := first; i < n && running.Err() == nil; i += limit {
				if err := f(i); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return g.Wait()
}

// seeder stands in for a connection from loopback.
type seeder struct {
	server.Client
	box wire.Name
}

func (s seeder) Channel() wire.Name  { return s.box }
func (seeder) Source() server.Source { return server.Source{} }

// seed returns a mailbox's folder in which each slot has counter 1. It checks
// in through the real mailbox, without sockets.
func seed(ctx context.Context, parent string, boxes []box) (string, error) {
	dir := filepath.Join(parent, fmt.Sprint("seeded-", len(boxes)))
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}
	partial, err := os.MkdirTemp(parent, "seeding-")
	if err != nil {
		return "", err
	}
	key, err := server.LoadKey(partial)
	if err != nil {
		return "", err
	}
	service, err := mailbox.Open(mailbox.Config{Dir: partial, Key: key})
	if err != nil {
		return "", err
	}
	err = each(ctx, len(boxes)*slotsPerBox, 256, func(i int) error {
		b, slot := &boxes[i%len(boxes)], i/len(boxes)
		request := &wire.CheckIn{Slot: wire.NewSlot(b.key(slot), b.name(), 1, b.head(slot, 1))}
		if r, refused := service.Serve(seeder{box: b.name()}, request).(*wire.Refusal); refused {
			return fmt.Errorf("seeding was refused with code %d; is the disk full?", r.Code)
		}
		return nil
	})
	if err = errors.Join(err, service.Close()); err != nil {
		return "", errors.Join(err, os.RemoveAll(partial))
	}
	return dir, os.Rename(partial, dir)
}

// copyDurably syncs the copy, or the mailbox's own fsyncs would pay for it.
func copyDurably(to, from string) error {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return filepath.WalkDir(to, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path) //nolint:gosec // A folder that only this run uses.
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	})
}

// process is the mailbox under test.
type process struct {
	wire.Server
	cmd  *exec.Cmd
	proc procfs.Proc
}

func start(ctx context.Context, command []string, dir string, stderr io.Writer) (*process, error) {
	key, err := server.LoadKey(dir)
	if err != nil {
		return nil, err
	}
	p := &process{cmd: exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{"--listen", "127.0.0.1:0", "--dir", dir})...)}
	p.Key, p.cmd.Stderr = wire.Key(key[ed25519.SeedSize:]), stderr
	stdout, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	var line struct{ Addr string }
	if err = json.NewDecoder(stdout).Decode(&line); err == nil {
		p.Addr = line.Addr
		p.proc, err = procfs.NewProc(p.cmd.Process.Pid)
	}
	if err != nil {
		p.kill()
		return nil, fmt.Errorf("the mailbox did not start: %w", err)
	}
	return p, nil
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may have ended already
	_ = p.cmd.Wait()         // reports the kill
}
