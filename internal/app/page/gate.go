//go:build !js

package page

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"path"
	"sync/atomic"
	"time"
)

// codeLasts keeps an address that was never opened from working out of a terminal's scrollback.
const codeLasts = 10 * time.Minute

// headers go with every answer. The page runs only its own scripts, talks only to this server, cannot turn
// text into HTML, cannot be framed, and leaves nothing in the browser's cache.
var headers = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; worker-src 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cache-Control":                "no-store",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"X-Content-Type-Options":       "nosniff",
}

// gate keeps out all but the owner's tab. Every user of the machine can reach the port, and so can every site that the browser shows.
//
// It sets no cookie, since a browser would send that to any port of 127.0.0.1.
type gate struct {
	host    string
	code    string // is swapped for the next two, once
	token   string // by which the server knows the tab
	proof   string // by which the tab knows the server, and not a program that has taken its port since
	expires time.Time
	used    atomic.Bool
}

func newGate(host string) *gate {
	// Round drops the monotonic clock, which stops while the machine sleeps.
	return &gate{host: host, code: rand.Text(), token: rand.Text(), proof: rand.Text(), expires: time.Now().Add(codeLasts).Round(0)}
}

// before serves the page's files, which hold no secret, and lets the owner's tab through to api.
func (g *gate) before(api http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, "index.html") })
	mux.HandleFunc("GET /{file}", func(w http.ResponseWriter, r *http.Request) { serveFile(w, r, r.PathValue("file")) })
	mux.HandleFunc("POST /session", g.swap)
	mux.HandleFunc("POST /api/{action}", func(w http.ResponseWriter, r *http.Request) {
		if !bears(r, g.token) {
			refuse(w, http.StatusUnauthorized)
			return
		}
		w.Header().Set("Keystead-Proof", g.proof)
		api.ServeHTTP(w, r)
	})
	sameOrigin := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range headers {
			w.Header().Set(name, value)
		}
		if r.Host != g.host { // A site can have its own name resolve to 127.0.0.1.
			refuse(w, http.StatusMisdirectedRequest)
			return
		}
		sameOrigin.ServeHTTP(w, r)
	})
}

func (g *gate) swap(w http.ResponseWriter, r *http.Request) {
	if !bears(r, g.code) || time.Now().After(g.expires) || g.used.Swap(true) {
		refuse(w, http.StatusUnauthorized)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]string{"token": g.token, "proof": g.proof})
}

func bears(r *http.Request, secret string) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) == 1
}

func refuse(w http.ResponseWriter, status int) { http.Error(w, http.StatusText(status), status) }

func serveFile(w http.ResponseWriter, r *http.Request, name string) {
	data, err := Files.ReadFile("web/" + name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", ContentTypes[path.Ext(name)])
	_, _ = w.Write(data)
}
