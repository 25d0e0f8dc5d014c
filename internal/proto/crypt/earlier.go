package crypt

import (
	"crypto/ecdh"

	"keystead.example/keystead/internal/proto/format"
)

// OpeningKey is the half of a link key that opens envelopes. The link seed cannot be worked out
// from it, so it signs no statement and no deposit.
type OpeningKey [32]byte

// OpeningKey returns that half.
func (l *Link) OpeningKey() OpeningKey { return OpeningKey(l.dh.Bytes()) }

// Public returns the key to which the envelopes are addressed.
func (k OpeningKey) Public() format.PublicKey {
	return format.PublicKey(k.link().dh.PublicKey().Bytes())
}

// Open is Post.Open for an envelope that is addressed to this key.
func (k OpeningKey) Open(vaultSecret Secret, envelope []byte) (Opened, error) {
	return NewPost(k.link(), vaultSecret).Open(envelope)
}

// OpenSent is Post.OpenSent for an envelope that this key has sealed.
func (k OpeningKey) OpenSent(vaultSecret Secret, envelope []byte, reader format.PublicKey) (Opened, error) {
	return NewPost(k.link(), vaultSecret).OpenSent(envelope, reader)
}

// Shared is Post.Shared for this key.
func (k OpeningKey) Shared(vaultSecret Secret, peer format.PublicKey) (Secret, error) {
	return NewPost(k.link(), vaultSecret).Shared(peer)
}

func (k OpeningKey) link() *Link { return &Link{dh: must(ecdh.X25519().NewPrivateKey(k[:]))} }
