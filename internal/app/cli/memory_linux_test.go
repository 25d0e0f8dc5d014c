package cli_test

import (
	"crypto/rsa"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"keystead.example/keystead/internal/testrun"
)

// notedProcess returns the process that a script has noted in the file "pid".
func notedProcess(t *testing.T, home string) int {
	t.Helper()
	text, _ := os.ReadFile(filepath.Join(home, "pid"))
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || !testrun.InMemory(t, pid, home) {
		t.Fatalf("the search does not even find the process's folder (%v)", err)
	}
	return pid
}

// forgets waits until that process no longer holds a secret.
func forgets(t *testing.T, home, secret string) {
	t.Helper()
	pid := notedProcess(t, home)
	for end := time.Now().Add(30 * time.Second); testrun.InMemory(t, pid, secret); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the secret stays in memory")
		}
	}
}

func TestTheSSHAgentKeepsNoKeyBetweenRequests(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	if _, err := exec.LookPath("ssh-add"); err != nil {
		t.Skip("OpenSSH is not installed")
	}
	home := t.TempDir()
	term := startTerminal(t, home, withVault+`set -e
		export SSH_AUTH_SOCK=$(mktemp -u)
		ssh-keygen -q -t rsa -N '' -f key
		keystead set key <key
		keystead ssh-agent add key
		keystead daemon --unlock & daemon=$!
		keystead ssh-agent --socket $SSH_AUTH_SOCK & echo $! >pid
		trap 'kill $daemon $(cat pid); wait' EXIT
		for i in $(seq 300); do ssh-add -T key.pub && ssh-add -l && echo signed && break; sleep 0.1; done
		read end`)
	term.expect("signed")
	key, err := os.ReadFile(filepath.Join(home, "key"))
	if err != nil {
		t.Fatal(err)
	}
	forgets(t, home, string(key))
	parsed, err := ssh.ParseRawPrivateKey(key)
	if err != nil {
		t.Fatal(err)
	}
	for _, prime := range parsed.(*rsa.PrivateKey).Primes {
		limbs := prime.Bytes()
		slices.Reverse(limbs) // as it lies on a stack
		forgets(t, home, string(limbs))
	}
	term.reply("", "")
	term.exits(0)
}

func TestALockedDaemonKeepsNoPaperKey(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	home := t.TempDir()
	term := startTerminal(t, home, withVault+`
		keystead daemon & echo $! >pid
		trap 'kill $(cat pid); wait' EXIT
		for i in $(seq 300); do keystead status --json | grep -q '"daemon": true' && break; sleep 0.1; done
		keystead paper-key check <paper && echo checked
		read end`)
	term.expect("checked")
	paper, err := os.ReadFile(filepath.Join(home, "paper"))
	if err != nil {
		t.Fatal(err)
	}
	firstLine, _, _ := strings.Cut(string(paper), "\n")
	pid := notedProcess(t, home)
	if testrun.InMemory(t, pid, firstLine) { // After a wait, a collection that was due anyway would hide the fault.
		t.Error("the paper key stays in memory")
	}
	// What preemption leaves shows only in about one lock of ten.
	if env, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/environ"); !strings.Contains(string(env), "asyncpreemptoff=1") {
		t.Errorf("the daemon is preempted by signals (%v)", err)
	}
	term.reply("", "")
	term.exits(0)
}
