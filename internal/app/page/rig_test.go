package page

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/labhook"
)

const (
	passphrase = "correct horse"
	patience   = 30 * time.Second
)

type (
	object = map[string]any
	set    = map[string]string
)

// rig is a page's server on a real vault, and a client that stands for its tab.
type rig struct {
	testing.TB
	*Local
	ctx context.Context
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for end := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			r.Fatal("timed out: " + what)
		}
	}
}

// newFolder serves a folder that has no vault.
func newFolder(t testing.TB) *rig {
	r := &rig{TB: t, ctx: labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true})}
	options := keystead.Options{Dir: filepath.Join(t.TempDir(), "vault"), StateDir: t.TempDir(), Network: keystead.Network{NoDiscovery: true, NoPunching: true}}
	var err error
	r.Local, err = Listen(r.ctx, Config{daemon.Config{Options: options}, func(work func(func() error) error) error { return work(func() error { return nil }) }, func(string) time.Duration { return 0 }})
	r.ok(err)
	served := make(chan error, 1)
	go func() { served <- r.Serve(r.ctx) }()
	t.Cleanup(func() {
		http.DefaultClient.CloseIdleConnections()
		r.ok(<-served)
	})
	r.awaitPhase("new")
	return r
}

func (r *rig) makeVault(entries ...keystead.Entry) {
	v, _, err := keystead.Create(r.ctx, r.Daemon.Options, keystead.Setup{Name: "laptop", Passphrase: []byte(passphrase)})
	r.ok(err)
	_, err = v.Import(entries, false)
	r.ok(err)
	r.ok(v.Close())
}

// newRig serves an unlocked vault.
func newRig(t testing.TB, entries ...keystead.Entry) *rig {
	r := newFolder(t)
	r.makeVault(entries...)
	r.do("start", object{}, nil)
	r.do("unlock", passphrase, nil)
	return r
}

// send makes a request as the tab would, but for some headers. Its answer is closed when the test ends.
func (r *rig) send(method, path string, body io.Reader, headers set) answer {
	r.Helper()
	req, err := http.NewRequestWithContext(r.ctx, method, "http://"+r.gate.host+path, body)
	r.ok(err)
	req.Header.Set("Authorization", "Bearer "+r.gate.token)
	for name, value := range headers {
		req.Header.Set(name, value)
	}
	req.Host = headers["Host"]
	response, err := http.DefaultClient.Do(req)
	r.ok(err)
	r.Cleanup(func() { _ = response.Body.Close() })
	return answer{response, json.NewDecoder(response.Body)}
}

type answer struct {
	*http.Response
	lines *json.Decoder
}

type line struct {
	Step   object
	Result json.RawMessage
	Error  struct{ Code, Message string }
}

func (r *rig) next(a answer) (l line) {
	r.Helper()
	r.ok(a.lines.Decode(&l))
	if l.Step == nil {
		_, _ = io.Copy(io.Discard, a.Body) // so that the connection is used again
	}
	return l
}

func (r *rig) post(action string, input any, passphrase, file string) answer {
	r.Helper()
	first, err := json.Marshal(object{"input": input, "passphrase": passphrase})
	r.ok(err)
	return r.send(http.MethodPost, "/api/"+action, strings.NewReader(string(first)+"\n"+file), nil)
}

// do runs an action that must succeed, and returns its result as text.
func (r *rig) do(action string, input, result any) string {
	r.Helper()
	l := r.next(r.post(action, input, "", ""))
	if l.Result == nil {
		r.Fatalf("%s: %+v", action, l)
	}
	if result != nil {
		r.ok(json.Unmarshal(l.Result, result))
	}
	return string(l.Result)
}

func (r *rig) fails(code, action string, input any) {
	r.Helper()
	if l := r.next(r.post(action, input, "", "")); l.Error.Code != code {
		r.Errorf("%s gave %s %+v, want the code %q", action, l.Result, l.Error, code)
	}
}

func (r *rig) awaitPhase(phase string) {
	r.Helper()
	var now Event
	r.until(phase, func() bool { r.do("events", now.Serial, &now); return now.Phase == phase })
}

// guest is another client of the same daemon.
func (r *rig) guest() *daemon.Client {
	c := daemon.NewGuest(r.Daemon)
	r.Cleanup(func() { r.ok(c.Release()) })
	return c
}
