package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// Every kind of connection goes to the proxy that all_proxy names, which gets the host's name and not an address.
func TestEveryConnectionGoesThroughASOCKSProxy(t *testing.T) {
	setProxy(t, "", "")
	t.Setenv("all_proxy", "socks5://ann:secret@proxy.test:9050")
	for name, open := range map[string]func(Dialer){
		"server":    func(d Dialer) { _, _ = d.Connect(t.Context(), wire.Server{Addr: "far.test:443"}, wire.Name{}) },
		"websocket": func(d Dialer) { _, _ = d.Connect(t.Context(), wire.Server{Addr: "wss://far.test/relay"}, wire.Name{}) },
		"push": func(d Dialer) {
			if conn, err := d.Stream(t.Context(), "far.test:443"); err == nil {
				_, _ = conn.Write([]byte{tlsHandshake})
			}
		},
		"publisher": func(d Dialer) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://far.test/list", nil)
			if response, err := d.HTTPS().RoundTrip(request); err == nil {
				_ = response.Body.Close()
			}
		},
	} {
		ours, theirs := net.Pipe()
		go open(Dialer{Dial: func(_ context.Context, _, addr string) (net.Conn, error) {
			if addr != "proxy.test:9050" {
				_ = ours.Close()
			}
			return ours, nil
		}})
		for _, step := range [][2]string{ // RFC 1928 and 1929
			{"\x05\x02\x00\x02", "\x05\x02"},
			{"\x01\x03ann\x06secret", "\x01\x00"},
			{"\x05\x01\x00\x03\x08far.test\x01\xbb", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"},
			{string(rune(tlsHandshake)), ""},
		} {
			got := make([]byte, len(step[0]))
			if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, []byte(step[0])) {
				t.Fatalf("%s: the proxy got %q, %v; want %q", name, got, err, step[0])
			}
			if step[1] != "" {
				_, _ = theirs.Write([]byte(step[1]))
			}
		}
		_ = theirs.Close()
	}
}

const tlsHandshake = 0x16

func TestWhichVariableNamesTheProxy(t *testing.T) {
	for _, c := range []struct{ name, value, https, exceptions, want string }{
		{"ALL_PROXY", "socks5h://tor.test", "", "", "tor.test:1080"},
		{"all_proxy", "socks://tor.test:9050/", "", "", "tor.test:9050"},
		{"all_proxy", "web.test:3128", "", "", "web.test:3128"},
		{"all_proxy", "socks5://tor.test", "web.test:3128", "", "web.test:3128"},
		{"all_proxy", "socks5://tor.test", "", "server.test", "server.test:443"},
		{"all_proxy", "socks4://tor.test", "", "", ""},
		{"HTTPS_PROXY", "socks5://tor.test", "", "", "tor.test:1080"},
	} {
		setProxy(t, c.https, c.exceptions)
		t.Setenv(c.name, c.value)
		if dialled, _ := firstDial("server.test:443"); dialled != c.want {
			t.Errorf("%+v: dialled %q", c, dialled)
		}
	}
}
