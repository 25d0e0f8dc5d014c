package crypt

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"keystead.example/keystead/internal/format"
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

// CheckKeys says why nothing could be sealed to this identity. One such member
// would otherwise stop every other from writing.
func CheckKeys(id *format.Identity, link *Link) error {
	key, err := hpke.MLKEM768X25519().NewPublicKey(id.KEM)
	if err == nil {
		_, _, err = hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ExportOnly(), nil)
	}
	if err == nil {
		_, err = link.shared(id.LinkDH)
	}
	if err != nil {
		return fmt.Errorf("unusable device key: %w", err)
	}
	return nil
}

func (l *Link) shared(peer format.PublicKey) ([]byte, error) {
	return l.dh.ECDH(must(ecdh.X25519().NewPublicKey(peer[:])))
}
