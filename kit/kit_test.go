package kit_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/kit"
)

func ExampleOneTimeCode() {
	code, _ := kit.OneTimeCode("otpauth://totp/x?secret=GEZDGNBVGY3TQOJQGEZDGNBVGY3TQOJQ&digits=8", time.Unix(59, 0)) // from RFC 6238
	fmt.Println(code.Code, code.SecondsLeft)
	// Output: 94287082 1
}

func TestARecipeIsObeyedOrRefused(t *testing.T) {
	if pin, err := kit.Generate(kit.Recipe{Length: 40, NoLower: true, NoUpper: true, NoSymbols: true, NoLookalikes: true, Exclude: "9"}); len(pin) != 40 || strings.Trim(pin, "2345678") != "" {
		t.Errorf("digits: %q, %v", pin, err)
	}
	if words, err := kit.Generate(kit.Recipe{Words: 5}); strings.Count(words, "-") < 4 {
		t.Errorf("words: %q, %v", words, err)
	}
	for _, r := range []kit.Recipe{{Length: 3}, {Length: -1}, {Words: -1}, {Words: 4, NoSymbols: true}} {
		if _, err := kit.Generate(r); !errors.Is(err, keystead.ErrInvalid) {
			t.Errorf("%+v: %v", r, err)
		}
	}
}

func TestAnExportIsImportedAgain(t *testing.T) {
	entry := keystead.Entry{Path: "bank", Fields: map[string]string{"password": "x"}, Files: []keystead.File{{Name: "card", Data: []byte("1234")}}}
	for format, password := range map[string][]byte{kit.KDBX: []byte("secret"), kit.JSON: nil} {
		export, err := kit.PlanExport(keystead.Exported{Entries: []keystead.Entry{entry}, Losses: []string{"a loss"}}, format, false)
		if err != nil || export.Warnings[len(export.Warnings)-1] != "a loss" {
			t.Fatal(export, err)
		}
		var file bytes.Buffer
		if err := export.Write(&file, 0, []byte("secret")[len(password):]); !errors.Is(err, keystead.ErrInvalid) || file.Len() > 0 {
			t.Errorf("%s, with a password that is missing or of no use: %v", format, err)
		}
		if err := export.Write(&file, 0, password); err != nil {
			t.Fatal(err)
		}
		if _, err := kit.ReadImport(bytes.NewReader(file.Bytes()), 0, kit.Secrets{}); export.Encrypted != errors.Is(err, keystead.ErrPassphrase) {
			t.Errorf("%s, read with no password: %v", format, err)
		}
		read, err := kit.ReadImport(&file, 0, kit.Secrets{Password: kit.Password(password), KeyFile: []byte{}})
		if err != nil {
			t.Fatal(err)
		}
		defer read.Close()
		v, _, err := keystead.Create(t.Context(), keystead.Options{Dir: t.TempDir(), StateDir: t.TempDir()}, keystead.Setup{Name: "a", Passphrase: []byte("p")})
		if err != nil {
			t.Fatal(err)
		}
		defer v.Close()
		for _, dryRun := range []bool{true, false} {
			if done, err := read.Into(v, dryRun); done.Added != 1 || (done.Edit == "") != dryRun {
				t.Errorf("%s: %+v, %v", format, done, err)
			}
		}
		if got, err := v.Get("bank"); !maps.Equal(got.Fields, entry.Fields) || len(got.Attachments) != 1 {
			t.Errorf("%s: %+v, %v", format, got, err)
		}
	}
}
