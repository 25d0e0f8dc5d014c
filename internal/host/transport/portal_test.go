package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http/httptest"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

func TestASignInPageIsNamedAsOne(t *testing.T) {
	for name, config := range map[string]*tls.Config{
		"plain HTTP":             nil,
		"any protocol":           {NextProtos: []string{}},
		"only its own":           {NextProtos: []string{"http/1.1"}},
		"an earlier kind of TLS": {MaxVersion: tls.VersionTLS12},
	} {
		t.Run(name, func(t *testing.T) {
			portal := httptest.NewUnstartedServer(nil)
			defer portal.Close()
			if portal.TLS, portal.Config.ErrorLog = config, log.New(io.Discard, "", 0); config == nil {
				portal.Start()
			} else {
				portal.StartTLS()
			}
			if _, err := (Dialer{}).Connect(t.Context(), wire.Server{Addr: portal.Listener.Addr().String()}, wire.Name{}); !errors.Is(err, wire.ErrWebSite) {
				t.Errorf("got %v", err)
			}
		})
	}
}
