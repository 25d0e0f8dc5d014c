package cli_test

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// movers is a relay, and devices that each have a folder under one root.
type movers struct {
	*testing.T
	root, card string
	killSent   bool // in the latest run
}

func (m *movers) ok(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *movers) command(device string, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.SysProcAttr = m.root, &syscall.SysProcAttr{Setsid: true}
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "KEYSTEAD_NETWORK=servers-only", "KEYSTEAD_PASSPHRASE_FILE=passphrase", "GORACE=atexit_sleep_ms=0",
		"KEYSTEAD_DIR=" + filepath.Join(m.root, device, "vault"), "XDG_STATE_HOME=" + filepath.Join(m.root, device, "state"),
	}
	return cmd
}

// sh runs a script that must succeed, and returns its stdout.
func (m *movers) sh(device, script string) string {
	m.Helper()
	var stderr strings.Builder
	cmd := m.command(device, "sh", "-ec", script)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		m.Fatalf("on %s, %s: %v\n%s%s", device, script, err, out, &stderr)
	}
	return string(out)
}

func (m *movers) background(device, script string) (stop func()) {
	cmd := m.command(device, "sh", "-c", script)
	m.ok(cmd.Start())
	return sync.OnceFunc(func() { _, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait() }) // its own group
}

// A fault runs a command on device b with its nth trouble. It returns the command's stdout, and whether it succeeded.
type fault func(m *movers, n int, stdin string, argv ...string) (stdout string, succeeded bool)

// killed kills the command after the nth of its calls that change a folder or make a write durable.
func killed(m *movers, n int, stdin string, argv ...string) (string, bool) {
	const calls = "/^(f(data)?sync|(rename|link|unlink|mkdir)at2?)$"
	trace, to, err := os.Pipe()
	m.ok(err)
	defer trace.Close()
	var stdout strings.Builder
	cmd := m.command("b", append([]string{"strace", "-fqq", "--seccomp-bpf", "-esignal=none", "-o/dev/fd/3", "-etrace=" + calls, "-einject=" + calls + ":delay_exit=2000"}, argv...)...)
	cmd.Stdin, cmd.Stdout, cmd.ExtraFiles = strings.NewReader(stdin), &stdout, []*os.File{to}
	m.ok(cmp.Or(cmd.Start(), to.Close()))
	for lines := bufio.NewScanner(trace); lines.Scan(); n-- {
		if n == 0 {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		}
	}
	// On a busy machine the kill can come after the command has ended. That must not pass for the end of its calls.
	err, m.killSent = cmd.Wait(), n < 0
	return stdout.String(), err == nil
}

// cramped leaves the command n steps of free space.
func cramped(m *movers, n int, stdin string, argv ...string) (string, bool) {
	m.sh("b", fmt.Sprintf("cat /dev/zero >b/filler || truncate -s -%dK b/filler", 16*n))
	defer m.sh("b", "rm b/filler")
	cmd := m.command("b", argv...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.Output()
	return string(out), err == nil
}

// withEachFault runs a test once with each kind of fault.
func withEachFault(t *testing.T, test func(m *movers, trouble fault)) {
	for name, trouble := range map[string]fault{"killed": killed, "full": cramped} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root, err := os.MkdirTemp("", "move") // short, for the sockets
			m := &movers{t, root, strings.Repeat(rand.Text(), 4000), false}
			m.ok(err)
			t.Cleanup(func() { _ = os.RemoveAll(root) })
			if _, err := exec.LookPath("strace"); err != nil && name == "killed" {
				t.Skip("strace is not installed")
			} else if name == "full" {
				m.sh("", "mkdir b")
				if mountTmpfs(filepath.Join(root, "b"), "64m") != nil {
					t.Skip("mounting a small disk needs privilege")
				}
				t.Cleanup(func() { _ = exec.Command("umount", filepath.Join(root, "b")).Run() })
			}
			m.ok(os.WriteFile(filepath.Join(root, "card"), []byte(m.card), 0o600))
			m.sh("", "echo horse >passphrase")
			test(m, trouble)
		})
	}
}

func (m *movers) await(file string) (text string) {
	m.Helper()
	if !poll(func() bool {
		data, _ := os.ReadFile(filepath.Join(m.root, file))
		text = string(data)
		return strings.HasSuffix(text, "\n")
	}) {
		m.Fatalf("%s was not written", file)
	}
	return text
}

