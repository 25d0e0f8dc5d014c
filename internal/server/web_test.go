package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// webSite returns a certificate for loopback, and a client that trusts it.
func webSite(t *testing.T) (*tls.Config, *http.Client) {
	site := httptest.NewTLSServer(nil)
	t.Cleanup(site.Close)
	return site.TLS, site.Client()
}

// dribbler sends its first byte by itself, and the rest once the server has taken the connection.
type dribbler struct {
	net.Conn
	taken func()
}

func (d *dribbler) Write(p []byte) (int, error) {
	if d.taken == nil {
		return d.Conn.Write(p)
	}
	must(d.Conn.Write(p[:1]))
	d.taken()
	d.taken = nil
	n, err := d.Conn.Write(p[1:])
	return n + 1, err
}

func TestABrowserAndOtherDevicesShareAPort(t *testing.T) {
	for _, link := range []string{"tcp", "stream"} {
		t.Run(link, func(t *testing.T) {
			site, client := webSite(t)
			plain := newRig(t, link, Config{Web: site})
			browsers := *plain
			browsers.web = client
			inPieces := must(plain.shake(&dribbler{must(plain.connect()), func() { plain.eventually("it is taken", func() bool { return plain.Connections() == 1 }) }}))
			inPieces.send(hello(1))
			next[*wire.Welcome](inPieces)
			device, browser := plain.join(1), browsers.join(1)
			browser.send(packet(0, "news"))
			for _, p := range []*peer{inPieces, device} {
				if got := next[*wire.Packet](p); string(got.Data) != "news" {
					t.Errorf("got %+v", got)
				}
			}
		})
	}
}

func TestAVisitThatIsNoWebSocketEnds(t *testing.T) {
	r := newRig(t, "wss", Config{Limits: Limits{HandshakeTimeout: time.Hour}})
	for url, want := range map[string]int{"https://": http.StatusUpgradeRequired, "http://": http.StatusBadRequest} {
		answer := must(r.web.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, url+r.addr, nil)))) //nolint:bodyclose // The next line does.
		if _ = answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("%s got %s", url, answer.Status)
		}
		r.eventually("it has ended", func() bool { return r.Connections() == 0 })
	}
}

func TestAVisitThatDawdlesIsEnded(t *testing.T) {
	r := newRig(t, "wss", Config{Limits: Limits{HandshakeTimeout: 200 * time.Millisecond}})
	nc := must(net.Dial("tcp", r.addr))
	defer nc.Close()
	must(nc.Write([]byte{22, 3, 1, 1, 0, 1}))
	must(0, nc.SetDeadline(time.Now().Add(patience)))
	if _, err := io.ReadAll(nc); os.IsTimeout(err) {
		t.Error("it is still open")
	}
}

func FuzzFirstRecord(f *testing.F) {
	f.Add([]byte{22, 3, 1, 0, 2, 1, 2, 3})
	f.Add([]byte("GET / HTTP/1.1"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		if record, err := firstRecord(r); err == nil && (len(record) > 5+maxHandshakeBytes || !bytes.Equal(append(record, must(io.ReadAll(r))...), data)) {
			t.Errorf("read %x of %x", record, data)
		}
	})
}

func TestAnyPageCanTellThatAServerIsUp(t *testing.T) {
	r := newRig(t, "wss", Config{})
	answer := must(r.web.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+r.addr, nil)))) //nolint:bodyclose // The next line does.
	if _ = answer.Body.Close(); answer.StatusCode >= 500 || answer.Header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("a plain request got %s, with %v", answer.Status, answer.Header)
	}
}
