package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/webpush"
)

// The environment that keystead reads.
const (
	envDir = "KEYSTEAD_DIR"
	// envPassphraseFile lets commands run with nobody at the terminal. It is unset because whoever can
	// read the file can unlock the vault. Set it for scripts. Nothing was measured.
	// Nearest entry: journal/daemon.md.
	envPassphraseFile = "KEYSTEAD_PASSPHRASE_FILE"
	// envNoPrompt makes a command fail where it would ask for the passphrase. It is unset because a person
	// wants to be asked. Set it for scripts that must not wait. Nothing was measured, and no journal entry covers it.
	envNoPrompt = "KEYSTEAD_NO_PROMPT"
	// envNetwork holds settings, which settings.flags explains.
	envNetwork = "KEYSTEAD_NETWORK"
)

const defaultAutoLock = 15 * time.Minute

// valueForms says how to write a setting, for each of pflag's types.
var valueForms = map[string]string{
	"bool": "true or false", "duration": "a length of time, such as 90s, 15m or 1h", "stringSlice": "a list with commas between",
}

// networkSettings are taken by every command that uses the network.
var networkSettings = []string{"no-discovery", "no-punching", "no-servers", "servers-only", "tcp-only", "listen", "peer", "no-push", "push-server"}

// settings are this device's own choices. Each has one name, as a flag, in
// KEYSTEAD_NETWORK and in the settings file, and the first of those wins.
type settings struct {
	network     keystead.Network
	serversOnly bool
	alwaysOn    bool
	autoLock    time.Duration

	set *pflag.FlagSet
}

// flags returns the settings as flags, which also parse them from elsewhere.
//
// Those that fill a field of [keystead.Network] are off by default. That field's comment says
// what each gains, why it is off and when to turn it on, and names the journal entry.
func (s *settings) flags() *pflag.FlagSet {
	if s.set != nil {
		return s.set
	}
	s.set = pflag.NewFlagSet("settings", pflag.ContinueOnError)
	s.set.BoolVar(&s.network.NoDiscovery, "no-discovery", false, "do not look for devices on the local network")
	s.set.BoolVar(&s.network.NoPunching, "no-punching", false, "do not try for direct links through NATs")
	s.set.BoolVar(&s.network.NoServers, "no-servers", false, "contact no relay or mailbox: direct links only")
	// servers-only makes no direct link and sends no push but to a push-server. With direct links off, a first wake took
	// 16.1-20.6 kB against 19.6-25.3, and later ones about the same (journal/direct-links.md, an earlier build).
	// It is off because nothing then syncs when the servers fail. Turn it on where only they may be contacted.
	s.set.BoolVar(&s.serversOnly, "servers-only", false, "contact only the vault's servers, their list's publisher and any --push-server")
	s.set.BoolVar(&s.network.TCPOnly, "tcp-only", false, "open no UDP socket: no datagrams to servers, and no direct links")
	s.set.StringVar(&s.network.Listen, "listen", "", "UDP `address` for direct links (default: any free port)")
	s.set.StringSliceVar(&s.network.Peers, "peer", nil, "fixed UDP `address` of another device; may be repeated")
	s.set.BoolVar(&s.network.NoPush, "no-push", false, "wake no phone, except through a --push-server")
	s.set.StringSliceVar(&s.network.PushServers, "push-server", nil, "allow the private push server at this `URL`; may be repeated")
	// always-on has peers warn after 15 hours of silence, not three days; its cost was not measured by itself.
	// It is off because a machine that sleeps would set off that warning. Turn it on for a NAS.
	// Nearest entry: journal/fork-consistency.md.
	s.set.BoolVar(&s.alwaysOn, "always-on", false, "promise the other devices a regular beacon, so they warn early if it stops")
	s.set.DurationVar(&s.autoLock, "auto-lock", defaultAutoLock, "lock the daemon after this long unused; 0 never does")
	return s.set
}

// register gives cmd the named settings as flags.
func (s *settings) register(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cmd.Flags().AddFlag(s.flags().Lookup(name))
	}
}

// fill takes values for the settings that have none yet.
func (s *settings) fill(values map[string]string) error {
	for name, value := range values {
		flag := s.flags().Lookup(name)
		if flag == nil {
			return fmt.Errorf("unknown setting %q", name)
		}
		if !flag.Changed {
			if s.set.Set(name, value) != nil { // its error is in Go's terms
				return fmt.Errorf("%s must be %s, not %q", name, valueForms[flag.Value.Type()], value)
			}
		}
	}
	return nil
}

