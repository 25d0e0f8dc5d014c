package webdriver

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead/lab/rig"
)

// PlainWebKit is WebKitGTK with no driver, since a driven one keeps its storage only in memory. Its one page asks the test's
// own site for the scripts to run, so that site must be served through Wrap.
type PlainWebKit struct {
	t       *testing.T
	program string
	env     []string
	proxy   *net.TCPAddr
	process *rig.Process
	page    atomic.Pointer[plainPage] // the latest to have loaded
	pages   atomic.Int64
}

type plainPage struct {
	id               string
	scripts, results chan string
	left             chan struct{}
}

// StartPlainWebKit starts only its display. Open starts the browser.
func StartPlainWebKit(t *testing.T, proxy *net.TCPAddr) *PlainWebKit {
	programs, _ := filepath.Glob("/usr/lib/*/webkit2gtk-4.*/MiniBrowser")
	if programs == nil {
		t.Skip("WebKitGTK's MiniBrowser is not installed")
	}
	return &PlainWebKit{t: t, program: programs[0], env: startDisplay(t), proxy: proxy}
}

// Open kills all processes of any browser that runs, and shows an address in a new one with the same storage.
func (w *PlainWebKit) Open(url string) string {
	if w.process != nil {
		crash(w.t, w.process)
	}
	w.turnPage(nil)
	cmd := rig.Command(w.t.Context(), w.program, "--proxy=http://"+w.proxy.String(), "--ignore-host=localhost", "--ignore-host=127.0.0.1", url)
	cmd.Env = w.env
	var err error
	w.process, err = rig.Start(cmd)
	must(w.t, err)
	w.t.Cleanup(w.process.KillAll)
	return ""
}

// Show does nothing, since there is one tab.
func (w *PlainWebKit) Show(string) {}

func (w *PlainWebKit) turnPage(next *plainPage) {
	if earlier := w.page.Swap(next); earlier != nil {
		close(earlier.left)
	}
}

var errNoPage = errors.New("the page has gone, or has not loaded")

// Text is Browser.Text, with no arguments.
func (w *PlainWebKit) Text(function string, _ ...Object) (string, error) {
	page := w.page.Load()
	if page == nil {
		return "", errNoPage
	}
	for scripts, late := page.scripts, time.After(Patience); ; {
		select {
		case scripts <- "export default " + function:
			scripts = nil
		case result := <-page.results:
			if text, ok := strings.CutPrefix(result, "gave "); ok {
				return text, nil
			}
			return "", errors.New(result)
		case <-page.left:
			return "", errNoPage
		case <-late:
			w.t.Fatal("no answer to ", function)
		}
	}
}

// pageLoop runs each script as a module of the site, which a strict content policy allows.
const pageLoop = `(async () => {
	for (let n = 0; ; n++) {
		const body = await import("/next-script?page=%s&n=" + n).then(async (m) => "gave " + (await m.default())).catch(String);
		await fetch("/script-result?page=%[1]s", { method: "POST", body });
	}
})();`

// Wrap adds pageLoop to a site's main.js, and an empty page at /empty. It withholds sw.js, which would refuse the changed file.
func (w *PlainWebKit) Wrap(site http.Handler) http.Handler {
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		out.Header().Set("Content-Type", "text/javascript")
		out.Header().Set("Cache-Control", "no-store")
		page := w.page.Load()
		switch r.URL.RequestURI() {
		case "/sw.js":
			http.NotFound(out, r)
		case "/empty":
			out.Header().Set("Content-Type", "text/html")
			fmt.Fprint(out, `<!doctype html><script type="module" src="loop.js"></script>`)
		case "/main.js":
			fmt.Fprint(out, `import "./loop.js"; import "./main.js?real";`)
		case "/loop.js":
			page = &plainPage{strconv.FormatInt(w.pages.Add(1), 10), make(chan string), make(chan string, 1), make(chan struct{})}
			w.turnPage(page)
			fmt.Fprintf(out, pageLoop, page.id)
		default:
			if !r.URL.Query().Has("page") {
				site.ServeHTTP(out, r)
			} else if page == nil || page.id != r.URL.Query().Get("page") {
				panic(http.ErrAbortHandler)
			} else {
				page.serve(out, r)
			}
		}
	})
}

func (p *plainPage) serve(out http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPost {
		if result, err := io.ReadAll(r.Body); err == nil {
			select {
			case p.results <- string(result):
			default: // Nobody waits for it.
			}
		}
		return
	}
	select {
	case script := <-p.scripts:
		fmt.Fprint(out, script)
	case <-r.Context().Done():
	}
}

// Memory returns, in MiB, what the process of the page has resident now and had at most, and what all the browser's have now.
func (w *PlainWebKit) Memory() (page, peak, all int) {
	statuses, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, name := range statuses {
		pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(name)))
		if group, _ := syscall.Getpgid(pid); group != w.process.Pid() {
			continue
		}
		status, _ := os.ReadFile(name) // It may just have ended.
		mebibytes := func(field string) (size int) {
			_, rest, _ := strings.Cut(string(status), field)
			_, _ = fmt.Sscan(rest, &size)
			return size >> 10
		}
		if all += mebibytes("VmRSS:"); strings.Contains(string(status), "WebKitWeb") {
			page, peak = max(page, mebibytes("VmRSS:")), max(peak, mebibytes("VmHWM:"))
		}
	}
	return page, peak, all
}
