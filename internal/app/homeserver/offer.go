package homeserver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// lookEvery is how soon a new address is offered, or an offer that could not be made, as by a restored device.
	lookEvery = 10 * time.Second
	// maxLocal leaves a list's eight addresses room for those from outside.
	maxLocal = 3
)

// Offer keeps the server among a vault's own until ctx ends. offer is Vault.SetOwnServers, which does nothing if nothing has changed.
func (s *Server) Offer(ctx context.Context, offer func(list []byte) error) {
	var local []string
	for failure := ""; ; {
		// A device may change its offer only so often, so an address that has gone stays until another comes.
		if now := localAddrs(s.config.Listen, transport.LocalAddrs()); slices.ContainsFunc(now, func(addr string) bool { return !slices.Contains(local, addr) }) {
			local = now
		}
		list, err := s.list(local)
		if err == nil {
			err = offer(list)
		}
		if err == nil {
			failure = ""
		} else if ctx.Err() == nil && failure != err.Error() {
			failure = err.Error()
			s.config.Log.Warn("the vault's devices cannot be told of this server yet", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(lookEvery):
		}
	}
}

// list names the server in both roles. Its addresses at home follow those from outside, which a router with no hairpin NAT does not pass from within.
func (s *Server) list(local []string) ([]byte, error) {
	entry, addrs := s.entry, local
	if s.config.Advertise != nil {
		addrs = slices.Concat([]string{entry.Addr}, strings.Fields(entry.Also))
		addrs = append(addrs, slices.DeleteFunc(slices.Clone(local), func(addr string) bool { return slices.Contains(addrs, addr) })...)
	}
	if len(addrs) == 0 {
		return nil, errors.New("this machine has no IPv4 address, and none was given with --advertise")
	}
	entry.Addr, entry.Also = addrs[0], strings.Join(addrs[1:], " ")
	return (&serverlist.List{Relays: []wire.Server{entry}, Mailboxes: []wire.Server{entry}}).Marshal(), nil
}

// localAddrs returns where a listener is on this machine. It leaves out IPv6, whose addresses may change daily.
func localAddrs(listen string, all []netip.Addr) (addrs []string) {
	host, port, _ := net.SplitHostPort(listen) // Start has checked it.
	if ip, err := netip.ParseAddr(host); host != "" && (err != nil || !ip.IsUnspecified()) {
		return []string{listen}
	}
	for _, ip := range all {
		if ip.Is4() && ip.IsGlobalUnicast() && len(addrs) < maxLocal {
			addrs = append(addrs, net.JoinHostPort(ip.String(), port))
		}
	}
	return addrs
}
