package webpush

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// An endpoint comes from another device, which may be a thief's. It must not let that device send
// requests to this one's printer, router or cloud metadata service. So a name is resolved here, once,
// and the connection goes to an address that has been checked.

// ErrNotPublic refuses a push service that is not on the public internet behind https.
var ErrNotPublic = errors.New("the push service is not public, and this device has not been told to allow it")

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// origin returns a URL's scheme, host and port in one spelling.
func origin(u *url.URL) string {
	return u.Scheme + "://" + strings.TrimSuffix(strings.ToLower(u.Host), ":"+defaultPorts[u.Scheme])
}

// ParseService checks the name of a private push service, and returns it in one spelling.
func ParseService(text string) (string, error) {
	u, err := parseEndpoint(text)
	if err != nil || strings.Trim(u.Path, "/") != "" || u.RawQuery != "" {
		return "", errors.New("a push server is named by its scheme, host and port alone, such as http://10.0.0.5:8080")
	}
	return origin(u), nil
}

func prefixes(all ...string) (parsed []netip.Prefix) {
	for _, p := range all {
		parsed = append(parsed, netip.MustParsePrefix(p))
	}
	return parsed
}

var (
	// special holds what IANA's registries of special addresses list and netip does not know of, and
	// the one address outside them at which a large cloud serves its machines their metadata.
	special = prefixes(
		"0.0.0.0/8", "100.64.0.0/10", "168.63.129.16/32", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "198.18.0.0/15",
		"198.51.100.0/24", "203.0.113.0/24", "240.0.0.0/4", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20")
	publicIPv6 = netip.MustParsePrefix("2000::/3")
	// nat64 holds IPv4 addresses as a network with only IPv6 shows them, as many mobile ones do.
	nat64 = netip.MustParsePrefix("64:ff9b::/96")
)

// public reports whether an address is on the internet, and outside this device's own networks.
func public(addr netip.Addr, own []netip.Prefix) bool {
	if addr = addr.Unmap(); nat64.Contains(addr) {
		addr = netip.AddrFrom4([4]byte(addr.AsSlice()[12:]))
	}
	if !addr.IsGlobalUnicast() || addr.IsPrivate() || addr.Is6() && !publicIPv6.Contains(addr) {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(special, own), func(p netip.Prefix) bool { return p.Contains(addr) })
}

// ownNetworks lists the networks of this machine's interfaces, which under IPv6 have public addresses.
// Android does not let an app list them, and then there are none.
func ownNetworks() (own []netip.Prefix) {
	addrs, _ := net.InterfaceAddrs()
	for _, a := range addrs {
		if p, err := netip.ParsePrefix(a.String()); err == nil {
			own = append(own, p)
		}
	}
	return own
}

// maxAddresses bounds how many of a name's addresses are tried.
const maxAddresses = 8

// resolve returns the addresses of a host, unless any of them is not public.
func (c *Client) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	addr, err := netip.ParseAddr(host)
	addrs := []netip.Addr{addr}
	if err != nil {
		if addrs, err = c.lookUp(ctx, host); err != nil {
			return nil, err
		}
	}
	own := c.ownNetworks()
	for _, addr := range addrs {
		if !public(addr, own) {
			return nil, fmt.Errorf("%w (it is at %s)", ErrNotPublic, addr.Unmap())
		}
	}
	return addrs[:min(len(addrs), maxAddresses)], nil
}
