package wasmtest

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

// silence is how long a run may print nothing. Each test prints as it begins and ends, and bounds its own waits by less.
const silence = 3 * webdriver.Patience

const page = `<!doctype html><title>tests</title>`

// worker runs the program once, and posts what that prints and then a line with its exit code.
const worker = `importScripts("wasm_exec.js");
onmessage = async ({ data }) => {
	const go = Object.assign(new Go(), data), decoder = new TextDecoder();
	fs.writeSync = (_, bytes) => (postMessage(decoder.decode(bytes, { stream: true })), bytes.length);
	go.exit = (code) => (postMessage("\nexit " + code + "\n"), close());
	try {
		await go.run((await WebAssembly.instantiateStreaming(fetch("tests.wasm"), go.importObject)).instance);
	} catch (thrown) {
		postMessage(String(thrown));
		go.exit(-1);
	}
};`

// Site serves one package's tests on loopback.
type Site struct{ url string }

// Serve builds the tests of the package in the working folder, and serves them until the test ends.
func Serve(t *testing.T) Site {
	t.Helper()
	program := filepath.Join(t.TempDir(), "tests.wasm")
	build := rig.Command(t.Context(), "go", "test", "-c", "-trimpath", "-vet=off", "-o", program)
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0")
	if _, err := rig.Output(build, ""); err != nil {
		t.Fatal(err)
	}
	WatchSources(t, ".")
	root, err := rig.Output(rig.Command(t.Context(), "go", "env", "GOROOT"), "")
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	for path, file := range map[string]string{"/tests.wasm": program, "/wasm_exec.js": filepath.Join(strings.TrimSpace(root), "lib", "wasm", "wasm_exec.js")} {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, file) })
	}
	mux.HandleFunc("/{$}", text("text/html", page))
	mux.HandleFunc("/worker.js", text("text/javascript", worker))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return Site{server.URL}
}

// WatchSources reads the folders that a package and its tests are built from. Otherwise `go test` would not know that the result
// rests on their files for js, and would give a cached pass after those have changed.
func WatchSources(t *testing.T, pkg string) {
	list := rig.Command(t.Context(), "go", "list", "-deps", "-test", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", pkg)
	list.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	dirs, err := rig.Output(list, "")
	if err != nil {
		t.Fatal(err)
	}
	for dir := range strings.Lines(dirs) {
		if _, err := os.ReadDir(strings.TrimSpace(dir)); err != nil {
			t.Fatal(err)
		}
	}
}

func text(kind, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", kind)
		_, _ = io.WriteString(w, body)
	}
}

// Origin returns the site's.
func (s Site) Origin() string { return s.url }

// NoProxy returns a proxy that refuses all, for the browser's own requests.
func NoProxy(t *testing.T) *net.TCPAddr {
	server := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(server.Close)
	return server.Listener.Addr().(*net.TCPAddr)
}

// Tab is the site, open in a browser.
type Tab struct{ *webdriver.Browser }

// Open shows the site.
func (s Site) Open(b *webdriver.Browser) Tab {
	b.Open(s.url + "/")
	return Tab{b}
}

// Run runs the tests that match a pattern, with some environment variables, in a new worker. It fails unless some pass and none fails.
func (tab Tab) Run(pattern string, env map[string]string) {
	tab.Helper()
	tab.Start(pattern, env)
	tab.Passes()
}

// Passes is the wait of Run.
func (tab Tab) Passes() {
	tab.Helper()
	said := tab.Await("\nexit ")
	_, code, _ := strings.Cut(said, "\nexit ") // An event that comes after the end throws, which does not count.
	if tab.Log(said); !strings.HasPrefix(code, "0\n") || !strings.Contains(said, "--- PASS") {
		tab.Fatal("the tests did not pass in the browser")
	}
}

// End stops the worker, as a crash would, and returns what it has printed.
func (tab Tab) End() string {
	tab.Helper()
	return tab.call("() => (worker.terminate(), worker.said)")
}

// Start is Run without the wait.
func (tab Tab) Start(pattern string, env map[string]string) {
	tab.Helper()
	run, _ := json.Marshal(map[string]any{"argv": []string{"tests", "-test.v", "-test.run", pattern}, "env": env}) // It is only text.
	tab.call(fmt.Sprintf(`() => {
		globalThis.worker?.terminate();
		const run = Object.assign(new Worker("worker.js"), { said: "" }), data = %s;
		run.onmessage = (event) => { run.said += event.data };
		run.onerror = (event) => { run.said += event.message + "\nexit -1\n" };
		run.postMessage({ ...data, env: data.env ?? {} });
		globalThis.worker = run;
	}`, run))
}

// Await returns what the worker has printed, once that has a text or the worker has ended.
func (tab Tab) Await(text string) (said string) {
	tab.Helper()
	for last := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if now := tab.call("() => worker.said"); now != said {
			said, last = now, time.Now()
		} else if time.Since(last) > silence {
			tab.Fatalf("the worker has been silent for %v, after:\n%s", silence, said)
		}
		if strings.Contains(said, text) || strings.Contains(said, "\nexit ") {
			return said
		}
	}
}

func (tab Tab) call(function string) string {
	tab.Helper()
	result, err := tab.Text(function)
	if err != nil {
		tab.Fatal(err)
	}
	return result
}
