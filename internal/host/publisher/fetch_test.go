package publisher

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"keystead.example/keystead/internal/host/transport"
)

func TestARedirectReachesNoPrivateAddress(t *testing.T) {
	var connections atomic.Int32
	private := httptest.NewUnstartedServer(http.NotFoundHandler())
	private.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
	private.Start()
	defer private.Close()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := r.URL.Query().Get("to"); to != "" {
			http.Redirect(w, r, to, http.StatusFound)
		} else {
			w.WriteHeader(http.StatusNotModified)
		}
	}))
	defer site.Close()
	fetch := func(to string) error {
		_, _, err := Fetch(t.Context(), transport.Dialer{Chosen: func() string { return "none" }}.HTTPS(), site.URL+"/?to="+to, "")
		return err
	}
	if err := fetch("/moved"); err != nil {
		t.Errorf("a redirect within the site: %v", err)
	}
	if fetch(private.URL) == nil {
		t.Error("a redirect to another host, with no https, is followed")
	}
	secure := strings.Replace(private.URL, "http", "https", 1)
	for _, to := range []string{secure, strings.Replace(secure, "127.0.0.1", "localhost", 1)} {
		if err := fetch(to); !errors.Is(err, transport.ErrNotPublic) {
			t.Errorf("a redirect to %s: %v", to, err)
		}
	}
	if connections.Load() > 0 {
		t.Error("the private address was dialled")
	}
}
