package webdriver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead/lab/rig"
)

// WebKit is WebKitGTK, which has the iPhone's engine. Its driver speaks only classic WebDriver, so it does less than a Browser.
type WebKit struct {
	t       *testing.T
	session string
}

// StartWebKit is Kind.Start for WebKit, on a display of its own. It skips the test unless Debian's webkit2gtk-driver and xvfb are installed.
func StartWebKit(t *testing.T, proxy *net.TCPAddr) *WebKit {
	if _, err := exec.LookPath("WebKitWebDriver"); err != nil {
		t.Skip(err)
	}
	w, env := &WebKit{t: t}, startDisplay(t)
	Until(t, func() error { return w.start(env, proxy) })
	return w
}

// startDisplay returns the environment for a WebKit with a new home.
func startDisplay(t *testing.T) []string {
	if _, err := exec.LookPath("Xvfb"); err != nil {
		t.Skip(err)
	}
	_, env := newHome(t)
	_, display, err := launch(t, env, "display ", "sh", "-c", `Xvfb -displayfd 1 -nolisten tcp -noreset -screen 0 1280x900x24 | sed -u 's/^/display /'`)
	must(t, err)
	return append(env, "DISPLAY=:"+display, "WEBKIT_DISABLE_COMPOSITING_MODE=1", "NO_AT_BRIDGE=1")
}

// start may have to be tried again. The driver's port can be taken before it listens. And on a busy machine about one browser
// in twenty ends as it starts, with no word of why, and the driver then never answers.
func (w *WebKit) start(env []string, proxy *net.TCPAddr) error {
	free, err := new(net.ListenConfig).Listen(w.t.Context(), "tcp", "127.0.0.1:0")
	must(w.t, err)
	must(w.t, free.Close())
	cmd := rig.Command(context.Background(), "WebKitWebDriver", "--host=127.0.0.1", "--port="+strconv.Itoa(free.Addr().(*net.TCPAddr).Port))
	cmd.Env = env
	driver, err := rig.Start(cmd)
	must(w.t, err)
	w.t.Cleanup(driver.KillAll)
	started := make(chan struct{})
	defer close(started)
	go func() {
		for {
			select {
			case <-started:
				return
			case <-time.After(5 * time.Second):
			}
			if children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", driver.Pid())); err == nil && len(children) == 0 {
				driver.KillAll()
			}
		}
	}()

	w.session = "http://" + free.Addr().String() + "/session"
	wanted := Object{"proxy": Object{"proxyType": "manual", "httpProxy": proxy.String(), "sslProxy": proxy.String(), "noProxy": []string{"127.0.0.1", "localhost"}}}
	for {
		var made struct{ SessionID string }
		if err := w.post("", Object{"capabilities": Object{"alwaysMatch": wanted}}, &made); err == nil {
			w.session += "/" + made.SessionID
			return nil
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		select {
		case <-driver.Done():
			return errors.New("WebKit's driver has ended")
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (w *WebKit) post(command string, params Object, result any) error {
	ctx, cancel := context.WithTimeout(w.t.Context(), Patience)
	defer cancel()
	body, err := json.Marshal(params)
	must(w.t, err)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.session+command, bytes.NewReader(body))
	must(w.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct{ Value json.RawMessage }
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s", command, reply.Value))
	} else if result == nil {
		return nil
	}
	return json.Unmarshal(reply.Value, result)
}

// Open shows an address in a new tab, and returns that.
func (w *WebKit) Open(url string) string {
	w.t.Helper()
	var tab struct{ Handle string }
	must(w.t, w.post("/window/new", Object{"type": "tab"}, &tab))
	w.Show(tab.Handle)
	must(w.t, w.post("/url", Object{"url": url}, nil))
	return tab.Handle
}

// Show brings a tab to the front.
func (w *WebKit) Show(tab string) {
	w.t.Helper()
	must(w.t, w.post("/window", Object{"handle": tab}, nil))
}

// Text is Browser.Text, with no arguments.
func (w *WebKit) Text(function string, _ ...Object) (text string, err error) {
	err = w.post("/execute/sync", Object{"script": "return (" + function + ")()", "args": []Object{}}, &text)
	return text, err
}
