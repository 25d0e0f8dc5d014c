package crypt

import (
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// ErrNotForUs says that an intact envelope is addressed to other members.
var ErrNotForUs = errors.New("addressed to others")

// The version byte is read before anything is authenticated, so it proves nothing.
var errEnvelopeVersion = fmt.Errorf("%w, or else from a newer release than this one", ErrOpen)

// An envelope is
//
//	version | nonce | sender | count | count stanzas | body
//
// The body is encrypted under a fresh key. Each stanza seals that key to one
// reader under a key that only the two share, and binds the body's hash, so that
// one reader cannot write to another in the sender's name. The sender's link key
// is sealed under the vault secret and binds everything after it, so any member
// can tell an altered envelope from one meant for others.
const (
	sealedKey    = 32 + tagSize
	senderAt     = 1 + nonceSize
	countAt      = senderAt + sealedKey
	stanzasAt    = countAt + 1
	maxReaders   = 255
	maxPairCache = 2 * format.MaxMembers
)

// Post seals and opens the envelopes of one device in one vault.
type Post struct {
	link   *Link
	self   format.PublicKey
	secret Secret
	outer  cipher.AEAD
	pairs  map[format.PublicKey]pair
}

type pair struct {
	to, from cipher.AEAD
	secret   Secret
}

// NewPost prepares a device's link keys for a vault.
func NewPost(link *Link, vaultSecret Secret) *Post {
	return &Post{
		link: link, self: format.PublicKey(link.dh.PublicKey().Bytes()), secret: vaultSecret,
		outer: vaultSecret.Derive("envelope sender").aead(), pairs: map[format.PublicKey]pair{},
	}
}

func (p *Post) pair(peer format.PublicKey) (pair, error) {
	if keys, ok := p.pairs[peer]; ok {
		return keys, nil
	}
	shared, err := p.link.shared(peer)
	if err != nil {
		return pair{}, ErrOpen
	}
	if len(p.pairs) >= maxPairCache {
		clear(p.pairs)
	}
	s := Extract(shared, p.secret[:])
	p.pairs[peer] = pair{s.Derive("envelope pair", p.self[:], peer[:]).aead(), s.Derive("envelope pair", peer[:], p.self[:]).aead(), s}
	return p.pairs[peer], nil
}

// Shared returns a secret that only this device and a peer know.
func (p *Post) Shared(peer format.PublicKey) (Secret, error) {
	keys, err := p.pair(peer)
	return keys.secret, err
}

// Seal encrypts a letter to readers, named by their link keys.
func (p *Post) Seal(rand io.Reader, readers []format.PublicKey, letter []byte) []byte {
	readers = readers[:min(len(readers), maxReaders)]
	bodyAt := stanzasAt + len(readers)*sealedKey
	e := make([]byte, bodyAt, bodyAt+len(letter)+tagSize)
	e[0], e[countAt] = format.Version, byte(len(readers))
	nonce := randomNonce(rand)
	copy(e[1:], nonce)
	key := NewSecret(rand)
	e = key.aead().Seal(e, nonce, letter, nil)
	sum := sha256.Sum256(e[bodyAt:])
	for i, r := range readers {
		// A reader with an unusable key gets a stanza of zeros.
		if keys, err := p.pair(r); err == nil {
			copy(e[stanzasAt+i*sealedKey:], keys.to.Seal(nil, nonce, key[:], sum[:]))
		}
	}
	rest := senderContext(e[0], sum[:], e[countAt:bodyAt])
	copy(e[senderAt:], p.outer.Seal(nil, nonce, p.self[:], rest[:]))
	return e
}

// Opened is an envelope's contents.
type Opened struct {
	Sender  format.PublicKey // proved only if Letter is set
	Readers int
	Version uint8 // not authenticated
	Letter  []byte
}

// Open checks and decrypts an envelope. With ErrNotForUs it still returns the claimed sender.
func (p *Post) Open(e []byte) (Opened, error) {
	return p.open(e, func(sender format.PublicKey) (cipher.AEAD, error) {
		keys, err := p.pair(sender)
		return keys.from, err
	})
}

// OpenSent is Open for an envelope that this device's own key has sealed to a reader. That reader could have
// made it too, so the caller needs another proof of who did.
func (p *Post) OpenSent(e []byte, reader format.PublicKey) (Opened, error) {
	return p.open(e, func(sender format.PublicKey) (cipher.AEAD, error) {
		if sender != p.self {
			return nil, ErrOpen
		}
		keys, err := p.pair(reader)
		return keys.to, err
	})
}

func (p *Post) open(e []byte, stanzaKey func(sender format.PublicKey) (cipher.AEAD, error)) (Opened, error) {
	if len(e) < stanzasAt || len(e) > wire.MaxData {
		return Opened{}, ErrOpen
	}
	if e[0] == 0 || e[0] > format.Version {
		return Opened{}, errEnvelopeVersion
	}
	nonce, bodyAt := e[1:senderAt], stanzasAt+int(e[countAt])*sealedKey
	if len(e) < bodyAt {
		return Opened{}, ErrOpen
	}
	sum := sha256.Sum256(e[bodyAt:])
	rest := senderContext(e[0], sum[:], e[countAt:bodyAt])
	sender, err := p.outer.Open(nil, nonce, e[senderAt:countAt], rest[:])
	if err != nil {
		return Opened{}, ErrOpen
	}
	o := Opened{Sender: format.PublicKey(sender), Readers: int(e[countAt]), Version: e[0]}
	stanza, err := stanzaKey(o.Sender)
	if err != nil {
		return Opened{}, err
	}
	for at := stanzasAt; at < bodyAt; at += sealedKey {
		key, err := stanza.Open(nil, nonce, e[at:at+sealedKey], sum[:])
		if err != nil {
			continue
		}
		if o.Letter, err = Secret(key).aead().Open(nil, nonce, e[bodyAt:], nil); err != nil {
			return Opened{}, ErrOpen
		}
		return o, nil
	}
	return o, ErrNotForUs
}

// senderContext binds the sender to the rest of an envelope. Version 1 left its version out, so
// adding it from version 2 on keeps a server from passing one off as the other.
func senderContext(version byte, bodySum, stanzas []byte) format.Hash {
	if version == 1 {
		return format.Sum("envelope", bodySum, stanzas)
	}
	return format.Sum("envelope", bodySum, stanzas, []byte{version})
}
