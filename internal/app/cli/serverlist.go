package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const listTimeout = time.Minute

// readServers returns the server list in a file, or at a web address.
func (a *app) readServers(name string) ([]byte, error) {
	if strings.Contains(name, "://") {
		return a.fetchServers(name)
	}
	data, err := a.console.ReadFile(name, console.MaxInput)
	if err != nil {
		return nil, err
	}
	if _, err := serverlist.Parse(data); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return data, nil
}

func (a *app) setServersCmd() *cobra.Command {
	var yes bool
	cmd := a.command("set FILE|URL", "Adopt a server list on all devices", 1, 1, func(args []string) error {
		servers, err := a.readServers(args[0])
		if err != nil {
			return err
		}
		change, err := a.previewServers(servers)
		if err != nil {
			return err
		}
		// A script that moves a vault to other servers means that. One that leaves it with none has most likely lost its file's contents.
		if change.Relays+change.Mailboxes == 0 || len(change.Dropped) > 0 && system.IsTerminal(os.Stdin) {
			if err := a.console.Confirm(yes, "Adopt %s?", args[0]); err != nil {
				return err
			}
		}
		_, err = call(a, ops.SetServers, servers)
		if errors.Is(err, keystead.ErrListOrder) && a.console.Confirm(yes, "%s: %v. Adopt it all the same?", args[0], err) == nil {
			_, err = call(a, ops.ReplaceServers, servers)
		}
		if err != nil {
			return fmt.Errorf("adopt %s: %w", args[0], err)
		}
		a.saved("adopted the server list")
		if len(change.Dropped) > 0 {
			console.Say("To go back, run `keystead servers revert`.")
		}
		return nil
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "adopt it even if it drops servers, is older than the vault's, or has another publisher")
	return cmd
}

func (a *app) revertServersCmd() *cobra.Command {
	var yes bool
	cmd := a.command("revert", "Go back to the server list that the last one replaced", 0, 0, func([]string) error {
		servers, err := ask(a, ops.PreviousServers)
		if err != nil {
			return err
		}
		if _, err := a.previewServers(servers); err != nil {
			return err
		}
		if err := a.console.Confirm(yes, "Go back to that list?"); err != nil {
			return err
		}
		if _, err := call(a, ops.ReplaceServers, servers); err != nil {
			return err
		}
		a.saved("went back to the earlier server list")
		return nil
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	return cmd
}

func (a *app) ownServersCmd() *cobra.Command {
	var none bool
	cmd := a.command("own [FILE]", "Show your own servers, which are used beside the list, or set those that this device offers", 0, 1, func(args []string) (err error) {
		var servers []byte
		switch {
		case none && len(args) > 0:
			return exit.Usagef("give a file or --none, not both")
		case len(args) > 0:
			if servers, err = a.readServers(args[0]); err != nil {
				return err
			}
		case !none:
			return a.showOwnServers()
		}
		if _, err := call(a, ops.SetOwnServers, servers); err != nil {
			return err
		}
		a.saved("set the servers that this device offers")
		return nil
	})
	cmd.Flags().BoolVar(&none, "none", false, "offer no servers")
	return cmd
}

func (a *app) showOwnServers() error {
	offers, err := ask(a, ops.OwnServers)
	if err != nil {
		return err
	} else if a.json {
		return a.printJSON(offers)
	} else if len(offers) == 0 {
		console.Say("no device offers servers of its own")
	}
	for _, offer := range offers {
		list, err := serverlist.Parse(offer.List)
		if err != nil {
			return err
		}
		for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
			for _, s := range list.Servers(role) {
				a.line("%q: %s %s", offer.Device, role, strings.TrimSpace(s.Addr+" "+s.Also))
			}
		}
	}
	return nil
}

// previewServers says what a list would change.
func (a *app) previewServers(servers []byte) (keystead.ServerChange, error) {
	change, err := call(a, ops.PlanServers, servers)
	const most = 10 // A list may have thousands.
	say := func(verb string, named []string) {
		if len(named) > most {
			named = append(named[:most:most], fmt.Sprintf("and %d more", len(named)-most))
		}
		if len(named) > 0 {
			console.Say("That list %s: %s.", verb, strings.Join(named, ", "))
		}
	}
	say("adds", change.Added)
	say("drops", change.Dropped)
	for _, loss := range change.Losses {
		console.Warn("%s", loss)
	}
	return change, err
}

// fetchServers trusts the web site this once, as a download would, unless the address ends in the
// publisher's key. A false list can watch and withhold, but cannot read or change the vault.
func (a *app) fetchServers(address string) ([]byte, error) {
	location, key, err := serverlist.ParseAddress(address)
	if err != nil {
		return nil, exit.WithHint(exit.Usagef("%w", err), "download the list yourself, and give the file")
	}
	cfg, err := a.config()
	if err != nil {
		return nil, err
	}
	u, _ := url.Parse(location)
	pinned := serverlist.List{Publisher: key}
	ctx, cancel := context.WithTimeout(a.ctx, listTimeout)
	defer cancel()
	list, _, err := publisher.Fetch(ctx, transport.Dialer{Chosen: func() string { return cfg.Options.Network.Proxy }}.HTTPS(), address, "")
	switch {
	case err != nil:
	case list == nil:
		err = errors.New("it sent no list")
	case pinned.Signed() && !list.SamePublisher(&pinned):
		err = errors.New("it is not signed by the key after #")
	case !list.Signed():
		console.Say("The list from %s is not signed, so the vault keeps this copy and will not follow changes.", u.Host)
	case !pinned.Signed():
		console.Say("The list from %s is signed by the publisher %x.", u.Host, list.Publisher[:])
	}
	if err != nil {
		return nil, fmt.Errorf("get the server list from %s: %w", u.Host, err)
	}
	return list.Marshal(), nil
}
