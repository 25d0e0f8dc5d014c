package mobile

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"keystead.example/keystead"
)

// packaging/checks/mobile-check runs the rest from Java, and examples/phone through a real push server.

func TestEveryMethodOfTheLibraryIsHere(t *testing.T) {
	renamed := map[string]string{
		"NewUnlockKey": "MakeUnlockKey", "Import": "ImportEntries", "Export": "ExportEntries", "Wait": "Await",
		"Done": "Events",
	}
	for face, library := range map[any]any{
		new(Vault): new(keystead.Vault), new(Reader): new(keystead.Reader), new(Invitation): new(keystead.Invitation),
	} {
		for method := range reflect.TypeOf(library).Methods() {
			_, same := reflect.TypeOf(face).MethodByName(method.Name)
			if _, other := reflect.TypeOf(face).MethodByName(renamed[method.Name]); !same && !other {
				t.Errorf("%T lacks %s", face, method.Name)
			}
		}
	}
}

type file struct {
	bytes.Buffer
	extra int32 // what Read gives beyond its limit
}

func (f *file) Read(limit int32) ([]byte, error) { return f.Next(int(limit + f.extra)), nil }

func TestBadInputHasACodeAndSavesNothing(t *testing.T) {
	created, err := Create(NewOptions(t.TempDir(), t.TempDir()), "phone", []byte("passphrase"), nil)
	if err != nil {
		t.Fatal(err)
	}
	v := created.Vault
	defer v.Close()
	const good = `[{"path": "bank", "set": {"password": "x"}}]`
	for _, changes := range []string{"", "{}", good + good, strings.Replace(good, "set", "sett", 1)} {
		if _, err := v.Put(changes); ErrorCode(err) != "invalid" {
			t.Errorf("Put(%s): %v", changes, err)
		}
	}
	if _, err := v.Get("bank"); ErrorCode(err) != "not-found" {
		t.Errorf("Get: %v", err)
	}
	if _, err := v.Put(good); err != nil {
		t.Fatal(err)
	}
	generous := &file{Buffer: *bytes.NewBuffer(make([]byte, 3<<20)), extra: 1}
	if _, err := v.Attach("bank", "card", generous); ErrorCode(err) != "invalid" {
		t.Errorf("a source that gives too much: %v", err)
	}
}

func TestEachCallThatTakesJSONFindsItsOperation(t *testing.T) {
	v := newVault(t)
	edit, err := v.Put(`[{"path": "bank", "set": {"password": "x"}}]`)
	if err == nil {
		_, err = v.Undo(`["` + edit + `"]`)
	}
	if err != nil {
		t.Fatal(err)
	}
	for i, call := range []func(string) (string, error){
		v.Put, v.Choose, v.Resolve, v.Accept, v.Discard, v.Undo, v.Purge, v.PurgeVersions, v.PurgeHistory, v.EmptyTrash, v.Unpurge,
	} {
		if _, err := call("7"); err == nil || !strings.HasPrefix(err.Error(), "invalid: invalid JSON") {
			t.Errorf("call %d: %v", i, err)
		}
	}
}
