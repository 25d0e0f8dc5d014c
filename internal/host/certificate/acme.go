package certificate

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
)

// Authorities count failed tries, and Let's Encrypt allows five an hour. autocert itself remembers a failure for a minute.
const firstRetry, lastRetry = 2 * time.Minute, time.Hour

// authority gets certificates by the challenge that runs on the site's own port, so that port 80 is not needed.
type authority struct {
	manager *autocert.Manager
	names   []string
	log     *slog.Logger

	failing sync.Map // the names for which obtain is waiting to try again
}

func newAuthority(s Source, dir string, names []string, log *slog.Logger) (*authority, error) {
	if len(names) == 0 || s.Directory == "" {
		return nil, errors.New("--acme needs a host name, and an authority")
	}
	a := &authority{log: log, manager: &autocert.Manager{
		Prompt: autocert.AcceptTOS, Cache: autocert.DirCache(dir), HostPolicy: autocert.HostWhitelist(names...),
		Client: &acme.Client{DirectoryURL: s.Directory}, Email: s.Email,
	}}
	for _, name := range names {
		if _, err := netip.ParseAddr(name); err == nil || !strings.Contains(name, ".") {
			return nil, fmt.Errorf("--acme needs a public host name, and %q is none", name)
		}
		a.names = append(a.names, strings.ToLower(name))
	}
	return a, nil
}

func (a *authority) certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
		return a.manager.GetCertificate(hello)
	}
	// Otherwise visitors could use up the tries.
	if _, failing := a.failing.Load(strings.ToLower(hello.ServerName)); failing {
		return nil, errors.New("no certificate yet")
	}
	return a.get(hello.ServerName)
}

// get asks as a client with ECDSA would, so that no visitor can have a second certificate ordered, with RSA.
func (a *authority) get(name string) (*tls.Certificate, error) {
	return a.manager.GetCertificate(&tls.ClientHelloInfo{ServerName: name, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}})
}

// obtain returns once every name has a certificate, which the manager then renews.
func (a *authority) obtain(ctx context.Context) {
	for wait := firstRetry; ; wait = min(2*wait, lastRetry) {
		all := true
		for _, name := range a.names {
			cert, err := a.get(name)
			if err != nil {
				all = false
				a.failing.Store(name, true)
				a.log.Error("cannot get a certificate; check that port 443 of this name leads here", "name", name, "error", err, "retry", wait)
				continue
			}
			a.failing.Delete(name)
			a.log.Info("certificate", "name", name, "until", cert.Leaf.NotAfter.Format(time.DateOnly))
		}
		if all {
			return
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}
