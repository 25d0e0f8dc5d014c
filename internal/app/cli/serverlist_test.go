//go:build linux

package cli_test

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
)

func TestAServerListComesFromAWebAddress(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.ok(h.laptop.Close())
	list, err := serverlist.Parse(h.list)
	h.ok(err)
	list.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.Now())
	key := fmt.Sprintf("%x", list.Publisher[:])
	site := httptest.NewTLSServer(http.FileServerFS(fstest.MapFS{
		"signed": {Data: list.Marshal()}, "unsigned": {Data: h.list}, "page": {Data: []byte("<html>")},
	}))
	defer site.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = fmt.Fprint(conn, "HTTP/1.1 403 Kept Out By The Proxy\r\n\r\n")
			_ = conn.Close()
		}
	}))
	defer proxy.Close()
	roots := filepath.Join(h.home, "roots")
	h.ok(os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: site.Certificate().Raw}), 0o600))
	for _, c := range []struct {
		args, roots, want string
		ok                bool
	}{
		{"servers set " + strings.Replace(site.URL, "https", "http", 1), roots, "must be https://", false},
		{"servers set URL/signed", os.DevNull, "certificate", false},
		{"servers set URL/absent", roots, "status 404", false},
		{"servers set URL/page", roots, "server list:", false},
		{"servers set URL/signed#", roots, "64 hexadecimal digits", false},
		{"servers set URL/signed#" + strings.Repeat("1", 64), roots, "not signed by the key", false},
		{"init --servers URL/unsigned#" + key, roots, "not signed by the key", false},
		{"servers set URL/unsigned", roots, "will not follow", true},
		{"servers set URL/signed", roots, "publisher " + key, true},
		{"servers set URL/signed#" + key, roots, "adopted", true},
		{"servers", roots, key, true},
		{"config set proxy " + proxy.URL, roots, "", true},
		{"servers set https://publisher.invalid/signed", roots, "Kept Out By The Proxy", false},
	} {
		cmd := exec.CommandContext(t.Context(), "keystead", strings.Fields(strings.Replace(c.args, "URL", site.URL, 1))...)
		cmd.Env = []string{
			"KEYSTEAD_DIR=" + filepath.Join(h.home, "laptop"), "XDG_STATE_HOME=" + h.home, "KEYSTEAD_NETWORK=servers-only",
			"KEYSTEAD_PASSPHRASE_FILE=" + filepath.Join(h.home, "passphrase"), "SSL_CERT_FILE=" + c.roots,
			"HTTPS_PROXY=" + site.URL, // If the setting is ignored, the request still stays among the test's servers.
		}
		if said, err := cmd.CombinedOutput(); (err == nil) != c.ok || !strings.Contains(string(said), c.want) {
			t.Errorf("%s: %v\n%s", c.args, err, said)
		}
	}
}
