package webdriver

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"testing"

	"keystead.example/keystead/lab/rig"
)

// WebKit is WebKitGTK, which has the iPhone's engine. Its driver speaks only classic WebDriver, so it does less than a Browser.
type WebKit struct {
	t       *testing.T
	session string
}

// StartWebKit is Kind.Start for WebKit, on a display of its own. It skips the test unless Debian's webkit2gtk-driver and xvfb are installed.
func StartWebKit(t *testing.T, proxy *net.TCPAddr) *WebKit {
	for _, program := range []string{"WebKitWebDriver", "Xvfb"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	_, env := newHome(t)
	_, display, err := launch(t, env, "display ", "sh", "-c", `Xvfb -displayfd 1 -nolisten tcp -screen 0 1280x900x24 | sed -u 's/^/display /'`)
	must(t, err)
	env = append(env, "DISPLAY=:"+display, "WEBKIT_DISABLE_COMPOSITING_MODE=1", "NO_AT_BRIDGE=1")

	// The driver cannot choose a port, so it may find this one taken, and is then started again.
	w := &WebKit{t: t}
	var driver *rig.Process
	Until(t, func() error {
		if driver == nil {
			free, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			must(t, errors.Join(err, free.Close()))
			w.session = "http://" + free.Addr().String() + "/session"
			cmd := rig.Command(context.Background(), "WebKitWebDriver", "--host=127.0.0.1", "--port="+strconv.Itoa(free.Addr().(*net.TCPAddr).Port))
			cmd.Env = env
			driver, err = rig.Start(cmd)
			must(t, err)
			t.Cleanup(driver.KillAll)
		}
		var made struct{ SessionID string }
		err := w.post("", Object{"capabilities": Object{"alwaysMatch": Object{
			"proxy": Object{"proxyType": "manual", "httpProxy": proxy.String(), "sslProxy": proxy.String(), "noProxy": []string{"127.0.0.1", "localhost"}},
		}}}, &made)
		select {
		case <-driver.Done():
			driver = nil
			return errors.Join(err, errors.New("the driver has ended"))
		default:
		}
		if err == nil {
			w.session += "/" + made.SessionID
		}
		return err
	})
	return w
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
