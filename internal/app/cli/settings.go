package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/settings"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/release"
)

// The environment that keystead reads, with that of package console.
const (
	envDir = "KEYSTEAD_DIR"
	// envNetwork holds settings, which settings.flags explains.
	envNetwork = "KEYSTEAD_NETWORK"
)

// networkSettings are taken by every command that uses the network.
var networkSettings = []string{"no-discovery", "no-punching", "no-servers", "servers-only", "tcp-only", "listen", "peer", "proxy", "no-push", "push-server"}

// givenSettings returns the settings on the command line.
func (a *app) givenSettings() map[string]string {
	given := map[string]string{}
	a.flags.Visit(func(flag *pflag.Flag) {
		if a.settings.Flags().Lookup(flag.Name) == flag {
			given[flag.Name] = settings.Text(flag)
		}
	})
	return given
}

// withSettings runs work that makes the folder a new device. The settings on the command line are saved first,
// since a device that a kill left without them would contact more than its owner allowed. Work that makes none takes them back.
// A device that is there already keeps its own until work calls save, just before it replaces that.
func (a *app) withSettings(dir string, work func(save func() error) error) error {
	given := a.givenSettings()
	if len(given) == 0 {
		return work(func() error { return nil })
	}
	var before map[string]string
	changed := false
	save := sync.OnceValue(func() error {
		err := settings.Update(dir, func(saved map[string]string) {
			before, changed = maps.Clone(saved), true
			maps.Copy(saved, given)
		})
		if err != nil {
			return fmt.Errorf("save the settings: %w", err)
		}
		return nil
	})
	hadVault, installed, err := store.Prepare(dir)
	if err != nil {
		return fmt.Errorf("save the settings: %w", err)
	}
	if !hadVault {
		if err := save(); err != nil {
			return err
		}
	}
	if err = work(save); err == nil || !changed || installed() {
		return err
	}
	return errors.Join(err, settings.Update(dir, func(saved map[string]string) {
		for name := range given {
			if value, had := before[name]; had {
				saved[name] = value
			} else {
				delete(saved, name)
			}
		}
	}))
}

// saySettings says which settings withSettings has saved.
func (a *app) saySettings() {
	if given := a.givenSettings(); len(given) > 0 {
		console.Say("saved as this device's settings: %s", prose.Phrases(slices.Sorted(maps.Keys(given))...))
	}
}

// dir returns the device's folder. The default never roams between machines,
// since a copied folder is a cloned device.
func (a *app) dir() (string, error) {
	if dir := cmp.Or(a.dirFlag, os.Getenv(envDir)); dir != "" {
		return filepath.Abs(dir)
	}
	base, err := os.Getenv("XDG_DATA_HOME"), error(nil)
	switch {
	case filepath.IsAbs(base):
	case runtime.GOOS == "windows":
		base, err = os.UserCacheDir() // %LocalAppData%
	case runtime.GOOS == "darwin":
		base, err = os.UserConfigDir() // ~/Library/Application Support
	default:
		base, err = os.UserHomeDir()
		base = filepath.Join(base, ".local", "share")
	}
	if err != nil {
		return "", exit.WithHint(err, "name the device's folder with --dir or %s", envDir)
	}
	return filepath.Join(base, "keystead", "device"), nil
}

// config gathers the folder and the settings from flags, environment and file.
func (a *app) config() (daemon.Config, error) {
	dir, err := a.dir()
	if err != nil {
		return daemon.Config{}, err
	}
	saved, err := settings.Read(dir)
	if err != nil {
		return daemon.Config{}, err
	}
	s := &a.settings
	if err := s.Fill(settings.Parse(os.Getenv(envNetwork))); err != nil {
		return daemon.Config{}, exit.Usagef("%s: %w", envNetwork, err)
	}
	if err := cmp.Or(s.Fill(saved), s.Check()); err != nil {
		return daemon.Config{}, exit.Usagef("%w", err)
	}
	network := s.Network
	if s.ServersOnly {
		network.NoDiscovery, network.NoPunching, network.NoPush = true, true, true
	}
	return daemon.Config{
		Options:    keystead.Options{Dir: dir, Network: network, Version: "keystead " + release.Build()},
		Role:       a.role,
		AutoLock:   s.AutoLock,
		Passphrase: a.currentPassphrase,
		Waiting:    func() { console.Say("waiting for another process that has the vault open") },
	}, nil
}