func (m *movers) invite() (code string, stop func()) {
	m.sh("a", "rm -f code")
	stop = m.background("a", "keystead daemon & exec keystead invite --yes >code")
	m.Cleanup(stop)
	return m.await("code"), stop
}

const (
	fill       = "for v in first second; do echo $v | keystead set bank; done; keystead attach bank card; echo x | keystead set junk; keystead rm junk; "
	save       = "mkdir saved; cp -a b/vault b/state saved"
	restore    = "rm -r b/vault b/state; cp -a saved/vault saved/state b; "
	everything = "keystead export --format json"
	// A move that was cut short may have told the old vault, which casts that one doubt.
	orMoving = ` || { test $? = 7 && keystead status --json | grep -o '"reason": *"[^"]*"' | tr -d ' \n' | grep -qx '"reason":"moved"'; }`
	// A follower that has not got the attachment yet still has it in its old store.
	theCard = `keystead attachment get bank card >got 2>said && code=0 || code=$?; case $code in 0) cat got;;
		7) if test -s got; then grep -q 'is held\|not yet received' said && cat got; else keystead --dir b/vault/moved-from attachment get bank card || test $? = 7; fi;;
		*) cat said >&2; false;; esac`
	tempFiles = "ls b/vault | grep -c '^move-' || true"
)

func (m *movers) opensWith(key string) bool {
	cmd := m.command("b", "keystead", "paper-key", "check")
	cmd.Stdin = strings.NewReader(key)
	return cmd.Run() == nil
}

func TestAMoveThatIsCutShortLosesNothing(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	withEachFault(t, func(m *movers, trouble fault) {
		oldKey := m.sh("b", "keystead init --name b; "+fill+save)
		want := m.sh("b", everything)
		outcomes := map[string]int{}
		for n, done := 0, false; !done || m.killSent; n++ {
			m.sh("b", restore)
			var key string
			key, done = trouble(m, n, "", "keystead", "paper-key", "replace", "--yes", "--no-sync")
			outcome, export := "moved", everything
			if m.opensWith(oldKey) {
				outcome, export = "stayed", everything+orMoving
			} else if !m.opensWith(key) {
				m.Fatalf("fault %d left a vault whose paper key was not shown", n)
			}
			if m.sh("b", export) != want || m.sh("b", tempFiles) != "0\n" || done && outcome != "moved" {
				m.Fatalf("fault %d (%s) changed the records, or left files", n, outcome)
			}
			outcomes[outcome]++
			if outcome == "stayed" && m.sh("b", "keystead paper-key replace --yes --no-sync >/dev/null; "+everything) != want {
				m.Fatalf("a move after fault %d changed the records", n)
			}
			m.sh("b", "echo x | keystead set probe; keystead status")
		}
		if m.Log(outcomes); outcomes["stayed"] < 5 {
			m.Error("too few faults had any effect")
		}
	})
}

func TestFollowingThatIsCutShortLosesNothing(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	withEachFault(t, func(m *movers, trouble fault) {
		defer m.background("", "exec keystead-server cluster --relays 1 --mailboxes 0 --dir servers")()
		m.await("servers/servers.json")
		m.sh("a", "keystead init --name a --servers servers/servers.json; "+fill)
		code, stop := m.invite()
		m.sh("b", "echo '"+code+"' | keystead join --name b; "+save)
		stop()
		key := m.sh("a", "keystead paper-key replace --yes --no-sync; cp -a a saved")
		outcomes := map[string]int{}
		for n, done := 0, false; !done || m.killSent; n++ {
			want := m.sh("b", restore+"rm -r a; cp -a saved/a .; echo only-here | keystead set bank; "+everything)
			code, stop := m.invite()
			_, done = trouble(m, n, code, "keystead", "join", "--follow", "--name", "b")
			stop()
			if !m.opensWith(key) {
				if outcomes["stayed"]++; done || m.sh("b", everything+orMoving) != want {
					m.Fatalf("fault %d changed the records", n)
				}
			} else if outcomes["moved"]++; !strings.Contains(m.sh("b", "keystead held --reveal"), "only-here") ||
				m.sh("b", theCard) != m.card {
				m.Fatalf("fault %d lost the value that only this folder had, or the attachment", n)
			}
			if m.sh("b", "keystead status >/dev/null; "+tempFiles) != "0\n" {
				m.Fatalf("fault %d left files", n)
			}
		}
		if m.Log(outcomes); outcomes["stayed"] < 5 {
			m.Error("too few faults had any effect")
		}
	})
}
