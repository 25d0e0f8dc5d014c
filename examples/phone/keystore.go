package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// keystore is a folder that stands in for Android's Keystore or Apple's Keychain. It protects nothing.
type keystore string

func (k keystore) get(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(k), name))
}

func (k keystore) put(name string, key []byte) error {
	if err := os.MkdirAll(string(k), 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(string(k), name), key, 0o600)
}

func (k keystore) cipher() (cipher.AEAD, error) {
	key, err := k.get("link")
	if errors.Is(err, fs.ErrNotExist) {
		key = make([]byte, 32)
		rand.Read(key)
		err = k.put("link", key)
	}
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Wrap implements mobile.Keystore.
func (k keystore) Wrap(secret []byte) ([]byte, error) {
	aead, err := k.cipher()
	if err != nil {
		return nil, err
	}
	return aead.Seal(nil, nil, secret, nil), nil //nolint:gosec // This cipher draws its own nonce.
}

// Unwrap implements mobile.Keystore.
func (k keystore) Unwrap(wrapped []byte) ([]byte, error) {
	aead, err := k.cipher()
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, wrapped, nil)
}
