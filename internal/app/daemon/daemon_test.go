package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/labhook"
)

func check(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func giving(passphrase string) func() ([]byte, error) {
	return func() ([]byte, error) {
		if passphrase == "" {
			return nil, keystead.ErrLocked
		}
		return []byte(passphrase), nil
	}
}

// newVault makes a vault that has the record "mail" and contacts nothing.
func newVault(t *testing.T) Config {
	t.Helper()
	options := keystead.Options{
		Dir: filepath.Join(t.TempDir(), "vault"), StateDir: t.TempDir(),
		Network: keystead.Network{NoDiscovery: true, NoPunching: true},
	}
	ctx := labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true})
	vault, _, err := keystead.Create(ctx, options, keystead.Setup{Name: "a", Passphrase: []byte("horse")})
	check(t, err, nil)
	_, err = vault.Put(keystead.Change{Path: "mail", Set: map[string]string{"password": "hunter2"}})
	check(t, errors.Join(err, vault.Close()), nil)
	return Config{Options: options, Passphrase: giving("horse")}
}

func newClient(t *testing.T, cfg Config, role Role, passphrase string) *Client {
	t.Helper()
	cfg.Role, cfg.Passphrase = role, giving(passphrase)
	c := NewClient(cfg)
	t.Cleanup(func() { check(t, c.Release(), nil) })
	return c
}

func newHost(t *testing.T, cfg Config) *host {
	t.Helper()
	cfg.Role = resident
	h, err := openHost(t.Context(), cfg)
	check(t, err, nil)
	t.Cleanup(func() { check(t, h.close(), nil) })
	check(t, h.listen(), nil)
	return h
}

func get(t *testing.T, c *Client) error {
	t.Helper()
	_, err := ops.Get.Call(t.Context(), c, "mail")
	return err
}

func waitUntilLocked(t *testing.T, h *host) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err := h.vault.Get("mail"); errors.Is(err, keystead.ErrLocked) {
			return
		}
	}
	t.Fatal("the vault stays unlocked")
}

func TestLeaseOpensOneSessionOnly(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	owner := newClient(t, cfg, Brief, "horse")
	check(t, get(t, owner), nil)

	check(t, get(t, newClient(t, cfg, Brief, "")), keystead.ErrLocked)
	check(t, get(t, newClient(t, cfg, Brief, "wrong")), keystead.ErrPassphrase)
	check(t, get(t, owner), nil)

	check(t, owner.Release(), nil)
	waitUntilLocked(t, h)
}

func TestAutoLockDropsTheKeys(t *testing.T) {
	cfg := newVault(t)
	cfg.AutoLock = 20 * time.Millisecond
	h := newHost(t, cfg)
	_, err := Unlock.Call(t.Context(), newClient(t, cfg, Brief, ""), Unlocking{Passphrase: []byte("horse")})
	check(t, err, nil)
	waitUntilLocked(t, h)
}

// After a sleep the wall clock has moved on and the timer has not fired.
func TestAutoLockCountsSleep(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
	c := newClient(t, cfg, Brief, "")
	check(t, get(t, c), nil)

	h.keys.mu.Lock()
	h.keys.lastUse = time.Now().Round(0).Add(-2 * time.Hour)
	h.keys.mu.Unlock()
	check(t, get(t, c), keystead.ErrLocked)
}

func TestBrokenInputSavesNothing(t *testing.T) {
	cfg := newVault(t)
	newHost(t, cfg)
	c := newClient(t, cfg, Brief, "horse")
	broken := errors.New("the disk went away")
	file := io.MultiReader(bytes.NewReader(make([]byte, 3*streamChunk)), iotest.ErrReader(broken))
	_, err := ops.Attach.Stream(t.Context(), c, ops.FileName{Path: "mail", Name: "scan"}, ops.Streams{In: file})
	check(t, err, broken)

	record, err := ops.Get.Call(t.Context(), c, "mail")
	if err != nil || len(record.Attachments) > 0 {
		t.Fatalf("got %+v, %v", record, err)
	}
}

