// Package origin says where the local page is served, so that the browser's host can refuse it.
// The extension would otherwise offer to save the passphrase.
package origin

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

const (
	host = "127.0.0.1"
	// firstPort is the first above those that Linux hands out by itself. With a range of its own, a page is known
	// by its address alone: also one of another vault, and one whose program has ended.
	firstPort = 61000
	// tries is how many ports may turn out to be taken.
	tries = 64
)

// Listen opens a port for a page, at random.
func Listen(ctx context.Context) (l net.Listener, err error) {
	for range tries {
		port := firstPort + rand.N(math.MaxUint16+1-firstPort)
		if l, err = new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(port))); err == nil {
			break
		}
	}
	return l, err
}

// Is reports whether a page may be served at this site.
func Is(s site.Site) bool {
	digits, local := strings.CutPrefix(s.String(), "http://"+host+":")
	port, _ := strconv.Atoi(digits)
	return local && port >= firstPort
}
