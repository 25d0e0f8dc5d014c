package crypt

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"keystead.example/keystead/internal/proto/format"
)

// SealFunc is the type of SealTo. HPKE draws its own randomness, so a program
// that must replay from a seed supplies its own sender.
type SealFunc func(to *format.Identity, context format.Hash, plaintext []byte) ([]byte, error)

// SealTo encrypts plaintext so that only a member's author keys open it.
func SealTo(to *format.Identity, context format.Hash, plaintext []byte) ([]byte, error) {
	key, err := hpke.MLKEM768X25519().NewPublicKey(to.KEM)
	if err != nil {
		return nil, fmt.Errorf("key of %q: %w", to.Name, err)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), context[:], plaintext)
}

// Open is the inverse of SealTo.
func (a *Author) Open(context format.Hash, sealed []byte) ([]byte, error) {
	plaintext, err := hpke.Open(a.kem, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), context[:], sealed)
	if err != nil {
		return nil, ErrOpen
	}
	return plaintext, nil
}

// CheckKeys says why nothing could be sealed to this identity, or why its signatures would prove
// nothing. One member of the first kind would otherwise stop every other from writing.
func CheckKeys(id *format.Identity, link *Link) error {
	key, err := hpke.MLKEM768X25519().NewPublicKey(id.KEM)
	if err == nil {
		_, _, err = hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ExportOnly(), nil)
	}
	if err == nil {
		_, err = link.shared(id.LinkDH)
	}
	if err = cmp.Or(err, checkSigningKey(id.Author), checkSigningKey(id.LinkSign)); err != nil {
		return fmt.Errorf("unusable device key: %w", err)
	}
	return nil
}

// checkSigningKey refuses a point of small order. ed25519.Verify does not, though for such a key
// anyone can make a signature, so its holder could deny all that it had signed.
func checkSigningKey(key format.PublicKey) error {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return errors.New("a signing key of small order")
	}
	return err
}

func (l *Link) shared(peer format.PublicKey) ([]byte, error) {
	return l.dh.ECDH(must(ecdh.X25519().NewPublicKey(peer[:])))
}
