package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Each host's name says what it does. None completes a handshake, so that every turn is seen.
func TestWhenEachOfAServersAddressesIsDialled(t *testing.T) {
	for addrs, want := range map[string][]string{
		"silent:1 silent:2 wss://silent":   {"silent:1 at 0s", "silent:2 at 300ms", "silent:443 at 1.8s"},
		"wss://silent refuses:1 silent:2":  {"refuses:1 at 0s", "silent:2 at 0s", "silent:443 at 1.5s"},
		"queues:1 silent:2 wss://silent":   {"queues:1 at 0s"},
		"refuses:1 later://a wss://silent": {"refuses:1 at 0s", "silent:443 at 0s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var dialled []string
			began := time.Now()
			d := Dialer{Patient: true, Proxy: noProxy, Dial: func(ctx context.Context, _, addr string) (net.Conn, error) {
				mu.Lock()
				dialled = append(dialled, fmt.Sprint(addr, " at ", time.Since(began)))
				mu.Unlock()
				switch host, _, _ := net.SplitHostPort(addr); host {
				case "refuses":
					return nil, syscall.ECONNREFUSED
				case "queues":
					conn, _ := net.Pipe()
					return conn, nil
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}}
			ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
			defer cancel()
			first, also, _ := strings.Cut(addrs, " ")
			if _, err := d.Open(ctx, wire.Server{Addr: first, Also: also}); err == nil {
				t.Fatal("it has connected")
			}
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			if len(dialled) < len(want) || !slices.Equal(dialled[:len(want)], want) || len(dialled) > len(want) && !strings.HasSuffix(dialled[len(want)], " at 7s") {
				t.Errorf("%s: dialled %q", addrs, dialled)
			}
		})
	}
}

func noProxy(*http.Request) (*url.URL, error) { return nil, nil }
