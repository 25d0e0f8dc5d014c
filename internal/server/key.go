package server

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/wholefile"
)

// LoadKey returns the server's key from dir, making both if need be.
func LoadKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, "server.key")
	key, err := ReadKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := makeDir(filepath.Clean(dir), wholefile.SyncDir); err != nil {
		return nil, err
	}
	if err := CreateKey(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return ReadKey(path)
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
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM form", path)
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
	err = wholefile.Write(path, os.Link, func(f *os.File) error {
		return pem.Encode(f, &pem.Block{Type: "PRIVATE KEY", Bytes: der})
	})
	if err != nil {
		return err
	}
	return wholefile.SyncDir(filepath.Dir(path))
}
