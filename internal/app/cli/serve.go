package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/homeserver"
)

// serverProgram looks beside this program first, since a service's PATH is short.
func serverProgram() (string, error) {
	const name = "keystead-server"
	own, err := system.OwnProgram()
	if err != nil {
		return "", err
	}
	program, err := exec.LookPath(filepath.Join(filepath.Dir(own), name))
	if err != nil {
		program, err = exec.LookPath(name)
	}
	if err != nil {
		return "", exit.WithHint(err, "`serve` needs %s, beside keystead or on the PATH", name)
	}
	return program, nil
}

// serveBeside has the daemon run its vault's own server from when it first has the vault open, so that a second daemon starts none.
// The server goes on while the daemon makes way for another command. stop ends it.
func (a *app) serveBeside(cfg *daemon.Config) (stop func(), err error) {
	program, err := serverProgram()
	if err != nil {
		return nil, err
	}
	var server *homeserver.Server
	ctx, cancel := context.WithCancel(a.ctx)
	config := homeserver.Config{
		Program: program, Dir: filepath.Join(cfg.Options.Dir, "server"), Log: cfg.Options.Logger, Stderr: os.Stderr,
		Listen: a.settings.Serve, Advertise: a.settings.Advertise, Flags: a.settings.ServeFlags,
	}
	cfg.Opened = func(open context.Context, v *keystead.Vault) (err error) {
		if server == nil {
			if server, err = homeserver.Start(ctx, config); err != nil {
				return err
			}
		}
		go server.Offer(open, v.SetOwnServers)
		return nil
	}
	return func() {
		if cancel(); server != nil {
			server.Wait()
		}
	}, nil
}