// Hosts come and go under the writers, and each edit is made exactly once.
func TestCallsSurviveHandOvers(t *testing.T) {
	cfg := newVault(t)
	const writers, each = 6, 10
	var wg sync.WaitGroup
	for w := range writers {
		c := newClient(t, cfg, Role(w%3), "horse")
		wg.Go(func() {
			for i := range each {
				change := keystead.Change{Path: fmt.Sprintf("r%d-%d", w, i), Set: map[string]string{"password": "x"}}
				if edit, err := ops.Put.Call(t.Context(), c, []keystead.Change{change}); err != nil || edit == "" {
					t.Errorf("%s: edit %q, %v", change.Path, edit, err) // a repeat would change nothing
				}
				if i%2 == 1 {
					if err := c.Release(); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	wg.Wait()
	records, err := ops.List.Call(t.Context(), newClient(t, cfg, Brief, "horse"), false)
	if err != nil || len(records) != writers*each+1 {
		t.Fatalf("%d records, %v", len(records), err)
	}
}

func TestDaemonStepsAsideAndReturnsLocked(t *testing.T) {
	cfg := newVault(t)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, cfg, []byte("horse")) }()
	viaDaemon := func() *Client {
		c := newClient(t, cfg, Brief, "")
		awaitDaemon(t, c)
		return c
	}
	check(t, get(t, viaDaemon()), nil)

	check(t, Alone(ctx, cfg, func(func()) error {
		vault, err := keystead.Open(ctx, cfg.Options)
		if err != nil {
			return err
		}
		return vault.Close()
	}), nil)
	check(t, get(t, viaDaemon()), keystead.ErrLocked)
	stop()
	check(t, <-stopped, nil)
}

// mockHost answers one client's hello, then hands the connection to rest.
func mockHost(t *testing.T, w welcome, rest func(net.Conn)) *Client {
	t.Helper()
	dir := t.TempDir()
	l, err := listen(dir)
	check(t, err, nil)
	go func() {
		defer l.Close()
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		if readValue(conn, frameHello, new(hello)) == nil && writeValue(conn, frameHello, w) == nil {
			rest(conn)
		}
	}()
	return newClient(t, Config{Options: keystead.Options{Dir: dir}}, Brief, "horse")
}

func TestOtherVersionIsNamed(t *testing.T) {
	check(t, get(t, mockHost(t, welcome{Version: protocolVersion + 1}, func(net.Conn) {})), ErrVersion)
}

func TestADaemonOfAnotherReleaseIsNotUsed(t *testing.T) {
	check(t, get(t, mockHost(t, welcome{Version: 1}, func(net.Conn) {})), ErrVersion)
	cfg := newVault(t)
	cfg.Options.Version = "keystead 1"
	newHost(t, cfg)
	cfg.Options.Version = "keystead 2"
	check(t, get(t, newClient(t, cfg, Brief, "horse")), ErrVersion)
}

func TestStartedCallIsNotRepeated(t *testing.T) {
	c := mockHost(t, welcome{Version: protocolVersion}, func(conn net.Conn) {
		if _, err := readFrame(conn); err == nil {
			_ = writeFrame(conn, frameStarted, nil)
		}
	})
	check(t, get(t, c), ErrInterrupted)
}

func TestLongFolderPath(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	check(t, os.Mkdir(dir, 0o700), nil)
	l, err := listen(dir)
	check(t, err, nil)
	defer l.Close()
	conn, err := dial(t.Context(), dir)
	if conn == nil {
		t.Fatalf("no connection: %v", err)
	}
	check(t, conn.Close(), nil)
}

func FuzzFrame(f *testing.F) {
	var seed bytes.Buffer
	_ = writeValue(&seed, frameCall, must(newRequest(ops.Request{Op: ops.Put.Row, In: []keystead.Change{{Path: "a\xff"}}})))
	f.Add(seed.Bytes())
	f.Add([]byte{byte(frameData), 0x7f, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		fr, err := readFrame(bytes.NewReader(data))
		if err != nil {
			return
		}
		var again bytes.Buffer
		if err := writeFrame(&again, fr.kind, fr.body); err != nil || !bytes.HasPrefix(data, again.Bytes()) {
			t.Fatalf("%x came back as %x, %v", data, again.Bytes(), err)
		}
		var req request
		if fr.decode(frameCall, &req) == nil {
			_ = decMode.Unmarshal(req.Input, new([]keystead.Change))
		}
	})
}

func TestDaemonStopsWithItsVault(t *testing.T) {
	cfg := newVault(t)
	cfg.Role = resident
	h, err := openHost(t.Context(), cfg)
	check(t, err, nil)
	check(t, h.vault.Unlock([]byte("horse")), nil)
	check(t, os.Remove(filepath.Join(cfg.Options.Dir, "vault.db")), nil)
	if _, err := h.vault.Put(keystead.Change{Path: "new", Set: map[string]string{"password": "x"}}); err == nil {
		t.Fatal("the save did not fail")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	check(t, h.reside(ctx, nil), storage.ErrReplaced)
}

type largestWrite struct {
	Entries
	largest int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.largest = max(w.largest, len(p))
	return w.Entries.Write(p)
}

// A vault's attachments may come to more than one frame can carry.
func TestExportSendsAttachmentsApart(t *testing.T) {
	cfg := newVault(t)
	c := newClient(t, cfg, Brief, "horse")
	const size = 1 << 20
	in := make([]keystead.Entry, 3*exportBatch)
	for i := range in {
		if in[i].Path = fmt.Sprintf("%04d", i); i < 3 {
			in[i].Files = []keystead.File{{Name: "scan", Data: bytes.Repeat([]byte{byte(i)}, size)}}
		}
	}
	_, err := ops.Import.Call(t.Context(), c, ops.Importing{Entries: in})
	check(t, err, nil)
	var out largestWrite
	_, err = Export.Stream(t.Context(), c, false, ops.Streams{Out: &out})
	if err != nil || len(out.Entries) != len(in)+1 || out.largest > 2*size {
		t.Fatalf("%d entries in frames of up to %d bytes, %v", len(out.Entries), out.largest, err)
	}
	for i, want := range in {
		if got := out.Entries[i]; got.Path != want.Path || fmt.Sprint(got.Files) != fmt.Sprint(want.Files) {
			t.Fatalf("entry %d is %q, with %d files", i, got.Path, len(got.Files))
		}
	}
}

// awaitDaemon outwaits a start that is slower than AwaitDaemon allows for.
func awaitDaemon(t *testing.T, c *Client) {
	t.Helper()
	err := ErrNoDaemon
	for deadline := time.Now().Add(time.Minute); errors.Is(err, ErrNoDaemon) && time.Now().Before(deadline); {
		err = c.AwaitDaemon(t.Context())
	}
	check(t, err, nil)
}