// configToStay is config for a command that runs until it is stopped, and whose secrets must not outlast a lock.
// It may start the program again, so call it first.
func (a *app) configToStay(secrets string) (daemon.Config, error) {
	if err := system.WipeFreedMemory(); err != nil {
		console.Warn("%s may stay in memory after locking: %v", secrets, err)
	}
	cfg, err := a.config()
	a.lockWhenAway(&cfg)
	return cfg, err
}

// goOnline attaches for a command that uses the network.
func (a *app) goOnline(role daemon.Role) error {
	a.role = role
	if err := a.attach(); err != nil {
		return err
	}
	if err := store.CheckWritable(a.folder); err != nil {
		return err
	}
	if !a.client.Hosting() && len(a.givenSettings()) > 0 {
		console.Warn("a running daemon or command has the vault open, so its network settings apply and these flags do not")
	}
	a.warnOfOtherProxy()
	return nil
}

// warnOfOtherProxy says so if the connections are made by another process, which does not have this one's proxy.
func (a *app) warnOfOtherProxy() {
	variable, ours := transport.DescribeProxy()
	if ours == "" || a.settings.Network.Proxy != "" || a.client.Hosting() {
		return
	}
	if theirs, err := ask(a, daemon.Proxy); err == nil && theirs != ours {
		console.Warn("a running daemon or command makes the connections and uses %s, not %s=%s; to change that, run `keystead config set proxy URL`",
			cmp.Or(theirs, "no proxy"), variable, ours)
	}
}

// applyProxy gives the saved setting to any daemon, since a proxy changes with the network.
func (a *app) applyProxy(dir string) error {
	saved, err := settings.Read(dir)
	if err == nil {
		_, err = call(a, daemon.SetProxy, saved["proxy"])
	}
	if err != nil && !errors.Is(err, keystead.ErrNoVault) {
		return fmt.Errorf("the setting is saved, but a running daemon may not have it: %w", err)
	}
	console.Say("saved, and in force")
	return nil
}

func (a *app) configCmd() *cobra.Command {
	update := func(name string, change func(saved map[string]string)) error {
		if a.settings.Flags().Lookup(name) == nil {
			return exit.WithHint(exit.Usagef("unknown setting %q", name), "`keystead config` lists them")
		}
		dir, err := a.dir()
		if err == nil {
			err = settings.Update(dir, change)
		}
		if err != nil {
			return err
		}
		if name == "proxy" {
			return a.applyProxy(dir)
		}
		console.Say("saved; a running daemon takes it up when it is restarted (`keystead daemon restart`)")
		return nil
	}
	cmd := a.command("config", "Show or change this device's settings", 0, 0, func([]string) error {
		if _, err := a.config(); err != nil {
			return err
		}
		type setting struct {
			Name  string `json:"name"`
			Value string `json:"value"`
			about string
		}
		var all []setting
		a.settings.Flags().VisitAll(func(flag *pflag.Flag) {
			_, about := pflag.UnquoteUsage(flag)
			all = append(all, setting{flag.Name, settings.Show(flag), about})
		})
		return list(a, all, "", func(s setting) []string { return []string{s.Name, s.Value, s.about} })
	})
	cmd.AddCommand(
		a.command("set NAME VALUE", "Save a setting", 2, 2, func(args []string) error {
			if args[0] == backupFolder {
				return a.setBackupFolder(args[1])
			}
			return update(args[0], func(saved map[string]string) { saved[args[0]] = args[1] })
		}),
		a.command("unset NAME", "Return a setting to its default", 1, 1, func(args []string) error {
			if args[0] == backupFolder {
				return a.setBackupFolder("")
			}
			return update(args[0], func(saved map[string]string) { delete(saved, args[0]) })
		}))
	return cmd
}
