package natlab

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/internal/app/webapp"
	"keystead.example/keystead/lab/rig"
)

// buildWithWebApp returns a command whose web app has a stand-in for the device. /test/browser runs the real one.
func (h *host) buildWithWebApp() string {
	built, err := filepath.Abs("../../internal/app/webapp/built")
	h.check(err)
	standIn, files := h.write("stand-in", strings.Repeat("x", 32)), map[string]string{}
	for _, name := range []string{webapp.PackedProgram, webapp.ProgramSum, webapp.Loader} {
		files[filepath.Join(built, name)] = standIn
	}
	overlay, err := json.Marshal(map[string]any{"Replace": files})
	h.check(err)
	program := filepath.Join(h.dir, "keystead-with-app")
	_, err = rig.Output(rig.Command(h.t.Context(), "go", "build", "-tags", "webapp", "-overlay", h.write("overlay.json", string(overlay)), "-o", program, "../../cmd/keystead"), "")
	h.check(err)
	return program
}

func TestTheWebAppGetsItsOwnCertificate(t *testing.T) {
	begin(t, "pebble")
	const name = "vault.keystead.example"
	world := newInternet(t)
	directory, trust, root := world.startAuthority()
	web := world.start("env", "SSL_CERT_FILE="+trust, "XDG_STATE_HOME="+world.dir, world.buildWithWebApp(), "web", "--dir", world.dir+"/none",
		"--name", name, "--acme", "--acme-directory", directory)
	address, err := web.Line()
	if address = strings.TrimSpace(address); address != "https://"+name+"/" {
		t.Fatalf("it prints %q (%v)", address, err)
	}
	issuer, err := os.ReadFile(root)
	world.check(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(issuer)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: func(context.Context, string, string) (net.Conn, error) {
		defer world.enter()()
		return net.Dial("tcp", "198.51.100.1:443")
	}}}
	eventually(t, promise, "the app is served", func() bool {
		answer, err := client.Get(address)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK && answer.Header.Get("Strict-Transport-Security") != ""
	})
}
