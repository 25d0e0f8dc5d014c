package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/mobile"
)

// An autofill extension is killed if it takes much more than this.
const extensionMemory = 50_000_000

func TestASecondProcessFillsFromAnOpenVaultWithinItsMemory(t *testing.T) {
	testrun.Long(t)
	if _, err := os.Stat("/usr/bin/time"); err != nil {
		t.Skip("needs GNU time") // A child of ours would be charged for this process's memory too.
	}
	m, dir := machine{t, build(t, "examples/phone")}, t.TempDir()
	keys := keystore(filepath.Join(dir, "keystore"))
	options := mobile.NewOptions(filepath.Join(dir, "vault"), filepath.Join(dir, "no-backup"))
	options.Keystore = keys
	created, err := mobile.Create(options, "phone", []byte("passphrase"), nil)
	ok(t, err)
	app := created.Vault
	defer app.Close()
	key, err := app.MakeUnlockKey()
	ok(t, err)
	ok(t, keys.put("unlock", key))

	// Each of 3,000 records is saved with a note, and its password is then changed twice.
	for round := range 3 {
		for batch := range 300 {
			var changes []keystead.Change
			for i := range 10 {
				path := fmt.Sprintf("sites/%d", 10*batch+i)
				set := map[string]string{"password": fmt.Sprint(path, " password ", round)}
				if round == 0 {
					set["username"], set["url"], set["notes"] = "someone@example.org", fmt.Sprintf("https://site-%d.example/login", 10*batch+i), strings.Repeat(rand.Text(), 8)
				}
				changes = append(changes, keystead.Change{Path: path, Set: set})
			}
			text, err := json.Marshal(changes)
			ok(t, err)
			_, err = app.Put(string(text))
			ok(t, err)
		}
	}

	report := filepath.Join(dir, "peak")
	got := m.run("", "/usr/bin/time", "-f", "%M", "-o", report, filepath.Join(m.programs, "phone"), dir, "fill", "https://www.site-2999.example/")
	text, err := os.ReadFile(report)
	ok(t, err)
	kibibytes, err := strconv.Atoi(strings.TrimSpace(string(text)))
	ok(t, err)
	if t.Logf("peak resident memory: %.1f MB", float64(kibibytes<<10)/1e6); got != "sites/2999 password 2\n" || kibibytes<<10 > extensionMemory {
		t.Fatalf("filled in %q", got)
	}
}
