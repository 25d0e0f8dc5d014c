package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// firstDial returns the address that a connection to a server would dial, if any, and its error.
func firstDial(server string) (dialled string, err error) {
	d := Dialer{Dial: func(_ context.Context, _, addr string) (net.Conn, error) {
		dialled = addr
		return nil, errors.New("no network")
	}}
	_, err = d.Connect(context.Background(), wire.Server{Addr: server}, wire.Name{})
	return dialled, err
}

func setProxy(t *testing.T, proxy, exceptions string) {
	t.Setenv("https_proxy", "")
	t.Setenv("ALL_PROXY", "")
	t.Setenv("all_proxy", "")
	t.Setenv("no_proxy", "")
	t.Setenv("HTTPS_PROXY", proxy)
	t.Setenv("NO_PROXY", exceptions)
}

func TestMistypedProxyDialsNothing(t *testing.T) {
	for _, proxy := range []string{
		"http://ann:secret50%off@proxy.test:3128", `http://CORP\ann:secret@proxy.test`, "http://ann:secret x@proxy.test",
		"http://ann:12#secret@proxy.test", "http://ann:12/secret@proxy.test", "http://ann:?secret@proxy.test",
		"http:/proxy.test:3128", "http//proxy.test", "htp://proxy.test", "http://", "proxy.test:port", " ", "socks4://proxy.test",
	} {
		setProxy(t, proxy, "")
		dialled, err := firstDial("server.test:443")
		if e, ok := errors.AsType[*Error](err); dialled != "" || !ok || e.Stage != StageProxy || strings.Contains(err.Error(), "secret") {
			t.Errorf("with %q it dialled %q, and failed with %v", proxy, dialled, err)
		}
	}
}

func TestProxyAndItsExceptions(t *testing.T) {
	for _, c := range []struct{ proxy, exceptions, server, want string }{
		{"", "", "server.test:443", "server.test:443"},
		{"proxy.test:3128", "", "server.test:443", "proxy.test:3128"},
		{"https://ann:50%25off@proxy.test/", "", "wss://server.test/relay", "proxy.test:443"},
		{"http://[2001:db8::1]:3128", "other.test", "server.test:443", "[2001:db8::1]:3128"},
		{"proxy.test:3128", ".test", "server.test:443", "server.test:443"},
		{"proxy.test:3128", "", "127.0.0.1:443", "127.0.0.1:443"},
	} {
		setProxy(t, c.proxy, c.exceptions)
		if dialled, _ := firstDial(c.server); dialled != c.want {
			t.Errorf("%+v: dialled %q", c, dialled)
		}
	}
}
