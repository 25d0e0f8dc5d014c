package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/host/storage"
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
func (m Marks) Tickets(name format.DeviceID, key crypt.Secret) storage.Tickets {
	return Tickets{filepath.Join(string(m), name.String()+".tickets"), key}
}

// sizeBytes is the room for the size with which the file begins. What lies past that size is left from an earlier save.
const sizeBytes = 4

// Load returns what was last saved, or nil.
func (t Tickets) Load() []byte {
	file, _ := os.ReadFile(t.path)
	if len(file) < sizeBytes || int64(binary.BigEndian.Uint32(file)) > int64(len(file)-sizeBytes) {
		return nil
	}
	data, _ := t.key.Open(file[sizeBytes:][:binary.BigEndian.Uint32(file)], []byte(filepath.Base(t.path)))
	return data
}

// Save writes over the file, since making a new one costs the file system ten times as much. One that a power
// cut has torn does not open. The folder's lock keeps other processes from writing too.
func (t Tickets) Save(data []byte) {
	sealed := t.key.Seal(rand.Reader, nil, data, []byte(filepath.Base(t.path)))
	file, err := openOften(t.path, os.O_WRONLY|os.O_CREATE)
	if err == nil {
		_, err = file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), sealed...))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		_ = os.Remove(t.path)
	}
}
