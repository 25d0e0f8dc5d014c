package importer

import (
	"bytes"
	"errors"
	"testing"

	kp "github.com/tobischo/gokeepasslib/v3"
	"github.com/tobischo/gokeepasslib/v3/wrappers"

	"keystead.example/keystead/internal/app/kdbx"
)

// database returns a file with one entry, which has the password "hush" and the attachment "data".
func database(t testing.TB, version kp.DatabaseOption, change func(*kp.Database)) []byte {
	db := kp.NewDatabase(version)
	db.Credentials = kp.NewPasswordCredentials("p")
	e := kp.NewEntry()
	e.Values = []kp.ValueData{{Key: "Password", Value: kp.V{Content: "hush", Protected: wrappers.NewBoolWrapper(true)}}}
	e.Binaries = []kp.BinaryReference{db.AddBinary([]byte("data")).CreateReference("f")}
	db.Content.Root.Groups[0].Entries = []kp.Entry{e}
	change(db)
	var out bytes.Buffer
	if err := errors.Join(db.LockProtectedEntries(), kp.NewEncoder(&out).Encode(db)); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

const kdbxMagic = kdbx.Magic + "\x67\xfb\x4b\xb5"

func unchanged(*kp.Database) {}

var kdbxVersions = []kp.DatabaseOption{kp.WithDatabaseKDBXVersion3(), kp.WithDatabaseKDBXVersion40(), kp.WithDatabaseKDBXVersion41()}

func TestKDBXKeysAndCompression(t *testing.T) {
	keyFile := []byte("any file will do")
	for _, version := range kdbxVersions {
		for name, c := range map[string]struct {
			change   func(*kp.Database)
			password string
			keyFile  []byte
		}{
			"password":     {unchanged, "p", nil},
			"uncompressed": {func(db *kp.Database) { db.Header.FileHeaders.CompressionFlags = kp.NoCompressionFlag }, "p", nil},
			"key only":     {func(db *kp.Database) { db.Credentials, _ = kp.NewKeyDataCredentials(keyFile) }, "", keyFile},
			"both":         {func(db *kp.Database) { db.Credentials, _ = kp.NewPasswordAndKeyDataCredentials("p", keyFile) }, "p", keyFile},
			"both, empty":  {func(db *kp.Database) { db.Credentials, _ = kp.NewPasswordAndKeyDataCredentials("", keyFile) }, "", keyFile},
		} {
			data, o := database(t, version, c.change), password(c.password)
			o.KeyFile = c.keyFile
			got := mustRead(t, data, o)
			if e := got.Entries[0]; e.Fields["password"] != "hush" || string(e.Files[0].Data) != "data" {
				t.Errorf("%s, %s: got %+v", got.Format, name, e)
			}
			if _, err := Read(data, password("wrong")); !errors.Is(err, ErrWrongPassword) {
				t.Errorf("%s, %s, wrong password: %v", got.Format, name, err)
			}
			if _, err := Read(data[:len(data)-100], o); !errors.Is(err, kdbx.ErrDamaged) {
				t.Errorf("%s, %s, cut short: %v", got.Format, name, err)
			}
		}
	}
}

func FuzzKDBXHeader(f *testing.F) {
	for _, version := range kdbxVersions {
		f.Add(database(f, version, unchanged))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Read(append([]byte(kdbxMagic), data[min(len(data), len(kdbxMagic)):]...), Options{}); err == nil {
			t.Error("a database opened without a key")
		}
	})
}
