package server

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"keystead.example/keystead/internal/host/wholefile"
)

// The files of a server's identity. The public half is only a check on the key, in which
// a flipped bit would make another valid key, and a sign that there has been one.
const (
	keyFile    = "server.key"
	publicFile = "server.pub"
)

var errNotAKey = errors.New("not an Ed25519 private key in PEM form")

// LoadKey returns the server's key from dir, making both if need be. It makes no key
// beside the traces of an earlier one, among which are the names in data: server lists
// pin that key, so no device could use the new one.
func LoadKey(dir string, data ...string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, keyFile)
	key, err := ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		for _, name := range append(data, publicFile) {
			if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
				return nil, fmt.Errorf("%s is missing, though %s is there\nhint: %s", path, name, keyRepair(dir))
			}
		}
		if err := makeDir(filepath.Clean(dir), wholefile.SyncDir); err != nil {
			return nil, err
		}
		if err := CreateKey(path); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		key, err = ReadKey(path)
	}
	if errors.Is(err, errNotAKey) {
		return nil, fmt.Errorf("%w\nhint: %s", err, keyRepair(dir))
	} else if err != nil {
		return nil, err
	}
	return key, checkPublicHalf(dir, key)
}

func keyRepair(dir string) string {
	return "restore " + keyFile + " from a backup. To start as a new server, empty " + dir + " and put the new line in the server list"
}

// checkPublicHalf compares the key with the record of it, and makes that record if there is none.
func checkPublicHalf(dir string, key ed25519.PrivateKey) error {
	path, public := filepath.Join(dir, publicFile), hex.EncodeToString(key[ed25519.SeedSize:])
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// A server must start on a full or read-only disk, and tries again at its next start.
		_ = wholefile.Write(path, os.Rename, func(f *os.File) error {
			_, err := fmt.Fprintln(f, public)
			return err
		})
		return nil
	}
	if err == nil && strings.TrimSpace(string(recorded)) != public {
		err = fmt.Errorf("%s does not match %s, so one of them is damaged or was replaced\nhint: if the server list has the key %s, delete %s. If not, %s",
			keyFile, path, public, publicFile, keyRepair(dir))
	}
	return err
}

// makeDir makes dir and its parents, and has sync make each new name durable.
// A power cut could otherwise take the key and all that it had signed for.
func makeDir(dir string, sync func(dir string) error) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(parent, sync); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := sync(parent); !errors.Is(err, fs.ErrPermission) { // a folder may take names and not show them
		return err
	}
	return nil
}

// ReadKey reads an Ed25519 key in PEM-encoded PKCS #8.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is %w", path, errNotAKey)
}

// CreateKey makes a key at path, whole and durable or not at all. It never
// replaces a file.
func CreateKey(path string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	err = wholefile.Write(path, wholefile.RenameIfFree, func(f *os.File) error {
		return pem.Encode(f, &pem.Block{Type: "PRIVATE KEY", Bytes: der})
	})
	if err != nil {
		return err
	}
	return wholefile.SyncDir(filepath.Dir(path))
}
