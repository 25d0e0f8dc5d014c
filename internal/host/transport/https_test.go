package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// net/http goes on with a handshake after its request has been given up.
func TestAStalledHandshakeIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer theirs.Close()
		closed := make(chan struct{})
		go func() {
			_, _ = io.Copy(io.Discard, theirs)
			close(closed)
		}()
		via := Dialer{}.HTTPS()
		via.Proxy, via.DialContext = nil, func(context.Context, string, string) (net.Conn, error) { return ours, nil }
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://publisher.invalid/", nil)
		if response, err := via.RoundTrip(request); err == nil {
			t.Fatal("it was answered", response.Body.Close())
		}
		select {
		case <-closed:
		case <-time.After(2 * time.Minute):
			t.Error("the connection is still open")
		}
	})
}
