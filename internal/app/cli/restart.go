package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/desktop"
)

const (
	// daemonLog is in the device's folder, and is begun anew at each restart.
	daemonLog = "daemon.log"
	// startLimit allows for a store that must be upgraded first.
	startLimit = 2 * time.Minute
)

func (a *app) restartCmd() *cobra.Command {
	return a.command("restart", "End the running daemon, of any version, and start this one, locked", 0, 0, a.restartDaemon)
}

func (a *app) restartDaemon([]string) error {
	dir, err := a.dir()
	if err != nil {
		return err
	}
	service, err := desktop.ServiceFor(dir)
	installed := err == nil && service.Installed()
	if installed {
		if err := service.AdoptEnvironment(); err != nil {
			return err
		}
	}
	cfg, err := a.config()
	if err != nil {
		return err
	}
	program, err := system.OwnProgram()
	if err != nil {
		return err
	}
	flags, err := a.stopDaemon(dir, desktop.Supervised || !installed)
	if err != nil {
		return fmt.Errorf("stop the daemon: %w", err)
	}
	if !installed {
		return a.startDaemon(cfg, program, flags, prose.When(flags != nil, ", with the old one's flags"))
	}
	if err := service.Restart(a.ctx, program); err != nil {
		return err
	}
	if !desktop.Supervised {
		return a.startDaemon(cfg, program, []string{"--notify"}, "")
	}
	console.Say("restarted %s, locked; `keystead unlock` opens it", service.Name)
	return nil
}

// stopDaemon ends any daemon. If asked, it returns the flags that the next must keep, since they may limit what it contacts.
func (a *app) stopDaemon(dir string, wantFlags bool) (flags []string, err error) {
	pid, err := daemon.Find(a.ctx, dir)
	if pid == 0 {
		return nil, err
	}
	if !wantFlags {
		return nil, daemon.Stop(a.ctx, dir, pid)
	}
	if line, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline"); err != nil {
		console.Warn("this system does not show the old daemon's flags, so the new one has only the saved settings")
	} else if flags, err = daemonFlags(strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")[1:]); err != nil {
		return nil, exit.WithHint(fmt.Errorf("process %d has the vault open, and its command line cannot be repeated: %w", pid, err), "stop it yourself")
	}
	return flags, daemon.Stop(a.ctx, dir, pid)
}

// daemonFlags picks those from a daemon's command line that still apply.
func daemonFlags(args []string) (flags []string, err error) {
	root := new(app).root()
	cmd, rest, err := root.Find(args)
	if err != nil || cmd.Name() != "daemon" {
		return nil, errors.New("it is no daemon")
	}
	cmd.Flags().AddFlagSet(root.PersistentFlags())
	err = cmd.Flags().ParseAll(rest, func(flag *pflag.Flag, value string) error {
		if !slices.Contains([]string{"dir", "unlock"}, flag.Name) {
			flags = append(flags, "--"+flag.Name+"="+value)
		}
		return nil
	})
	return flags, err
}

// startDaemon leaves one running in the background, and returns once it answers.
func (a *app) startDaemon(cfg daemon.Config, program string, flags []string, remark string) error {
	dir := cfg.Options.Dir
	// This says what is wrong with a folder, and upgrades its store.
	if err := errors.Join(a.attach(), a.finish()); err != nil {
		return err
	}
	name := filepath.Join(dir, daemonLog)
	log, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	child := exec.Command(program, append([]string{"--dir", dir, "daemon"}, flags...)...) //nolint:noctx // It outlives this command.
	child.Stderr, child.SysProcAttr, child.Env = log, system.Detached(), system.Without(os.Environ(), console.EnvPassphraseFile)
	if err := child.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	for limit := time.After(startLimit); !daemon.Runs(a.ctx, cfg); {
		select {
		case <-time.After(20 * time.Millisecond):
		case <-a.ctx.Done():
			return a.ctx.Err()
		case <-limit:
			return fmt.Errorf("the daemon has not answered yet; %s has its log", name)
		case status := <-ended:
			if said, _ := os.ReadFile(name); !daemon.Runs(a.ctx, cfg) {
				return errors.Join(fmt.Errorf("the daemon did not start: %s", strings.TrimSpace(string(said))), status)
			}
		}
	}
	console.Say("started the daemon as process %d, locked%s; `keystead unlock` opens it, and %s has its log",
		child.Process.Pid, remark, name)
	return nil
}
