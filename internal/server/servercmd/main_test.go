package servercmd

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/lab/rig"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"keystead-server": func() { os.Exit(Main()) }})
}

func TestScripts(t *testing.T) { testscript.Run(t, testscript.Params{Dir: "testdata"}) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func join(t *testing.T, c *tls.Conn) *wire.Welcome {
	t.Helper()
	t.Cleanup(func() { _ = c.NetConn().Close() })
	must(c.Write(wire.Append(nil, &wire.Hello{Version: wire.Version})))
	return must(wire.Read(c)).(*wire.Welcome)
}

func dial(s wire.Server) (*tls.Conn, error) { return tls.Dial("tcp", s.Addr, wire.ClientTLS(s.Key)) }

func get(url string) (status int, body string) {
	response := must(http.Get(url)) //nolint:bodyclose // Closed on the next line.
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestHealthMetricsWebSocketAndDrain(t *testing.T) {
	ws := rig.OwnAddress().String()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	dir, ready, done := t.TempDir(), make(chan wire.Server, 1), make(chan error, 1)
	go func() {
		defer close(ready)
		done <- Run(ctx, Options{
			Role: wire.Mailbox, Dir: dir, Listen: "127.0.0.1:0", WSListen: ws, MetricsListen: "127.0.0.1:0",
			Mailbox: mailbox.Config{CloseWithin: time.Minute},
			Drain:   time.Minute, Ready: func(s wire.Server) { ready <- s },
		})
	}()
	entry, ok := <-ready
	if !ok {
		t.Fatal(<-done)
	}
	status := "http://" + strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, MetricsFile)))))

	direct := must(dial(entry))
	socket, _, err := websocket.Dial(t.Context(), "ws://"+ws+"/any/path", nil) //nolint:bodyclose // Dial closes it.
	proxied := tls.Client(websocket.NetConn(t.Context(), must(socket, err), websocket.MessageBinary), wire.ClientTLS(entry.Key))
	if join(t, direct).Quota == 0 || join(t, proxied).Quota == 0 {
		t.Error("a mailbox announced no quota")
	}
	must(proxied.Write(wire.Append(nil, &wire.Packet{Data: []byte("hi")})))
	if p := must(wire.Read(direct)).(*wire.Packet); string(p.Data) != "hi" {
		t.Errorf("got %q", p.Data)
	}
	if _, text := get(status + "/metrics"); !strings.Contains(text, "keystead_server_connections 2\n") || !strings.Contains(text, "keystead_mailbox_") {
		t.Errorf("metrics:\n%s", text)
	}
	if code, _ := get(status + "/healthz"); code != http.StatusOK {
		t.Errorf("health %d while serving", code)
	}

	stop()
	if r := must(wire.Read(direct)).(*wire.Refusal); r.Code != wire.RefusedDraining {
		t.Errorf("got %+v", r)
	}
	if code, _ := get(status + "/healthz"); code != http.StatusServiceUnavailable {
		t.Errorf("health %d while draining", code)
	}
	_, _ = direct.Close(), socket.CloseNow()
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestClusterMovesOnlyANewServerOffATakenPort(t *testing.T) {
	taken := must(server.Listen(t.Context(), "127.0.0.1:0"))
	defer taken.Close()
	self := must(exec.LookPath("keystead-server"))
	m := &member{program: self, role: wire.Relay, dir: t.TempDir(), port: taken}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	if err := m.start(ctx); err == nil || !strings.Contains(err.Error(), taken.Addr().String()) {
		t.Fatalf("a listed server on a taken port: %v", err)
	}
	m.fresh = true
	must(0, m.start(ctx))
	if noted := string(must(os.ReadFile(m.file("addr")))); noted != m.entry.Addr+"\n" || m.entry.Addr == taken.Addr().String() {
		t.Errorf("listening on %s, noted as %s", m.entry.Addr, noted)
	}
	stop()
	m.wait(ctx, io.Discard)
}

func TestClusterKeepsItsListAndLeavesNoProcess(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("needs signals")
	}
	dir := t.TempDir()
	command := func() *exec.Cmd {
		return exec.CommandContext(t.Context(), "keystead-server", "cluster", "--relays", "2", "--mailboxes", "1", "--dir", dir)
	}
	start := func() (*exec.Cmd, []byte, []wire.Server) {
		cmd := command()
		stdout := must(cmd.StdoutPipe())
		must(0, cmd.Start())
		data := must(os.ReadFile(strings.TrimSpace(must(bufio.NewReader(stdout).ReadString('\n')))))
		list := must(serverlist.Parse(data))
		if len(list.Relays) != 2 || len(list.Mailboxes) != 1 {
			t.Fatalf("listed %s", data)
		}
		return cmd, data, append(list.Relays, list.Mailboxes...)
	}
	up := func(servers ...wire.Server) (n int) {
		for _, s := range servers {
			if c, err := dial(s); err == nil {
				_ = c.Close()
				n++
			}
		}
		return n
	}
	awaitDown := func(servers ...wire.Server) {
		for begin := time.Now(); up(servers...) > 0; time.Sleep(10 * time.Millisecond) {
			if time.Since(begin) > 20*time.Second {
				t.Fatal("a server is still up")
			}
		}
	}

	cmd, first, servers := start()
	if out, err := command().CombinedOutput(); err == nil || !bytes.Contains(out, []byte("running already")) {
		t.Errorf("a second cluster in the same folder: %v: %s", err, out)
	}
	must(os.Stat(filepath.Join(dir, "servers.json")))
	pid := must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, "relay-1", "pid")))))))
	must(0, must(os.FindProcess(pid)).Kill())
	if awaitDown(servers[0]); up(servers...) != 2 {
		t.Error("one server's death took others with it")
	}
	must(0, cmd.Process.Signal(syscall.SIGTERM))
	if err := cmd.Wait(); err != nil || up(servers...) != 0 {
		t.Errorf("after SIGTERM: %v, and %d servers up", err, up(servers...))
	}

	cmd, second, _ := start()
	if !bytes.Equal(first, second) || up(servers...) != 3 {
		t.Errorf("the list changed from %s to %s", first, second)
	}
	_, _ = cmd.Process.Kill(), cmd.Wait()
	awaitDown(servers...)
	// A server closes its port before its last writes, which could fail the removal of the test's folder.
	for begin := time.Now(); os.RemoveAll(dir) != nil && time.Since(begin) < 20*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
}

// stuck is a mailbox whose writes wait for a full disk.
type stuck struct {
	server.Handler
	ctx  context.Context
	stop func()
}

func (s stuck) Serve(server.Client, wire.Message) wire.Message {
	s.stop()
	<-s.ctx.Done()
	return nil
}

func TestAStuckRequestDoesNotKeepAMailboxRunning(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	dir, ready, done := t.TempDir(), make(chan wire.Server, 1), make(chan error, 1)
	go func() {
		defer close(ready)
		done <- Run(ctx, Options{
			Role: wire.Mailbox, Dir: dir, Listen: "127.0.0.1:0", Drain: time.Millisecond,
			Ready:       func(s wire.Server) { ready <- s },
			WrapHandler: func(h server.Handler, _ ed25519.PrivateKey) server.Handler { return stuck{h, t.Context(), stop} },
		})
	}()
	c := must(dial(<-ready))
	join(t, c)
	must(c.Write(wire.Append(nil, &wire.CheckIn{})))
	select {
	case err := <-done:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the mailbox did not stop")
	}
}
