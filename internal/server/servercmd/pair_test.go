package servercmd

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestBothSharesItsWebSocketAndMetricsPorts(t *testing.T) {
	t.Parallel()
	dir, log := t.TempDir(), must(os.CreateTemp(t.TempDir(), ""))
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), "keystead-server", "both", "--dir", dir, "--advertise", "wss://example.org/sync/",
		"--ws-listen", "127.0.0.1:0", "--trusted-proxy", "127.0.0.1", "--metrics-listen", "127.0.0.1:0",
		"--relay-listen", "127.0.0.1:0", "--mailbox-listen", "127.0.0.1:0", "--until-stdin-closes", "--drain", "1ms")
	stdin, stdout := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	cmd.Stderr = log
	must(0, cmd.Start())
	list := must(serverlist.Parse(must(os.ReadFile(strings.TrimSpace(must(bufio.NewReader(stdout).ReadString('\n')))))))
	port := regexp.MustCompile(`websocket=(\S+)`).FindStringSubmatch(string(must(os.ReadFile(log.Name()))))[1]
	for i, s := range []wire.Server{list.Relays[0], list.Mailboxes[0]} {
		s.Addr = "ws://" + port + strings.TrimPrefix(s.Addr, "wss://example.org")
		if err := probe(t.Context(), s, i == 1); err != nil {
			t.Errorf("%s: %v", s.Addr, err)
		}
	}
	code, text := get("http://" + strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, "relay", MetricsFile))))) + "/metrics")
	for _, want := range []string{`keystead_server_connections{server="relay"}`, `keystead_mailbox_room_bytes{server="mailbox"}`} {
		if code != http.StatusOK || !strings.Contains(text, want) {
			t.Errorf("status %d, and no %s", code, want)
		}
	}
	must(0, stdin.Close())
	must(0, cmd.Wait())
}
