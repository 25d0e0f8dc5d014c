package promises

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"keystead.example/keystead/lab/rig"
)

// process is a running program.
type process struct {
	*rig.Process
	killed atomic.Bool
}

// gatherPrograms puts the programs in dir: those that bin has, and the rest built from this module.
func gatherPrograms(ctx context.Context, bin, dir string) error {
	for _, source := range []string{"cmd/keystead", "cmd/keystead-server", "examples/phone"} {
		given := filepath.Join(bin, filepath.Base(source))
		var err error
		if _, missing := os.Stat(given); bin != "" && (missing == nil || source != "examples/phone") {
			_, err = rig.Output(rig.Command(ctx, "cp", given, dir), "")
		} else {
			err = rig.Build(ctx, "", dir, source)
		}
		if err != nil {
			return fmt.Errorf("getting %s (run this in a clone, or give --bin): %w", source, err)
		}
	}
	return nil
}

// command prepares one of the product's programs, with none of the caller's environment.
func (w *world) command(program string, env []string, args ...string) *exec.Cmd {
	cmd := rig.Command(w.ctx, filepath.Join(w.dir, program), args...)
	cmd.Env = slices.Concat(env, []string{"HOME=" + w.dir, "GOMAXPROCS=4"})
	return cmd
}

// isolate gives a command a network namespace with nothing in it.
func isolate(cmd *exec.Cmd) {
	a := cmd.SysProcAttr
	if a.Cloneflags = syscall.CLONE_NEWNET; os.Geteuid() != 0 {
		a.Cloneflags |= syscall.CLONE_NEWUSER
		a.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	}
}

func (w *world) start(cmd *exec.Cmd) *process {
	started, err := rig.Start(cmd)
	w.ok(err)
	w.running.Go(func() { _ = started.Wait() }) // the exit code is read from ProcessState
	return &process{Process: started}
}

// serve starts a program that should run until it is killed, and keeps its log.
func (w *world) serve(name string, cmd *exec.Cmd) *process {
	cmd.Stderr = logWriter{w, name}
	p := w.start(cmd)
	w.running.Go(func() {
		if <-p.Done(); !p.killed.Load() && w.ctx.Err() == nil {
			w.record(func(h *history) {
				h.Exits = append(h.Exits, fmt.Sprintf("%s ended by itself at %v: %v", name, w.now(), cmd.ProcessState))
			})
		}
	})
	return p
}

type logWriter struct {
	w    *world
	name string
}

func (l logWriter) Write(p []byte) (int, error) {
	l.w.record(func(h *history) { h.Logs[l.name] += string(p) })
	return len(p), nil
}

func (p *process) signal(s syscall.Signal) bool {
	return p != nil && p.Signal(s) == nil
}

func (p *process) kill() {
	if p != nil {
		p.killed.Store(true)
		p.Kill()
	}
}

func (p *process) stop() {
	if p != nil {
		p.Pause()
	}
}

func (p *process) resume() { p.signal(syscall.SIGCONT) }

// copyFolder replaces to with a copy of from.
func (w *world) copyFolder(from, to string) {
	w.ok(os.RemoveAll(to))
	if out, err := exec.CommandContext(w.ctx, "cp", "-a", from, to).CombinedOutput(); err != nil {
		w.ok(fmt.Errorf("copying %s: %w: %s", from, err, out))
	}
}
