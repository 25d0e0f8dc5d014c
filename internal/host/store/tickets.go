package store

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// Tickets is the file of one folder's tickets. It lies beside the marks, so that no backup or copy of the folder has it.
// It is only a cache, so it is never synced to disk, and a failure to read or write it is not reported.
type Tickets struct {
	path string
	key  crypt.Secret
}

// Tickets returns the file with a name, as it is sealed under a key. Under any other it reads as empty.
func (m Marks) Tickets(name format.DeviceID, key crypt.Secret) Tickets {
	return Tickets{filepath.Join(string(m), name.String()+".tickets"), key}
}

// Load returns what was last saved, or nil.
func (t Tickets) Load() []byte {
	sealed, _ := os.ReadFile(t.path)
	data, _ := t.key.Open(sealed, []byte(filepath.Base(t.path)))
	return data
}

// Save replaces the file. The folder's lock keeps other processes from doing so too.
func (t Tickets) Save(data []byte) {
	next := t.path + ".new"
	if os.WriteFile(next, t.key.Seal(rand.Reader, nil, data, []byte(filepath.Base(t.path))), 0o600) != nil || wholefile.Rename(next, t.path) != nil {
		_, _ = os.Remove(next), os.Remove(t.path)
	}
}
