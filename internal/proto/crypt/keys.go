// Package crypt composes standard primitives into Keystead's keys and sealed
// objects. Randomness comes from the caller, except inside HPKE.
package crypt

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"io"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/signature"
)

// ErrOpen says that sealed bytes were altered, or sealed under another key.
var ErrOpen = errors.New("forged or altered")

// Secret is a uniformly random key, or one derived from such a key.
type Secret [32]byte

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// NewSecret draws a secret from rand, which must not fail.
func NewSecret(rand io.Reader) (s Secret) {
	must(io.ReadFull(rand, s[:]))
	return s
}

// Derive returns an independent secret for each label and context.
// All parts of the context but the last must have a fixed length.
func (s Secret) Derive(label string, context ...[]byte) Secret {
	info := format.Sum(label, context...)
	return Secret(must(hkdf.Expand(sha256.New, s[:], string(info[:]), len(s))))
}

// Extract turns a secret of any length into a Secret.
func Extract(secret, salt []byte) Secret { return Secret(must(hkdf.Extract(sha256.New, secret, salt))) }

func (s Secret) aead() cipher.AEAD { return must(chacha20poly1305.NewX(s[:])) }

const (
	nonceSize = chacha20poly1305.NonceSizeX
	tagSize   = chacha20poly1305.Overhead
)

// Seal appends a random nonce and the encrypted plaintext to dst.
func (s Secret) Seal(rand io.Reader, dst, plaintext, context []byte) []byte {
	nonce := randomNonce(rand)
	return s.aead().Seal(append(dst, nonce...), nonce, plaintext, context)
}

func randomNonce(rand io.Reader) []byte {
	s := NewSecret(rand)
	return s[:nonceSize]
}

// Open is the inverse of Seal.
func (s Secret) Open(sealed, context []byte) ([]byte, error) {
	if len(sealed) < nonceSize {
		return nil, ErrOpen
	}
	plaintext, err := s.aead().Open(nil, sealed[:nonceSize], sealed[nonceSize:], context)
	if err != nil {
		return nil, ErrOpen
	}
	return plaintext, nil
}

// SigningKey derives an Ed25519 key.
func (s Secret) SigningKey(label string, context ...[]byte) ed25519.PrivateKey {
	seed := s.Derive(label, context...)
	return ed25519.NewKeyFromSeed(seed[:])
}

// Warm has other goroutines build the tables that Ed25519 would build at its first
// signature and its first verification, which takes 2 ms.
var Warm = sync.OnceFunc(func() {
	go Secret{}.SigningKey("warm")
	go ed25519.Verify(make([]byte, ed25519.PublicKeySize), nil, make([]byte, ed25519.SignatureSize))
})

type signer struct{ key ed25519.PrivateKey }

// Sign signs a labelled hash.
func (s signer) Sign(h format.Hash) format.Signature {
	return signature.Make(s.key, h[:])
}

func (s signer) public() format.PublicKey { return format.PublicKey(s.key[ed25519.SeedSize:]) }

// Link holds the keys that a device uses even while locked.
type Link struct {
	signer
	Seed Secret
	dh   *ecdh.PrivateKey
}

// NewLink expands a seed.
func NewLink(seed Secret) *Link {
	dh := seed.Derive("link dh")
	return &Link{signer{seed.SigningKey("link sign")}, seed, must(ecdh.X25519().NewPrivateKey(dh[:]))}
}

// Author holds the keys that only the passphrase releases.
type Author struct {
	signer
	Seed Secret
	kem  hpke.PrivateKey
}

// NewAuthor expands a seed.
func NewAuthor(seed Secret) *Author {
	kem := seed.Derive("author kem")
	return &Author{signer{seed.SigningKey("author sign")}, seed, must(hpke.MLKEM768X25519().NewPrivateKey(kem[:]))}
}

// Device is all the keys of one member.
type Device struct {
	Identity *format.Identity
	Link     *Link
	Author   *Author
}

func newDevice(name string, link, author Secret) *Device {
	d := &Device{Link: NewLink(link), Author: NewAuthor(author)}
	d.Identity = &format.Identity{
		Name:     name,
		LinkSign: d.Link.public(),
		LinkDH:   format.PublicKey(d.Link.dh.PublicKey().Bytes()),
		Author:   d.Author.public(),
		KEM:      d.Author.kem.PublicKey().Bytes(),
	}
	return d
}

// NewDevice makes the keys of a new device.
func NewDevice(rand io.Reader, name string) *Device {
	return newDevice(name, NewSecret(rand), NewSecret(rand))
}

// PaperDevice returns the member that a paper key stands for.
func PaperDevice(paper Secret) *Device {
	return newDevice("paper key", paper.Derive("paper link"), paper.Derive("paper author"))
}

// Consent signs the device's agreement to join a vault.
func (d *Device) Consent(vault format.VaultHint, token format.Hash) *format.Consent {
	return &format.Consent{Token: token, Sig: d.Author.Sign(format.ConsentHash(vault, d.Identity.ID(), token))}
}
