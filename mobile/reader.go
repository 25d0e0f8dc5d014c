package mobile

import (
	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/memory"
)

// Reader reads a vault from a second process, such as an autofill extension, whether or not the app has it open.
type Reader struct{ reader *keystead.Reader }

// OpenReader reads the vault in o.Dir, locked. To see later changes, open another.
func OpenReader(task *Task, o *Options) (*Reader, error) {
	r, err := keystead.OpenReader(task.context(), o.convert())
	if err != nil {
		return nil, coded(err)
	}
	return &Reader{r}, nil
}

// Unlock takes the passphrase, and needs 64 MiB to hash it.
func (r *Reader) Unlock(passphrase []byte) error { return coded(r.reader.Unlock(passphrase)) }

// UnlockWithKey takes a key from MakeUnlockKey.
func (r *Reader) UnlockWithKey(key []byte) error { return coded(r.reader.UnlockWithKey(key)) }

// Get returns a record, as JSON.
func (r *Reader) Get(path string) (string, error) { return plain(ops.Get.JSON(r.reader.Get(path))) }

// List returns a JSON array of records without their fields; all includes trash and archive.
func (r *Reader) List(all bool) (string, error) { return asJSON(r.reader.List(all)) }

// Search returns a JSON array of the records that hold all the words.
func (r *Reader) Search(words string) (string, error) { return asJSON(r.reader.Search(words)) }

// Logins returns a JSON array of the records that may be filled in at an address, each as Get gives it.
func (r *Reader) Logins(address string) (string, error) {
	return plain(ops.Logins.JSON(r.reader.Logins(address)))
}

// ReadAttachment writes out an attachment's contents.
func (r *Reader) ReadAttachment(path, name string, to Sink) error {
	return coded(r.reader.ReadAttachment(path, name, writer{to}))
}

// Doubts returns a JSON array of what the device knew that it lacked.
func (r *Reader) Doubts() (string, error) { return asJSON(r.reader.Doubts()) }

// Findings returns a JSON array of what the device has noticed.
func (r *Reader) Findings() (string, error) { return asJSON(r.reader.Findings(), nil) }

// Outdated reports whether the app has stored anything that the reader does not show.
func (r *Reader) Outdated() bool { return r.reader.Outdated() }

// Close forgets the keys and records.
func (r *Reader) Close() {
	r.reader.Close()
	memory.Release()
}
