package main

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

const (
	ntfy = "http://127.0.0.1:2586"
	// topic has the form that ntfy's app gives a UnifiedPush subscription.
	topic = ntfy + "/upExamplePhone"
)

// isolate runs the test again in a network namespace of its own, and reports whether this is that run.
func isolate(t *testing.T) bool {
	if os.Getenv(envPrograms) != "" {
		return true
	}
	skip := t.Skip
	// With "require", a skip cannot pass for a success. It is off because few machines have the tool. Set it
	// where the test must run, as CI does. Nothing was measured. Nearest entry: journal/push.md.
	if os.Getenv("KEYSTEAD_PUSH_TOOLS") == "require" {
		skip = t.Fatal
	}
	if _, err := exec.LookPath("ntfy"); err != nil {
		skip("needs the ntfy server on PATH; conda-forge has it")
	}
	if exec.CommandContext(t.Context(), "unshare", "--net", "ip", "link", "set", "lo", "up").Run() != nil {
		skip("needs unshare, ip and the privilege to make a network namespace (run as root)")
	}
	again := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh",
		os.Args[0], "-test.v", "-test.timeout=3m", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), envPrograms+"="+build(t, "examples/phone", "cmd/keystead", "cmd/keystead-server"))
	if out, err := again.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()) {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

// listen plays ntfy's app on the phone, and returns the messages that it would hand to ours.
func listen(t *testing.T) <-chan string {
	var stream *http.Response
	eventually(t, "ntfy answers", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, topic+"/json", nil)
		ok(t, err)
		stream, err = new(http.Transport).RoundTrip(request) //nolint:bodyclose // The goroutine below does.
		return err == nil
	})
	messages := make(chan string, 100)
	go func() {
		defer stream.Body.Close()
		for lines := bufio.NewScanner(stream.Body); lines.Scan(); {
			var e struct{ Event, Message string }
			if json.Unmarshal(lines.Bytes(), &e) == nil && e.Event == "message" {
				body, _ := base64.StdEncoding.DecodeString(e.Message)
				messages <- string(body)
			}
		}
	}()
	return messages
}

func TestALaptopsEditWakesThePhoneThroughNtfy(t *testing.T) {
	testrun.Long(t)
	if !isolate(t) {
		return
	}
	m := machine{t, os.Getenv(envPrograms)}
	t.Chdir(t.TempDir())
	ok(t, os.WriteFile("passphrase", []byte("the laptop's own passphrase"), 0o600))
	ok(t, os.WriteFile("ntfy.yml", []byte("base-url: "+ntfy+"\nlisten-http: "+strings.TrimPrefix(ntfy, "http://")+"\n"), 0o600))
	state, err := filepath.Abs("state")
	ok(t, err)
	t.Setenv("XDG_STATE_HOME", state)
	t.Setenv("KEYSTEAD_DIR", "laptop")
	t.Setenv("KEYSTEAD_PASSPHRASE_FILE", "passphrase")
	t.Setenv("KEYSTEAD_NETWORK", "no-discovery,no-punching,push-server="+ntfy)
	m.start("ntfy", "serve", "--config", "ntfy.yml")
	m.start("keystead-server", "cluster", "--dir", "cluster")
	pushes := listen(t)
	eventually(t, "the servers start", func() bool { _, err := os.Stat("cluster/servers.json"); return err == nil })

	m.run("", "keystead", "init", "--name", "laptop", "--servers", "cluster/servers.json")
	m.run("https://bank.example", "keystead", "set", "bank", "--field", "url")
	code, err := m.start("keystead", "invite", "--yes").Line()
	ok(t, err)
	m.run(code+"\nthe phone's own passphrase\n", "phone", "phone", "join", "phone", topic+"?up=1")
	m.run("", "keystead", "sync")

	show := func() (record keystead.Record) {
		ok(t, json.Unmarshal([]byte(m.run("", "keystead", "show", "bank", "--json")), &record))
		return record
	}
	wake := func(password string) {
		t.Helper()
		if record := show(); record.Sync != keystead.RecordLocalOnly {
			t.Fatalf("before the phone wakes, the record is %s", record.Sync)
		}
		select {
		case message := <-pushes:
			m.run(message, "phone", "phone", "wake")
		case <-time.After(patience):
			t.Fatalf("no push came: %s", m.run("", "keystead", "status"))
		}
		if got := m.run("", "phone", "phone", "fill", "bank.example"); got != password+"\n" {
			t.Fatalf("the phone fills in %.20q, want %.20q", got, password)
		}
		eventually(t, "the laptop shows the edit as synced", func() bool { return show().Sync == keystead.RecordSynced })
	}
	m.start("keystead", "daemon")
	eventually(t, "the daemon starts", func() bool { return strings.Contains(m.run("", "keystead", "status"), "daemon:     running") })
	// The second does not fit a push, and is hinted at.
	for _, password := range []string{"first", strings.Repeat("long", 2000), "third"} {
		m.run(password, "keystead", "set", "bank")
		wake(password)
	}
	if devices := m.run("", "keystead", "devices"); !strings.Contains(devices, "Example phone 1.0") {
		t.Errorf("the laptop does not show the phone's version:\n%s", devices)
	}
}
