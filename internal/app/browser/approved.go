package browser

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/host/wholefile"
)

// Approved is the list of browsers that the owner has let in. It is a file in the device's folder, and is never synced.
type Approved struct{ Dir string }

// Approval is one browser of the list.
type Approval struct {
	// Vault is the ID of the vault that it may use. The file can outlast that vault in its folder.
	Vault string    `json:"vault"`
	Name  string    `json:"name"`
	Since time.Time `json:"since"`
	// KeyHash is the SHA-256 of the browser's key, so that a copy of the folder cannot pass for the browser.
	KeyHash []byte `json:"key_hash"`
	// AnyVersion says that the owner let it in although its extension's version could not be read.
	AnyVersion bool `json:"any_version,omitempty"`
}

func (a Approved) file() string { return filepath.Join(a.Dir, "browsers.json") }

// List returns the browsers that are approved for a vault, the oldest first.
func (a Approved) List(vault string) ([]Approval, error) {
	all, err := a.read()
	return slices.DeleteFunc(all, func(b Approval) bool { return b.Vault != vault }), err
}

func (a Approved) read() ([]Approval, error) {
	data, err := os.ReadFile(a.file())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var all []Approval
	if err := json.Unmarshal(data, &all); err != nil {
		return nil, fmt.Errorf("%s is damaged; delete it, and approve each browser again: %w", a.file(), err)
	}
	return all, nil
}

// Revoke takes a browser off the list.
func (a Approved) Revoke(name string) error {
	return a.update(func(all []Approval) ([]Approval, error) {
		rest := slices.DeleteFunc(all, func(b Approval) bool { return b.Name == name })
		if len(rest) == len(all) {
			return nil, fmt.Errorf("browser %q: %w", name, keystead.ErrNotFound)
		}
		return rest, nil
	})
}

func (a Approved) add(vault, name string, key []byte, anyVersion bool) error {
	hash := sha256.Sum256(key)
	return a.update(func(all []Approval) ([]Approval, error) {
		return append(all, Approval{vault, name, time.Now().UTC().Truncate(time.Second), hash[:], anyVersion}), nil
	})
}

// find returns the first of the keys that is approved, with its browser's name. An extension that is loaded in
// the place of another has its keys, so one of unknown version must have been approved as such.
func (a Approved) find(vault string, unknownVersion bool, keys ...[]byte) (name string, key []byte, err error) {
	all, err := a.List(vault)
	if err != nil {
		return "", nil, err
	}
	for _, key := range keys {
		hash := sha256.Sum256(key)
		if i := slices.IndexFunc(all, func(b Approval) bool { return bytes.Equal(b.KeyHash, hash[:]) && (b.AnyVersion || !unknownVersion) }); i >= 0 {
			return all[i].Name, key, nil
		}
	}
	return "", nil, errNotApproved
}

func (a Approved) update(change func([]Approval) ([]Approval, error)) error {
	if err := store.CheckWritable(a.Dir); err != nil {
		return err
	}
	return wholefile.Update(a.file(), func() error {
		all, err := a.read()
		if err == nil {
			all, err = change(all)
		}
		if err != nil {
			return err
		}
		return writeJSON(a.file(), all)
	})
}

func writeJSON(name string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(name, string(data)+"\n", 0o600)
}

// writeFile replaces a file whole and durably: a crash must not bring back a browser that was revoked.
func writeFile(name, text string, mode fs.FileMode) error {
	err := wholefile.Write(name, wholefile.Rename, func(f *os.File) error {
		_, err := f.WriteString(text)
		return errors.Join(err, f.Chmod(mode))
	})
	if err != nil {
		return err
	}
	return wholefile.SyncDir(filepath.Dir(name))
}
