package exporter_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/exporter"
	"keystead.example/keystead/internal/totp"
)

func TestKeePassXCOpensEverything(t *testing.T) {
	if _, err := exec.LookPath("keepassxc-cli"); err != nil {
		t.Skip("keepassxc-cli is not installed")
	}
	at := time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)
	shop := keystead.Entry{
		Path: "Work/Old/shop 秘", Created: at, Modified: at.Add(time.Hour), Archived: true,
		Fields: map[string]string{
			"username": "ann", "password": ` <p&"w> 🔑`, "url": "https://a.example", "url2": "https://b.example", "notes": "one\r\ntwo",
			"totp": "gezd gnbv gy3t qojq", "pin": "007", "Title": "Ms", "tags": "a", "expires": "2040-01-01T00:00:00Z",
		},
		Files: []keystead.File{{Name: "empty"}, {Name: "scan.bin", Data: bytes.Repeat([]byte{0, 0xff, 'a'}, 500_000)}},
	}
	for i := range 15 { // KeePassXC keeps 10 unless the file says otherwise
		shop.History = append(shop.History, keystead.Past{Time: at.Add(time.Duration(i) * time.Second), Fields: map[string]string{"password": strconv.Itoa(i)}})
	}
	entries := []keystead.Entry{
		shop,
		{Path: "game", Created: at, Modified: at, Fields: map[string]string{"totp": "steam://GEZDGNBV"}},
		{Path: "Work/gone", Created: at, Modified: at, Trashed: true, Fields: map[string]string{"password": "old"}},
	}
	var out bytes.Buffer
	if err := exporter.KDBX(&out, entries, []byte(secret)); err != nil {
		t.Fatal(err)
	}
	home := t.TempDir()
	file := filepath.Join(home, "vault.kdbx")
	if err := os.WriteFile(file, out.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	cli := func(command string, args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "keepassxc-cli", append([]string{command, "-q", file}, args...)...)
		cmd.Env = []string{"HOME=" + home, "LC_ALL=C.UTF-8"}
		var stderr bytes.Buffer
		cmd.Stdin, cmd.Stderr = strings.NewReader(secret+"\n"), &stderr
		out, err := cmd.Output()
		if err != nil || stderr.Len() > 0 {
			t.Fatalf("keepassxc-cli %s: %v: %s", command, err, &stderr)
		}
		return string(out)
	}

	shown := cli("show", shop.Path, "-a", "UserName", "-a", "Password", "-a", "URL", "-a", "KP2A_URL_1", "-a", "Notes", "-a", "pin")
	if want := "ann\n <p&\"w> 🔑\nhttps://a.example\nhttps://b.example\none\r\ntwo\n007\n"; shown != want {
		t.Errorf("show gives %q, want %q", shown, want)
	}
	if got := cli("show", "Recycle Bin/Work/gone", "-a", "Password"); got != "old\n" {
		t.Errorf("the recycled password is %q", got)
	}
	if got := cli("attachment-export", "--stdout", shop.Path, "empty"); got != "" {
		t.Errorf("the empty attachment has %d bytes", len(got))
	}
	for _, e := range entries[:2] {
		key, _ := totp.Parse(e.Fields["totp"])
		before, _ := key.Code(time.Now())
		got := strings.TrimSpace(cli("show", "--totp", e.Path))
		if after, _ := key.Code(time.Now()); got != before && got != after {
			t.Errorf("%s: KeePassXC's code is %s, ours %s", e.Path, got, after)
		}
	}

	// KeePassXC now writes the whole file anew from what it understood.
	cli("edit", "game", "--username", "ann")
	saved, err := os.ReadFile(file)
	if err != nil || bytes.Equal(saved, out.Bytes()) {
		t.Fatalf("the file was not saved again: %v", err)
	}
	edited := func(e keystead.Entry) bool { return e.Path == "game" }
	same(t, slices.DeleteFunc(read(t, saved), edited), slices.DeleteFunc(entries, edited))
}
