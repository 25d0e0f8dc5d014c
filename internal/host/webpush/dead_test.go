package webpush

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener in memory.
type pipes struct {
	conns chan net.Conn
	close func()
}

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (p pipes) Close() error   { p.close(); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

// forgotten drops what is written to it, once told to.
type forgotten struct {
	net.Conn
	dead *atomic.Bool
}

func (c forgotten) Write(b []byte) (int, error) {
	if c.dead.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestARetryDoesNotUseADeadHTTP2Connection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conns := make(chan net.Conn)
		listener := pipes{conns, sync.OnceFunc(func() { close(conns) })}
		service := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{
			ReadHeaderTimeout: time.Minute,
			Handler:           http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusCreated) }),
		}}
		service.StartTLS()
		defer service.Close()
		var latest *atomic.Bool
		c := must(NewClient(func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			conns <- far
			latest = new(atomic.Bool)
			return forgotten{near, latest}, nil
		}, []string{service.URL}))
		defer c.Close()
		c.private.TLSClientConfig = service.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		key := NewKey(func(byte) []byte { return append(make([]byte, 31), 1) })
		to := &Subscription{Endpoint: service.URL + "/phone", Key: key.PublicKey().Bytes(), Auth: make([]byte, AuthSize), Signer: key.Bytes()}
		post := func() error { return c.Post(t.Context(), to, "topic", []byte("body")).Err }
		if err := post(); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		latest.Store(true)
		if post() == nil {
			t.Fatal("the connection was not used again")
		}
		time.Sleep(firstRetry)
		if err := post(); err != nil {
			t.Errorf("the retry failed too: %v", err)
		}
	})
}
