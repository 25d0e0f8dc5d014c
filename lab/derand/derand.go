// Package derand seals to a device as crypt.SealTo does, but from the caller's
// randomness, so that a simulation replays from its seed. The standard library's
// HPKE sender cannot be seeded. Nothing outside the lab may use this package.
package derand

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/mlkem"
	"crypto/mlkem/mlkemtest"
	"crypto/sha256"
	"crypto/sha3"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

const (
	// suite starts every label of RFC 9180: ML-KEM-768 + X25519, HKDF-SHA256, ChaCha20-Poly1305.
	suite      = "HPKE-v1" + "HPKE\x64\x7a\x00\x01\x00\x03"
	xwingLabel = `\.//^\`
)

// Sealer returns a base-mode HPKE sender that draws 64 bytes from rand for each message.
func Sealer(rand io.Reader) crypt.SealFunc {
	return func(to *format.Identity, context format.Hash, plaintext []byte) ([]byte, error) {
		shared, encapsulated, err := encapsulate(rand, to.KEM)
		if err != nil {
			return nil, fmt.Errorf("key of %q: %w", to.Name, err)
		}
		key, nonce, err := schedule(shared, context[:])
		if err != nil {
			return nil, err
		}
		aead, err := chacha20poly1305.New(key)
		if err != nil {
			return nil, err
		}
		return aead.Seal(encapsulated, nonce, plaintext, nil), nil
	}
}

func encapsulate(rand io.Reader, public []byte) (shared, encapsulated []byte, err error) {
	var seed [64]byte
	if _, err := io.ReadFull(rand, seed[:]); err != nil {
		return nil, nil, err
	}
	split := min(len(public), mlkem.EncapsulationKeySize768)
	lattice, err1 := mlkem.NewEncapsulationKey768(public[:split])
	curve, err2 := ecdh.X25519().NewPublicKey(public[split:])
	ephemeral, err3 := ecdh.X25519().NewPrivateKey(seed[32:])
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, nil, err
	}
	latticeShared, ciphertext, err1 := mlkemtest.Encapsulate768(lattice, seed[:32])
	curveShared, err2 := ephemeral.ECDH(curve)
	point := ephemeral.PublicKey().Bytes()
	sum := sha3.Sum256(slices.Concat(latticeShared, curveShared, point, curve.Bytes(), []byte(xwingLabel)))
	return sum[:], slices.Concat(ciphertext, point), errors.Join(err1, err2)
}

// schedule is RFC 9180's key schedule with no pre-shared key.
func schedule(shared, info []byte) (key, nonce []byte, err error) {
	keep := func(b []byte, failure error) []byte {
		err = errors.Join(err, failure)
		return b
	}
	extract := func(salt []byte, label string, input []byte) []byte {
		return keep(hkdf.Extract(sha256.New, slices.Concat([]byte(suite+label), input), salt))
	}
	context := slices.Concat([]byte{0}, extract(nil, "psk_id_hash", nil), extract(nil, "info_hash", info))
	secret := extract(shared, "secret", nil)
	expand := func(label string, length byte) []byte {
		return keep(hkdf.Expand(sha256.New, secret, string([]byte{0, length})+suite+label+string(context), int(length)))
	}
	key, nonce = expand("key", chacha20poly1305.KeySize), expand("base_nonce", chacha20poly1305.NonceSize)
	return key, nonce, err
}
