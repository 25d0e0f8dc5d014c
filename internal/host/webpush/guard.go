package webpush

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"

	"keystead.example/keystead/internal/host/public"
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
		if !public.Is(addr) || public.Within(addr, own) {
			return nil, fmt.Errorf("%w (it is at %s)", ErrNotPublic, addr.Unmap())
		}
	}
	return addrs[:min(len(addrs), maxAddresses)], nil
}
