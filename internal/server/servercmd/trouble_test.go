package servercmd

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
)

// running is a server in this process, with its log in a file.
type running struct {
	wire.Server
	dir, log string
}

func run(t *testing.T, o Options) *running {
	t.Helper()
	log := must(os.CreateTemp(t.TempDir(), ""))
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	o.Dir, o.Listen, o.MetricsListen, o.Drain = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", time.Millisecond
	o.Logger, o.Ready = slog.New(slog.NewTextHandler(log, nil)), func(s wire.Server) { ready <- s }
	o.Mailbox.CloseWithin = time.Minute
	ctx, stop := context.WithCancel(t.Context())
	go func() { done <- Run(ctx, o) }()
	t.Cleanup(func() {
		stop()
		if err := errors.Join(<-done, log.Close()); err != nil {
			t.Error(err)
		}
	})
	return &running{<-ready, o.Dir, log.Name()}
}

func (r *running) logs(t *testing.T, want string) {
	t.Helper()
	for begin := time.Now(); !strings.Contains(string(must(os.ReadFile(r.log))), want); time.Sleep(10 * time.Millisecond) {
		if time.Since(begin) > 30*time.Second {
			t.Fatalf("no %q in the log:\n%s", want, must(os.ReadFile(r.log)))
		}
	}
}

func (r *running) health() (int, string) {
	return get("http://" + strings.TrimSpace(string(must(os.ReadFile(filepath.Join(r.dir, MetricsFile))))) + "/healthz")
}

func TestAWronglyListedServerSaysSoInItsLog(t *testing.T) {
	r := run(t, Options{Role: wire.Relay})
	if _, err := (transport.Dialer{}).Connect(t.Context(), wire.Server{Addr: r.Addr, Key: wire.Key{1}}, wire.Name{}); !errors.Is(err, wire.ErrWrongKey) {
		t.Fatal(err)
	}
	r.logs(t, "cause=listed_with_wrong_key")
	c := must(dial(r.Server))
	join(t, c)
	must(c.Write(wire.Append(nil, &wire.CheckIn{})))
	r.logs(t, "cause=relay_listed_as_mailbox")
}

func TestAFullMailboxFailsItsHealthCheck(t *testing.T) {
	r := run(t, Options{Role: wire.Mailbox, Mailbox: mailbox.Config{MaxDisk: 1}})
	r.logs(t, "the mailbox is full")
	if code, text := r.health(); code != http.StatusServiceUnavailable || !strings.Contains(text, "full") {
		t.Errorf("health: %d %s", code, text)
	}
}

func TestAMailboxThatLosesItsStoreCallsItsDevicesBack(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("open files cannot be deleted")
	}
	r := run(t, Options{Role: wire.Mailbox})
	c := must(dial(r.Server))
	join(t, c)
	must(0, os.RemoveAll(filepath.Join(r.dir, mailbox.StoreDir)))
	if refusal := must(wire.Read(c)).(*wire.Refusal); refusal.Code != wire.RefusedStorage {
		t.Errorf("got %+v", refusal)
	}
	r.logs(t, "store is damaged")
	join(t, must(dial(r.Server)))
	must(os.Stat(filepath.Join(r.dir, mailbox.StoreDir)))
}
