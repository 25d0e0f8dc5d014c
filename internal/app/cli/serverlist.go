package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/host/publisher"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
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

// confirmIfEmpty asks a person before a list ends all syncing through servers. A script may rely on that.
func (a *app) confirmIfEmpty(name string, servers []byte, yes bool) error {
	list, err := serverlist.Parse(servers)
	if err != nil || len(list.Relays)+len(list.Mailboxes) > 0 {
		return err
	}
	return a.console.Confirm(yes || !system.IsTerminal(os.Stdin), "%s names no server, so your devices would sync only directly. Adopt it?", name)
}

// fetchServers trusts the web site this once, as a download would, unless the address ends in the
// publisher's key. A false list can watch and withhold, but cannot read or change the vault.
func (a *app) fetchServers(address string) ([]byte, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return nil, exit.WithHint(exit.Usagef("a server list's address must be https://, with no password"), "download the list yourself, and give the file")
	}
	var pinned serverlist.List
	if strings.Contains(address, "#") {
		if pinned.Publisher, err = serverlist.ParseKey(u.Fragment); err != nil {
			return nil, exit.Usagef("the publisher's key after # %w", err)
		}
	}
	ctx, cancel := context.WithTimeout(a.ctx, listTimeout)
	defer cancel()
	list, _, err := publisher.Fetch(ctx, transport.Dialer{}.HTTPS(), address, "")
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
