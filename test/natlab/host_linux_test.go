package natlab

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead/lab/rig"
)

// promise is how soon devices that can reach each other must agree.
const promise = 30 * time.Second

var bin string // holds the programs under test

func TestMain(m *testing.M) {
	var err error
	if bin, err = os.MkdirTemp("", "natlab"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(bin) }()
	m.Run()
}

var canIsolate = sync.OnceValue(func() error {
	const trial = "ip link add name one type veth peer name two && nft add table inet t"
	if out, err := exec.CommandContext(context.Background(), "unshare", "--net", "sh", "-c", trial).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, bytes.TrimSpace(out))
	}
	return nil
})

var build = sync.OnceValue(func() error {
	return rig.Build(context.Background(), "", bin, "cmd/keystead", "cmd/keystead-server")
})

// begin skips the test unless it can make namespaces and has these tools.
func begin(t *testing.T, tools ...string) {
	t.Helper()
	skip := t.Skipf
	// With "require", a skip cannot pass for a success. It is off because these tests need root and several tools. Set it
	// where they must run, as CI does. Nothing was measured, and no journal entry covers it.
	if os.Getenv("KEYSTEAD_NATLAB") == "require" {
		skip = t.Fatalf
	} else if testing.Short() {
		skip("takes a minute, so not with -short")
	}
	for _, tool := range append(tools, "unshare", "nsenter", "ip", "nft") {
		if _, err := exec.LookPath(tool); err != nil {
			skip("needs %s, which is not installed", tool)
		}
	}
	if err := canIsolate(); err != nil {
		skip("needs the privilege to make network namespaces (run as root): %v", err)
	}
	t.Parallel()
	if err := build(); err != nil {
		t.Fatal(err)
	}
}

// host is a network namespace. It has no name and lives as long as the process
// that holds it, so even a killed test leaves nothing behind.
type host struct {
	t   *testing.T
	pid int
	dir string
	env []string
}

func newHost(t *testing.T) *host {
	h := &host{t: t, dir: t.TempDir(), env: []string{"PATH=" + bin + ":" + os.Getenv("PATH")}}
	holder := rig.Command(t.Context(), "sleep", "infinity")
	holder.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	h.pid = rig.Background(t, holder).Pid()
	h.sh("ip link set lo up")
	h.set("ipv6/conf/default/accept_dad", 0)
	return h
}

func (h *host) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *host) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := rig.Command(ctx, "nsenter", append([]string{"--net", "--target", fmt.Sprint(h.pid)}, args...)...)
	cmd.Dir, cmd.Env = h.dir, h.env
	return cmd
}

// try runs a program to its end and returns its standard output.
func (h *host) try(stdin string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(h.t.Context(), 2*promise)
	defer cancel()
	out, err := rig.Output(h.command(ctx, args...), stdin)
	return strings.TrimSpace(out), err
}

func (h *host) run(stdin string, args ...string) string {
	h.t.Helper()
	out, err := h.try(stdin, args...)
	h.check(err)
	return out
}

func (h *host) sh(format string, args ...any) {
	h.t.Helper()
	h.run("", "sh", "-ec", fmt.Sprintf(format, args...))
}

func (h *host) nft(rules string) {
	h.t.Helper()
	h.run(rules, "nft", "-f", "-")
}

// set changes one of this namespace's own kernel settings.
func (h *host) set(name string, value int) {
	h.t.Helper()
	h.sh("echo %d > /proc/sys/net/%s", value, name)
}

func (h *host) write(name, text string) string {
	h.t.Helper()
	name = filepath.Join(h.dir, name)
	h.check(os.WriteFile(name, []byte(text), 0o600))
	return name
}

// plug joins two hosts with a cable.
func (h *host) plug(name string, other *host, otherName string) {
	h.t.Helper()
	h.sh("ip link add name %s type veth peer name %s netns %d; ip link set dev %[1]s up", name, otherName, other.pid)
	other.sh("ip link set dev %s up", otherName)
}

// start runs a program until the test ends, and shows its log if the test fails.
func (h *host) start(args ...string) *rig.Process {
	h.t.Helper()
	var stderr bytes.Buffer
	cmd := h.command(h.t.Context(), args...)
	cmd.Stderr = &stderr
	p := rig.Background(h.t, cmd)
	h.t.Cleanup(func() {
		if _ = p.Wait(); h.t.Failed() {
			h.t.Logf("%v:\n%s", args, &stderr)
		}
	})
	return p
}

// eventually waits for done, and returns how long that took.
func eventually(t *testing.T, limit time.Duration, what string, done func() bool) time.Duration {
	t.Helper()
	start := time.Now()
	for !done() {
		if time.Since(start) > limit {
			t.Fatalf("%s: not within %v", what, limit)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return time.Since(start).Round(10 * time.Millisecond)
}