// check refuses settings that cannot all be kept.
func (s *settings) check() error {
	n := s.network
	if s.serversOnly && (n.NoServers || n.Listen != "" || len(n.Peers) > 0) {
		return errors.New("servers-only cannot be combined with no-servers, listen or peer")
	}
	if n.TCPOnly && (n.NoServers || n.Listen != "" || len(n.Peers) > 0) {
		return errors.New("tcp-only cannot be combined with no-servers, listen or peer, which need UDP")
	}
	if s.autoLock < 0 {
		return errors.New("auto-lock cannot be negative")
	}
	for _, server := range n.PushServers {
		if _, err := webpush.ParseService(server); err != nil {
			return err
		}
	}
	for _, addr := range append([]string{cmp.Or(n.Listen, ":0")}, n.Peers...) {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return err
		}
	}
	return nil
}

func settingText(flag *pflag.Flag) string {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return strings.Join(list.GetSlice(), ",")
	}
	return flag.Value.String()
}

// parseSettings reads "no-discovery,peer=a:1,peer=b:1".
func parseSettings(text string) map[string]string {
	values := map[string]string{}
	for item := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		name, value, ok := strings.Cut(item, "=")
		if !ok {
			value = "true"
		}
		if earlier, ok := values[name]; ok && (name == "peer" || name == "push-server") {
			value = earlier + "," + value
		}
		values[name] = value
	}
	return values
}

// givenSettings returns the settings on the command line.
func (a *app) givenSettings() map[string]string {
	given := map[string]string{}
	a.flags.Visit(func(flag *pflag.Flag) {
		if a.settings.flags().Lookup(flag.Name) == flag {
			given[flag.Name] = settingText(flag)
		}
	})
	return given
}

// keepSettings saves the settings that a new device was set up with.
func (a *app) keepSettings(dir string) error {
	given := a.givenSettings()
	if len(given) == 0 {
		return nil
	}
	if err := updateSettings(dir, func(saved map[string]string) { maps.Copy(saved, given) }); err != nil {
		return fmt.Errorf("the device is set up, but its settings were not saved: %w", err)
	}
	a.say("saved as this device's settings: %s", phrases(slices.Sorted(maps.Keys(given))...))
	return nil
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
		return "", withHint(err, "name the device's folder with --dir or %s", envDir)
	}
	return filepath.Join(base, "keystead", "device"), nil
}

// config gathers the folder and the settings from flags, environment and file.
func (a *app) config() (daemon.Config, error) {
	dir, err := a.dir()
	if err != nil {
		return daemon.Config{}, err
	}
	saved, err := readSettings(dir)
	if err != nil {
		return daemon.Config{}, err
	}
	s := &a.settings
	if err := s.fill(parseSettings(os.Getenv(envNetwork))); err != nil {
		return daemon.Config{}, usagef("%s: %w", envNetwork, err)
	}
	if err := cmp.Or(s.fill(saved), s.check()); err != nil {
		return daemon.Config{}, usagef("%w", err)
	}
	network := s.network
	if s.serversOnly {
		network.NoDiscovery, network.NoPunching, network.NoPush = true, true, true
	}
	return daemon.Config{
		Options:    keystead.Options{Dir: dir, Network: network, Version: fmt.Sprintf("keystead %.40s", a.versionText())},
		Role:       a.role,
		AutoLock:   s.autoLock,
		Passphrase: a.currentPassphrase,
		Waiting:    func() { a.say("waiting for another process that has the vault open") },
	}, nil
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
		a.warn("a running daemon or command has the vault open, so its network settings apply and these flags do not")
	}
	a.warnOfOtherProxy()
	return nil
}

// warnOfOtherProxy says so if the connections are made by another process, which does not have this one's proxy.
func (a *app) warnOfOtherProxy() {
	variable, ours := transport.DescribeProxy()
	if ours == "" || a.client.Hosting() {
		return
	}
	if theirs, err := ask(a, daemon.Proxy); err == nil && theirs != ours {
		a.warn("a running daemon or command makes the connections and uses %s, not %s=%s; set that where the daemon starts, and restart it",
			cmp.Or(theirs, "no proxy"), variable, ours)
	}
}

func (a *app) configCmd() *cobra.Command {
	update := func(name string, change func(saved map[string]string)) error {
		if a.settings.flags().Lookup(name) == nil {
			return withHint(usagef("unknown setting %q", name), "`keystead config` lists them")
		}
		dir, err := a.dir()
		if err == nil {
			err = updateSettings(dir, change)
		}
		if err == nil {
			a.say("saved; a running daemon takes it up when it is restarted")
		}
		return err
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
		a.settings.flags().VisitAll(func(flag *pflag.Flag) {
			_, about := pflag.UnquoteUsage(flag)
			all = append(all, setting{flag.Name, settingText(flag), about})
		})
		return list(a, all, "", func(s setting) []string { return []string{s.Name, s.Value, s.about} })
	})
	cmd.AddCommand(
		a.command("set NAME VALUE", "Save a setting", 2, 2, func(args []string) error {
			return update(args[0], func(saved map[string]string) { saved[args[0]] = args[1] })
		}),
		a.command("unset NAME", "Return a setting to its default", 1, 1, func(args []string) error {
			return update(args[0], func(saved map[string]string) { delete(saved, args[0]) })
		}))
	return cmd
}
