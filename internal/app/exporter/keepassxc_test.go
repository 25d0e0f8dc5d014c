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
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/testrun"
)

// exported writes entries as KDBX, and returns the file and a way to run keepassxc-cli on it.
func exported(t *testing.T, entries []keystead.Entry) (string, func(command string, args ...string) string) {
	if _, err := exec.LookPath("keepassxc-cli"); err != nil {
		t.Skip("keepassxc-cli is not installed")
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
	return file, func(command string, args ...string) string {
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
}

func sameCodes(t *testing.T, cli func(string, ...string) string, entries []keystead.Entry) {
	t.Helper()
	for _, e := range entries {
		key, _ := totp.Parse(e.Fields["totp"])
		before, _ := key.Code(time.Now())
		got := strings.TrimSpace(cli("show", "--totp", e.Path))
		if after, _ := key.Code(time.Now()); got != before && got != after {
			t.Errorf("%s: KeePassXC's code is %s, ours %s", e.Path, got, after)
		}
	}
}

func TestKeePassXCGivesTheSameCodes(t *testing.T) {
	testrun.Long(t)
	const key = "JBSWY3DPEHPK3PXP"
	at := time.Unix(1e9, 0).UTC()
	var entries []keystead.Entry
	for i, uri := range []string{
		"totp/Site:ann%40a.example?issuer=Site&secret=" + key + "&algorithm=SHA512&digits=8&period=45",
		"totp/Acct#2:ann?secret=" + key, "totp/What? 100%:ann?Secret=" + key,
		"totp/x?secret=" + key + "&algorithm=SHA-256", "totp/x?secret=" + key + "&digits=&period=",
		"totp/x?secret=" + key + "A&digits=9", "totp/x?secret=jbsw%20y3dp+ehpk", "totp/x?secret=" + key + "&digits=6&encoder=Steam",
		"steam/x?secret=" + key,
	} {
		// An import may have left an older key beside it, which KeePassXC must not prefer.
		fields := map[string]string{"totp": "otpauth://" + uri, "TOTP Seed": "GEZDGNBV", "TOTP Settings": "30;6"}
		entries = append(entries, keystead.Entry{Path: strconv.Itoa(i), Created: at, Modified: at, Fields: fields})
	}
	file, cli := exported(t, entries)
	sameCodes(t, cli, entries)
	written, err := os.ReadFile(file)
	if losses := exporter.KDBXLosses(entries); err != nil || losses != nil {
		t.Fatalf("%v, and losses %q", err, losses)
	}
	same(t, read(t, written), entries)
}

func TestKeePassXCOpensEverything(t *testing.T) {
	testrun.Long(t)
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
	file, cli := exported(t, entries)
	written, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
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
	sameCodes(t, cli, entries[:2])

	// KeePassXC now writes the whole file anew from what it understood.
	cli("edit", "game", "--username", "ann")
	saved, err := os.ReadFile(file)
	if err != nil || bytes.Equal(saved, written) {
		t.Fatalf("the file was not saved again: %v", err)
	}
	edited := func(e keystead.Entry) bool { return e.Path == "game" }
	same(t, slices.DeleteFunc(read(t, saved), edited), slices.DeleteFunc(entries, edited))
}
