package keystead_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func recordVault(t *testing.T) *keystead.Vault {
	t.Helper()
	options := keystead.Options{Dir: t.TempDir(), StateDir: t.TempDir(), Network: keystead.Network{NoServers: true, NoDiscovery: true, NoPunching: true}}
	v, _, err := keystead.Create(t.Context(), options, keystead.Setup{Name: "laptop", Passphrase: []byte("a test passphrase")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = v.Close() })
	return v
}

func orPanic[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestRecordLifeCycle(t *testing.T) { virtual(t, testRecordLifeCycle) }

func testRecordLifeCycle(t *testing.T) {
	v := recordVault(t)
	set := func(path, password string) keystead.Edit {
		return orPanic(v.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}}))
	}
	set("site", "first")
	set("other", "x")
	edit := set("site", "second")
	if got := orPanic(v.History("site"))[0]; got.Value != "second" || !got.Current || got.Device != "laptop" || got.Edit != edit {
		t.Errorf("newest value: %+v", got)
	}
	if _, err := v.Move("site", "other"); !errors.Is(err, keystead.ErrExists) {
		t.Errorf("moving onto a record: %v", err)
	}

	deleted := orPanic(v.Delete("site"))
	if _, err := v.Get("site"); !errors.Is(err, keystead.ErrNotFound) || !orPanic(v.Inspect("site")).Trashed {
		t.Errorf("a deleted record: %v", err)
	}
	orPanic(v.Undo(edit, deleted))
	if got := orPanic(v.Get("site")).Fields["password"]; got != "first" {
		t.Errorf("after undo the password is %q", got)
	}

	orPanic(v.Purge("site"))
	if _, err := v.History("site"); !errors.Is(err, keystead.ErrNotFound) {
		t.Errorf("a purged record: %v", err)
	}
}

func TestRecordsMoveBetweenVaults(t *testing.T) { virtual(t, testRecordsMoveBetweenVaults) }

func testRecordsMoveBetweenVaults(t *testing.T) {
	testrun.Long(t)
	day := func(n int) time.Time { return time.Date(2020, 1, n, 0, 0, 0, 0, time.UTC) }
	large := bytes.Repeat([]byte("several batches of chunks"), 400_000)
	entries := []keystead.Entry{{
		Path: "site", Fields: map[string]string{"password": "new", "totp": "otpauth://totp/x?secret=AA"},
		Files:   []keystead.File{{Name: "empty", Data: []byte{}}, {Name: "large", Data: large}},
		History: []keystead.Past{{Time: day(2), Fields: map[string]string{"password": "old"}}},
		Created: day(1), Modified: day(3), Archived: true,
	}}
	v := recordVault(t)
	if got := orPanic(v.Import(entries, true)); !reflect.DeepEqual(got, keystead.Imported{Added: 1}) || len(orPanic(v.List(true))) != 0 {
		t.Errorf("dry run: %+v", got)
	}
	orPanic(v.Import(entries, false))
	if !reflect.DeepEqual(orPanic(v.Export()), entries) {
		t.Error("the export differs from what was imported")
	}
	if got := orPanic(v.Import(entries, false)); !reflect.DeepEqual(got, keystead.Imported{Duplicates: 1}) {
		t.Errorf("second import: %+v", got)
	}

	orPanic(v.Attach("site", "large", bytes.NewReader(large[1:])))
	var out bytes.Buffer
	if err := v.ReadAttachment("site", "large", &out); err != nil || !bytes.Equal(out.Bytes(), large[1:]) {
		t.Errorf("read %d bytes, %v", out.Len(), err)
	}
	orPanic(v.Detach("site", "large"))
	if err := v.ReadAttachment("site", "large", io.Discard); !errors.Is(err, keystead.ErrNotFound) {
		t.Errorf("a detached file: %v", err)
	}
}

func TestAppThatAsksActsOnlyOnWhatItShowed(t *testing.T) {
	virtual(t, testAppThatAsksActsOnlyOnWhatItShowed)
}

func testAppThatAsksActsOnlyOnWhatItShowed(t *testing.T) {
	v := recordVault(t)
	save := func(password, base string) {
		orPanic(v.Put(keystead.Change{Path: "site", Set: map[string]string{"password": password}, Base: base}))
	}
	save("one", "")
	save("two", keystead.NoRecord)
	shown := orPanic(v.Conflicts())[0]
	save("unseen", "")
	if _, err := v.Resolve(keystead.Choice{ID: shown.Values[0].ID, Base: shown.Version}); !errors.Is(err, keystead.ErrChanged) {
		t.Errorf("Resolve: %v", err)
	}
	if _, err := v.PurgeVersions(shown.Version); !errors.Is(err, keystead.ErrChanged) {
		t.Errorf("PurgeVersions: %v", err)
	}
	if got := orPanic(v.Get("site")).Fields["password"]; got != "unseen" {
		t.Errorf("the password is %q", got)
	}
}
