package webapp

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"path"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"keystead.example/keystead/internal/app/page"
)

const (
	// The page runs only its own scripts, talks only to its own address, and cannot turn text into HTML.
	pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; worker-src 'self'; manifest-src 'self'; " +
		"base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types keystead"
	// Only the device may compile WebAssembly, and reach the vault's servers, which can be anywhere.
	workerPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' https: http: wss: ws:"
)

const (
	stallLimit = 30 * time.Second
	// downloadLimit lets the device come at 50 kbit/s.
	downloadLimit = 20 * time.Minute
	// maxConnections is far more than one owner's phones need.
	maxConnections = 256
)

var headers = map[string]string{
	"Content-Security-Policy":      pagePolicy + "; frame-ancestors 'none'",
	"Cache-Control":                "no-cache",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"Vary":                         "Accept-Encoding",
	"X-Content-Type-Options":       "nosniff",
}

// ServeHTTP serves the files to anyone, since they hold no secret. It takes no input, and never touches a vault.
func (s *Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	for name, value := range headers {
		h.Set(name, value)
	}
	name := cmp.Or(strings.TrimPrefix(r.URL.Path, "/"), "index.html")
	f, ok := s.files[name]
	switch {
	case !ok:
		http.NotFound(w, r)
		return
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		h.Set("Allow", "GET, HEAD")
		http.Error(w, http.StatusText(http.StatusMethodNotAllowed), http.StatusMethodNotAllowed)
		return
	case name == "worker.js":
		h.Set("Content-Security-Policy", workerPolicy)
	}
	if r.TLS != nil {
		h.Set("Strict-Transport-Security", "max-age=31536000")
	}
	h.Set("Content-Type", page.ContentTypes[path.Ext(name)])
	h.Set("ETag", fmt.Sprintf(`W/"%x"`, f.sum))
	contents := f.plain
	if takesBrotli(r) {
		h.Set("Content-Encoding", "br")
		contents = func() []byte { return f.packed }
	}
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(contents()))
}

func takesBrotli(r *http.Request) bool {
	for coding := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		if strings.TrimSpace(coding) == "br" {
			return true
		}
	}
	return false
}

// Serve serves until ctx ends, and closes the listener. secure is nil for plain HTTP.
func (s *Site) Serve(ctx context.Context, listener net.Listener, secure *tls.Config) error {
	if listener = netutil.LimitListener(listener, maxConnections); secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := &http.Server{
		Handler: s, ReadTimeout: stallLimit, WriteTimeout: downloadLimit, IdleTimeout: stallLimit, MaxHeaderBytes: 16 << 10,
		ErrorLog: log.New(io.Discard, "", 0), // Anyone can fail a handshake.
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
