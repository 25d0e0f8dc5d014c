package webdriver

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"keystead.example/keystead/lab/rig"
)

// Kind is a make of browser.
type Kind string

// The browsers that can be driven.
const (
	Firefox  Kind = "firefox"
	Chromium Kind = "chromium"
)

var programs = map[Kind][]string{Firefox: {"firefox-esr"}, Chromium: {"chromium", "chromedriver"}}

// InEach runs a test in every kind of browser, side by side. It skips one that is not installed.
func InEach(t *testing.T, test func(*testing.T, Kind)) {
	for kind, needed := range programs {
		t.Run(string(kind), func(t *testing.T) {
			for _, program := range needed {
				if _, err := exec.LookPath(program); err != nil {
					t.Skip(err)
				}
			}
			t.Parallel()
			test(t, kind)
		})
	}
}

// Start runs a browser with a new profile, which saves downloads in a folder.
// It sends all of its requests, its own too, to a proxy on loopback. Only those for loopback itself go straight there.
func (k Kind) Start(t *testing.T, proxy *net.TCPAddr, downloads string) *Browser {
	return k.StartWith(t, proxy, downloads, nil)
}

// StartWith is Start with an extension, which is installed for good. It is a package as a store would take it, or nil.
func (k Kind) StartWith(t *testing.T, proxy *net.TCPAddr, downloads string, extension []byte) *Browser {
	home, env := newHome(t)
	profile := filepath.Join(home, "profile")
	must(t, os.Mkdir(profile, 0o700))
	var args []string
	if extension != nil {
		args = k.install(t, profile, extension)
	}
	var start func() *Browser
	start = func() (b *Browser) {
		if k == Chromium {
			b = startChromium(t, profile, env, proxy, downloads, args)
		} else {
			b = StartFirefox(t, profile, env, proxy, Object{
				"browser.download.folderList": 2, "browser.download.dir": downloads, "browser.download.alwaysOpenPanel": false,
				"dom.events.testing.asyncClipboard": true, "xpinstall.signatures.required": false, "extensions.autoDisableScopes": 0,
			})
		}
		b.again = start
		return b
	}
	return start()
}

// Crash kills all of the browser's processes, and returns another with the same profile.
func (b *Browser) Crash() *Browser {
	crash(b.T, b.process)
	return b.again()
}

func crash(t *testing.T, browser *rig.Process) {
	browser.KillAll()
	Until(t, func() error {
		if syscall.Kill(-browser.Pid(), 0) == nil {
			return errors.New("the browser has not ended")
		}
		return nil
	})
}

// Slow lets the browser run only a quarter of the time, until the test ends. The developer tools' throttle spares workers.
func (b *Browser) Slow() {
	var pausing sync.WaitGroup
	b.Cleanup(pausing.Wait)
	pausing.Go(func() {
		for b.Context().Err() == nil {
			_ = syscall.Kill(-b.process.Pid(), syscall.SIGSTOP) // If it has ended, the test fails by itself.
			time.Sleep(15 * time.Millisecond)
			_ = syscall.Kill(-b.process.Pid(), syscall.SIGCONT)
			time.Sleep(5 * time.Millisecond)
		}
	})
}

func newHome(t *testing.T) (home string, env []string) {
	// Not t.TempDir: Chromium puts a socket there, whose path must be short, and a killed helper may still be writing.
	home, err := os.MkdirTemp("", "browser")
	must(t, err)
	t.Cleanup(func() { Until(t, func() error { return os.RemoveAll(home) }) })
	return home, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "TMPDIR=" + home}
}

// StartFirefox is Start with a profile that has been prepared.
func StartFirefox(t *testing.T, profile string, env []string, proxy *net.TCPAddr, preferences Object) *Browser {
	all := Object{
		"network.proxy.type": 1, "network.proxy.failover_direct": false, "network.proxy.allow_bypass": false,
		"network.proxy.http": proxy.IP, "network.proxy.http_port": proxy.Port,
		"network.proxy.ssl": proxy.IP, "network.proxy.ssl_port": proxy.Port,
		"network.dns.disabled": true, "network.trr.mode": 5, "network.connectivity-service.enabled": false,

		"dom.security.https_first": false, "security.insecure_field_warning.contextual.enabled": false, "signon.rememberSignons": false,
	}
	maps.Copy(all, preferences)
	var prefs strings.Builder
	for name, value := range all {
		encoded, err := json.Marshal(value)
		must(t, err)
		fmt.Fprintf(&prefs, "user_pref(%q, %s);\n", name, encoded)
	}
	must(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(prefs.String()), 0o600))
	process, address, err := launch(t, env, "WebDriver BiDi listening on ",
		"firefox-esr", "--headless", "--profile", profile, "--remote-debugging-port", "0", "--remote-allow-system-access")
	must(t, err)
	return connect(t, Firefox, process, address, Object{})
}

// startChromium goes through chromedriver, since Chromium itself does not speak BiDi.
func startChromium(t *testing.T, profile string, env []string, proxy *net.TCPAddr, downloads string, more []string) *Browser {
	binary, err := exec.LookPath("chromium")
	must(t, err)
	args := []string{
		"--headless", "--disable-gpu", "--no-first-run", "--user-data-dir=" + profile,
		"--remote-debugging-pipe", // It ends with its driver, which ends with the test.
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic",
		"--proxy-server=" + proxy.String(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // It does not start as root otherwise.
	}
	var port string
	var process *rig.Process
	Until(t, func() (err error) {
		// It takes any free port of IPv6, and gives up if that number is in use in IPv4.
		if process, port, err = launch(t, env, "started successfully on port ", "chromedriver", "--port=0"); err != nil && !strings.Contains(err.Error(), "port not available") {
			t.Fatal(err)
		}
		return err
	})
	return connect(t, Chromium, process, "ws://127.0.0.1:"+strings.TrimSuffix(port, "."), Object{"goog:chromeOptions": Object{
		"binary": binary, "args": append(args, more...), "enableExtensionTargets": more != nil, "prefs": Object{
			"download.default_directory":                                 downloads,
			"profile.default_content_setting_values.automatic_downloads": 1,
			"profile.default_content_setting_values.clipboard":           1,
		},
	}})
}

// launch runs a program until the test ends, and returns the rest of the line in which it says that it listens.
func launch(t *testing.T, env []string, listens, program string, args ...string) (_ *rig.Process, rest string, ended error) {
	t.Helper()
	ours, theirs, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { _ = ours.Close() })
	cmd := rig.Command(context.Background(), program, args...)
	cmd.Env, cmd.Stdout, cmd.Stderr = env, theirs, theirs
	process, err := rig.Start(cmd)
	must(t, theirs.Close())
	must(t, err)
	t.Cleanup(process.KillAll)
	Await(t, program+" to listen", func() error {
		var said []string
		for lines := bufio.NewScanner(ours); lines.Scan(); said = append(said, lines.Text()) {
			if _, after, found := strings.Cut(lines.Text(), listens); found {
				rest = after
				go func() { _, _ = io.Copy(io.Discard, ours) }()
				return nil
			}
		}
		ended = fmt.Errorf("%s ended as it started, and said %q", program, said)
		return nil
	})
	return process, rest, ended
}

func connect(t *testing.T, kind Kind, process *rig.Process, address string, capabilities Object) *Browser {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, address+"/session", nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatalf("connect to %s: %v", kind, err)
	}
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	b := &Browser{T: t, Kind: kind, conn: conn, process: process}
	must(t, b.Call("session.new", Object{"capabilities": Object{"alwaysMatch": capabilities}}, nil))
	return b
}
