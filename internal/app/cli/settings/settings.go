// Package settings has a device's own choices, as flags and as a file.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/webpush"
)

const defaultAutoLock = 15 * time.Minute

// valueForms says how to write a setting, for each of pflag's types.
var valueForms = map[string]string{
	"bool": "true or false", "duration": "a length of time, such as 90s, 15m or 1h", "stringSlice": "a list with commas between",
}

// Settings are this device's own choices. Each has one name, as a flag, in
// KEYSTEAD_NETWORK and in the settings file, and the first of those wins.
type Settings struct {
	Network          keystead.Network
	ServersOnly      bool
	AlwaysOn         bool
	AutoLock         time.Duration
	IgnoreScreenLock bool
	BackupFolder     string
	// These are for the daemon's own server.
	Serve                 string
	Advertise, ServeFlags []string

	set *pflag.FlagSet
}

// Flags returns the settings as flags, which also parse them from elsewhere.
//
// Those that fill a field of [keystead.Network] are off by default. That field's comment says
// what each gains, why it is off and when to turn it on, and names the journal entry.
func (s *Settings) Flags() *pflag.FlagSet {
	if s.set != nil {
		return s.set
	}
	s.set = pflag.NewFlagSet("settings", pflag.ContinueOnError)
	s.set.BoolVar(&s.Network.NoDiscovery, "no-discovery", false, "do not look for devices on the local network")
	s.set.BoolVar(&s.Network.NoPunching, "no-punching", false, "do not try for direct links through NATs")
	s.set.BoolVar(&s.Network.NoServers, "no-servers", false, "contact no relay or mailbox: direct links only")
	// servers-only makes no direct link and sends no push but to a push-server. With direct links off, a first wake took
	// 16.1-20.6 kB against 19.6-25.3, and later ones about the same (journal/direct-links.md, an earlier build).
	// It is off because nothing then syncs when the servers fail. Turn it on where only they may be contacted.
	s.set.BoolVar(&s.ServersOnly, "servers-only", false, "contact only the vault's servers, their list's publisher and any --push-server")
	s.set.BoolVar(&s.Network.TCPOnly, "tcp-only", false, "open no UDP socket: no datagrams to servers, and no direct links")
	s.set.StringVar(&s.Network.Listen, "listen", "", "UDP `address` for direct links (default: any free port)")
	s.set.StringSliceVar(&s.Network.Peers, "peer", nil, "fixed UDP `address` of another device; may be repeated")
	s.set.StringVar(&s.Network.Proxy, "proxy", "", "reach servers through the proxy at this `URL`, or none (default: HTTPS_PROXY or ALL_PROXY)")
	s.set.BoolVar(&s.Network.NoPush, "no-push", false, "wake no phone, except through a --push-server")
	s.set.StringSliceVar(&s.Network.PushServers, "push-server", nil, "allow the private push server at this `URL`; may be repeated")
	// always-on has peers warn after 15 hours of silence, not three days; its cost was not measured by itself.
	// It is off because a machine that sleeps would set off that warning. Turn it on for a NAS.
	// Nearest entry: journal/fork-consistency.md.
	s.set.BoolVar(&s.AlwaysOn, "always-on", false, "promise the other devices a regular beacon, so they warn early if it stops")
	s.set.DurationVar(&s.AutoLock, "auto-lock", defaultAutoLock, "lock the daemon after this long unused; 0 never does")
	// ignore-screen-lock lets scripts go on reading secrets behind a locked screen. It is off because a laptop that is lost asleep
	// would have every password in memory. Turn it on for a desktop that runs such scripts. See journal/unlocking.md.
	s.set.BoolVar(&s.IgnoreScreenLock, "ignore-screen-lock", false, "leave the daemon unlocked when the screen locks or the machine sleeps")
	// serve spares a household a rented server. It is off because it opens a port, and helps only on a machine that stays on.
	// Turn it on for a NAS. See journal/a-server-at-home.md.
	s.set.StringVar(&s.Serve, "serve", "", "have the daemon also run a private relay and mailbox for this vault at this `address`, such as :7443")
	s.set.StringSliceVar(&s.Advertise, "advertise", nil, "the `host`, or host:port, at which that server is reached from outside; may be repeated")
	s.set.StringSliceVar(&s.ServeFlags, "serve-flag", nil, "a further `flag` for that server, such as --acme; may be repeated")
	// backup-folder saves the vault of an owner who loses every device. It is unset because only he knows of a second disk.
	// Set it on at least one device. It is read from the file alone. See journal/backups-that-happen.md.
	s.set.StringVar(&s.BackupFolder, "backup-folder", "", "have the daemon keep rotating backups in this `folder`")
	return s.set
}

// Register gives cmd the named settings as flags.
func (s *Settings) Register(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cmd.Flags().AddFlag(s.Flags().Lookup(name))
	}
}

// Fill takes values for the settings that have none yet.
func (s *Settings) Fill(values map[string]string) error {
	for name, value := range values {
		flag := s.Flags().Lookup(name)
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

// Check refuses settings that cannot all be kept.
func (s *Settings) Check() error {
	n := s.Network
	if s.ServersOnly && (n.NoServers || n.Listen != "" || len(n.Peers) > 0) {
		return errors.New("servers-only cannot be combined with no-servers, listen or peer")
	}
	if n.TCPOnly && (n.NoServers || n.Listen != "" || len(n.Peers) > 0) {
		return errors.New("tcp-only cannot be combined with no-servers, listen or peer, which need UDP")
	}
	if err := transport.CheckProxy(n.Proxy); err != nil {
		return err
	}
	if _, port, err := net.SplitHostPort(s.Serve); s.Serve != "" && (err != nil || port == "" || port == "0") {
		return errors.New("serve must be an address with a fixed port, such as :7443")
	}
	if s.Serve != "" && n.NoServers {
		return errors.New("serve cannot be combined with no-servers")
	}
	if s.BackupFolder != "" && !filepath.IsAbs(s.BackupFolder) {
		return errors.New("backup-folder must be an absolute path")
	}
	if s.AutoLock < 0 {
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

// Show is Text without any password.
func Show(flag *pflag.Flag) string {
	if flag.Name == "proxy" {
		return transport.ShowProxy(Text(flag))
	}
	return Text(flag)
}

func Text(flag *pflag.Flag) string {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return strings.Join(list.GetSlice(), ",")
	}
	return flag.Value.String()
}

// Parse reads "no-discovery,peer=a:1,peer=b:1".
func Parse(text string) map[string]string {
	values := map[string]string{}
	for item := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		name, value, ok := strings.Cut(item, "=")
		if !ok {
			value = "true"
		}
		if earlier, ok := values[name]; ok && (name == "peer" || name == "push-server" || name == "advertise" || name == "serve-flag") {
			value = earlier + "," + value
		}
		values[name] = value
	}
	return values
}
