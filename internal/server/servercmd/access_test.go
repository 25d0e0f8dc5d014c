package servercmd

import (
	"bufio"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func TestAccessFilesAreTakenOnlyWholeAndValid(t *testing.T) {
	files := AccessFiles{filepath.Join(t.TempDir(), "tokens"), filepath.Join(t.TempDir(), "deny")}
	write := func(path, text string) { must(0, os.WriteFile(path, []byte(text), 0o600)) }
	write(files.Tokens, "one\n")
	write(files.Deny, "")
	var log strings.Builder
	w := must(watchAccess(files, slog.New(slog.NewTextHandler(&log, nil))))
	const changed = "{[one two] [192.0.2.1/32 2001:db8::1/64 10.0.0.0/8]}"
	for _, step := range []struct{ path, text, want, logged string }{
		{files.Tokens, "one\r\ntwo\r\n", "{[one two] []}", "tokens=2"},
		{files.Deny, "\ufeff192.0.2.1 # filled the disk\n2001:db8::1\n::ffff:10.0.0.0/104", changed, "denied=3"},
		{files.Deny, "# why\nexample.org\n", changed, "deny:2: neither"},
		{files.Deny, "\xff\xfe1\x00", changed, "UTF-16"},
		{files.Deny, "", "{[one two] []}", "denied=0"},
		{files.Tokens, "", "{[one two] []}", "holds no token"},
	} {
		log.Reset()
		if write(step.path, step.text); w.look() {
			t.Errorf("%q was taken before the file had settled", step.text)
		}
		if w.look(); fmt.Sprint(w.inForce) != step.want || !strings.Contains(log.String(), step.logged) {
			t.Errorf("after %q: %v, and the log has %s", step.text, w.inForce, &log)
		}
	}
}

func TestBothListsItsServersAndFollowsItsTokens(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	dir, tokens := t.TempDir(), filepath.Join(t.TempDir(), "tokens")
	must(0, os.WriteFile(tokens, []byte("sesame\n"), 0o600))
	cmd := exec.CommandContext(t.Context(), "keystead-server", "both", "--dir", dir, "--advertise", "localhost", "--token-file", tokens,
		"--relay-listen", "127.0.0.1:0", "--mailbox-listen", "127.0.0.1:0", "--until-stdin-closes", "--drain", "1ms")
	stdin, stdout := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	must(0, cmd.Start())
	list := must(serverlist.Parse(must(os.ReadFile(strings.TrimSpace(must(bufio.NewReader(stdout).ReadString('\n')))))))
	var later []func() wire.Message
	for i, s := range []wire.Server{list.Relays[0], list.Mailboxes[0]} {
		c := must(dial(s))
		defer c.Close()
		must(0, c.SetDeadline(time.Now().Add(time.Minute)))
		must(c.Write(wire.Append(nil, &wire.Hello{Version: wire.Version, Token: s.Token})))
		if welcome := must(wire.Read(c)).(*wire.Welcome); (welcome.Quota > 0) != (i == 1) || !strings.HasPrefix(s.Addr, "localhost:") {
			t.Errorf("server %d at %s has the quota %d", i, s.Addr, welcome.Quota)
		}
		later = append(later, func() wire.Message { return must(wire.Read(c)) })
	}
	must(0, os.WriteFile(tokens, []byte("another\n"), 0o600))
	for _, read := range later {
		if r := read().(*wire.Refusal); r.Code != wire.RefusedToken {
			t.Errorf("got %+v", r)
		}
	}
	for begin := time.Now(); !strings.Contains(string(must(os.ReadFile(filepath.Join(dir, "servers.json")))), "another"); time.Sleep(10 * time.Millisecond) {
		if time.Since(begin) > 30*time.Second {
			t.Fatal("the list keeps the revoked token")
		}
	}
	must(0, stdin.Close())
	must(0, cmd.Wait())
}

func TestEachAccessFileIsFollowedByItselfAndByItsContents(t *testing.T) {
	files := AccessFiles{filepath.Join(t.TempDir(), "tokens"), filepath.Join(t.TempDir(), "deny")}
	write := func(path, text string) {
		must(0, os.WriteFile(path, []byte(text), 0o600))
		must(0, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
	}
	write(files.Tokens, "one")
	write(files.Deny, "192.0.2.1")
	var log strings.Builder
	w := must(watchAccess(files, slog.New(slog.NewTextHandler(&log, nil))))
	for _, step := range []struct{ path, text, want string }{
		{files.Tokens, "two", "{[two] [192.0.2.1/32]}"},
		{files.Deny, "192.0.2", "{[two] [192.0.2.1/32]}"},
		{files.Tokens, "three", "{[three] [192.0.2.1/32]}"},
		{files.Deny, "missing", "{[three] [192.0.2.1/32]}"},
		{files.Tokens, "four", "{[four] [192.0.2.1/32]}"},
		{files.Tokens, "missing", "{[four] [192.0.2.1/32]}"},
		{files.Deny, "", "{[four] []}"},
	} {
		if write(step.path, step.text); step.text == "missing" {
			must(0, os.Remove(step.path))
		}
		w.look()
		if w.look(); fmt.Sprint(w.inForce) != step.want {
			t.Errorf("after %q: %v", step.text, w.inForce)
		}
	}
	if strings.Count(log.String(), "level=ERROR") != 3 {
		t.Errorf("each fault is not logged once:\n%s", &log)
	}
}
