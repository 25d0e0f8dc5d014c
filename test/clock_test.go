package keystead_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/testrun/memnet"
)

// This file puts a test on a virtual clock and a network in memory. docs/develop/testing.md has the rules.

// virtualStart is later than all that is stored in testdata.
var virtualStart = time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)

// longestTest catches a wait that would be a hang on the real clock.
const longestTest = 10 * time.Minute

// mostOnRealClock bounds the tests that a busy machine could fail.
const mostOnRealClock = 30

// onRealClock has the name of each test that has asked for the real clock, or has made a server or a device on it.
var onRealClock sync.Map

func noteRealClock(tb testing.TB) {
	name, _, _ := strings.Cut(tb.Name(), "/")
	onRealClock.Store(name, nil)
}

func TestMain(m *testing.M) {
	code := m.Run()
	var names []string
	for name := range onRealClock.Range {
		names = append(names, name.(string))
	}
	if slices.Sort(names); len(names) > mostOnRealClock {
		fmt.Printf("FAIL: %d tests use the real clock, and only %d may: see docs/develop/testing.md\n%s\n", len(names), mostOnRealClock, strings.Join(names, "\n"))
		code = 1
	}
	os.Exit(code)
}

// networks has the *memnet.Network of each test that is on the virtual clock.
var networks sync.Map

// virtual runs a test on the virtual clock, in parallel with others.
func virtual(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	virtualAlone(t, test)
}

// subtest is t.Run for a test on the virtual clock. The test that calls it cannot be on that clock itself.
func subtest(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { virtual(t, test) })
}

// virtualAlone is virtual for a test that changes or measures the whole process.
func virtualAlone(t *testing.T, test func(*testing.T)) {
	t.Helper()
	var skipped bool
	synctest.Test(t, func(t *testing.T) {
		networks.Store(t, new(memnet.Network))
		t.Cleanup(func() {
			time.Sleep(time.Hour) // A goroutine that outlasts this has leaked, and synctest says so.
			networks.Delete(t)
			skipped = t.Skipped()
		})
		time.Sleep(time.Until(virtualStart))
		test(t)
		if took := time.Since(virtualStart); took > longestTest {
			t.Errorf("the test took %v on its clock: something has hung, or it should move Options.Now and not sleep", took)
		}
	})
	if skipped {
		t.SkipNow()
	}
}

// realClock runs a test on the machine's clock and sockets, in parallel with others. It must pass however slowly it runs.
func realClock(t *testing.T, why string) {
	t.Helper()
	noteRealClock(t)
	t.Log("on the real clock, since", why)
	t.Parallel()
}

// network returns nil on the real clock.
func (w *world) network() *memnet.Network {
	found, _ := networks.Load(w.TB)
	n, _ := found.(*memnet.Network)
	if n == nil {
		noteRealClock(w.TB)
	}
	return n
}

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

func (w *world) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if n := w.network(); n != nil {
		return n.Dial(ctx, network, addr)
	}
	return new(net.Dialer).DialContext(ctx, network, addr)
}

// dialBy has a device reach servers only through dial, and so by no datagram, once it is opened again.
func (d *device) dialBy(dial dialFunc) { d.options.Network.Dial, d.options.Network.DialUDP = dial, nil }

func (w *world) listenPacket() (net.PacketConn, error) {
	return w.network().ListenPacket("udp", "127.0.0.1:0")
}

// website returns a web server that is yet to be started.
func (w *world) website(handler http.HandlerFunc) *httptest.Server {
	var site *httptest.Server
	if n := w.network(); n != nil {
		ln, err := n.Listen("127.0.0.1:0")
		w.ok(err)
		site = &httptest.Server{Listener: ln, Config: &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}}
	} else {
		site = httptest.NewUnstartedServer(handler)
	}
	w.Cleanup(site.Close)
	return site
}
