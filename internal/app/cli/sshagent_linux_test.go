package cli_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/crypto/ssh"

	"keystead.example/keystead/internal/testrun"
)

// serveSSH lets in the keys of a file, and answers any command with success.
func serveSSH(t *testing.T, authorized string) (port string) {
	t.Helper()
	config := &ssh.ServerConfig{PublicKeyCallback: func(_ ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
		if known, _ := os.ReadFile(authorized); !bytes.Contains(known, bytes.TrimSpace(ssh.MarshalAuthorizedKey(key))) {
			return nil, errors.New("unknown key")
		}
		return nil, nil
	}}
	host, err := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	config.AddHostKey(host)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go answerSSH(conn, config)
		}
	}()
	return strconv.Itoa(l.Addr().(*net.TCPAddr).Port)
}

func answerSSH(conn net.Conn, config *ssh.ServerConfig) {
	defer conn.Close()
	_, sessions, global, err := ssh.NewServerConn(conn, config)
	if err != nil {
		return
	}
	go ssh.DiscardRequests(global)
	for session := range sessions {
		channel, requests, err := session.Accept()
		if err != nil {
			return
		}
		for r := range requests {
			if _ = r.Reply(true, nil); r.Type == "exec" {
				_, _ = channel.SendRequest("exit-status", false, make([]byte, 4))
				_ = channel.Close()
			}
		}
	}
}

func TestOpenSSHLogsInThroughTheAgentUntilTheLock(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	if _, err := exec.LookPath("ssh"); err != nil {
		t.Skip("OpenSSH is not installed")
	}
	home := t.TempDir()
	port := serveSSH(t, filepath.Join(home, "authorized"))
	startTerminal(t, home, withVault+`set -ex
		export SSH_AUTH_SOCK=$(mktemp -u)
		login() { ssh -n -F none -o BatchMode=yes -o IdentityFile=none -o StrictHostKeyChecking=no -o UserKnownHostsFile=hosts -p `+port+` 127.0.0.1 true; }
		fails() { ! "$@"; }
		soon() { for i in $(seq 300); do "$@" && return; sleep 0.1; done; false; }
		ssh-keygen -q -t ed25519 -N '' -f plain
		ssh-keygen -q -t rsa -b 2048 -N '' -m PEM -f attached
		ssh-keygen -q -t ecdsa -a 1 -N 'its own' -f encrypted
		ssh-keygen -q -t ed25519 -N '' -f unmarked
		keystead set plain <plain
		keystead set unmarked <unmarked
		echo note | keystead set attached -f notes
		fails keystead ssh-agent add attached
		keystead attach attached attached
		keystead set encrypted -f key <encrypted
		fails keystead ssh-agent add encrypted
		echo 'its own' | keystead set encrypted
		for key in plain attached encrypted; do keystead ssh-agent add $key; rm $key; done
		[ $(keystead ssh-agent list | wc -l) = 3 ]

		keystead daemon --unlock & daemon=$!
		keystead ssh-agent --socket $SSH_AUTH_SOCK & agent=$!
		trap 'kill $daemon $agent; wait' EXIT
		soon ssh-add -l
		fails keystead ssh-agent --socket $SSH_AUTH_SOCK
		fails keystead ssh-agent --socket paper
		kill -9 $agent; fails wait $agent
		keystead ssh-agent --socket $SSH_AUTH_SOCK & agent=$!
		soon ssh-add -l

		for key in attached encrypted plain; do cp $key.pub authorized; login; done
		ssh-keygen -Y sign -n file -f attached.pub paper
		ssh-keygen -Y check-novalidate -n file -s paper.sig <paper
		fails ssh-add -D
		fails ssh-add unmarked

		keystead lock
		fails login
		fails ssh-add -l
		keystead unlock
		login
		keystead ssh-agent remove plain
		fails login
		cp unmarked.pub authorized
		fails login`).exits(0)
}
