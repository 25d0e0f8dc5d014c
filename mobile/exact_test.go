package mobile

import (
	"reflect"
	"strings"
	"testing"

	"keystead.example/keystead"
)

func newVault(t *testing.T) *Vault {
	t.Helper()
	created, err := Create(NewOptions(t.TempDir(), t.TempDir()), "phone", []byte("passphrase"), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = created.Vault.Close() })
	return created.Vault
}

func TestValuesThatAreNotTextStayExact(t *testing.T) {
	from, to := newVault(t), newVault(t)
	for _, value := range []string{"old\xff", "new\xfe"} {
		if _, err := from.vault.Put(keystead.Change{Path: "key", Set: map[string]string{"password": value, "username": "ann"}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, read := range []func(string) (string, error){from.Get, from.Inspect, from.History} {
		if text, err := read("key"); err != nil || strings.Contains(text, `\ufffd`) || !strings.Contains(text, "bmV3/g==") || !strings.Contains(text, "ann") {
			t.Errorf("got %s, %v", text, err)
		}
	}
	text, err := from.ExportEntries()
	if err == nil {
		_, err = to.ImportEntries(text, false)
	}
	if err != nil {
		t.Fatal(err)
	}
	want, _ := from.vault.Export()
	if got, _ := to.vault.Export(); len(got) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestJSONThatWouldBeAlteredIsRefused(t *testing.T) {
	v := newVault(t)
	for _, set := range []string{
		"{\"password\": \"a\xffb\"}", `{"password": "a\ud83d"}`, `{"password": "\ude00\ud83d"}`, `{"password": null}`,
		`{"password": "a", "password": "b"}`, `{"password": "a"}, "Set": {"password": "b"}`,
	} {
		if _, err := v.Put(`[{"path": "bank", "set": ` + set + `}]`); ErrorCode(err) != "invalid" {
			t.Errorf("%s: %v", set, err)
		}
	}
	if _, err := v.ImportEntries(`[{"path": "a", "fields": {"k": "x"}, "binary": {"k": "/w=="}}]`, false); ErrorCode(err) != "invalid" {
		t.Errorf("a field given twice: %v", err)
	}
	if _, err := v.Put(`[{"path": "bank", "unset": null, "set": {"password": "\ud83d\uDE00\\ud83d\ufffd", "Password": ""}}]`); err != nil {
		t.Fatal(err)
	}
	if r, _ := v.vault.Get("bank"); r.Fields["password"] != "😀\\ud83d\ufffd" {
		t.Errorf("got %q", r.Fields)
	}
	if _, err := v.Attach("bank", "file", nil); ErrorCode(err) != "invalid" {
		t.Errorf("no source: %v", err)
	}
}
