package crypt

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"

	"keystead.example/keystead/internal/proto/format"
)

// ErrNoKey says that content is under a key that has not been granted.
var ErrNoKey = errors.New("its content key has not arrived")

const keyIDSize = len(format.KeyID{})

// ID names a content key and commits to it.
func (s Secret) ID() format.KeyID {
	id := s.Derive("content key id")
	return format.KeyID(id[:keyIDSize])
}

// Keyring holds the content keys that a device has been granted.
type Keyring map[format.KeyID]Secret

// padded rounds n up to a multiple of 256, or of between 1/32 and 1/16 of n if
// that is more, so that a size says little about a password's length.
func padded(n int) int {
	step := max(256, 1<<bits.Len(uint(n))>>5)
	return (n + step - 1) / step * step
}

// Seal pads and encrypts a body or a piece of a snapshot under the key id, which the ring must hold.
func (k Keyring) Seal(rand io.Reader, id format.KeyID, context format.Hash, plaintext []byte) []byte {
	return k.seal(rand, id, context, plaintext, 0, padded(len(plaintext)))
}

// SealBulk is Seal, but compresses the listed spans, which ascend, if that makes the result smaller. All else stays out
// of the compressor, so that no size says whether a guess of it was right.
func (k Keyring) SealBulk(rand io.Reader, id format.KeyID, context format.Hash, plaintext []byte, listed []Span) []byte {
	if len(listed) > 0 && len(plaintext) >= leastCompressed && len(plaintext) <= format.MaxBody {
		if packed, room := compress(plaintext, listed); room < padded(len(plaintext)) {
			return k.seal(rand, id, context, packed, isCompressed, room)
		}
	}
	return k.Seal(rand, id, context, plaintext)
}

func (k Keyring) seal(rand io.Reader, id format.KeyID, context format.Hash, plaintext []byte, mark uint32, room int) []byte {
	key, ok := k[id]
	if !ok {
		panic("crypt: sealing under a key that the ring lacks")
	}
	buf := make([]byte, 4+room)
	binary.BigEndian.PutUint32(buf, uint32(len(plaintext))|mark)
	copy(buf[4:], plaintext)
	dst := append(make([]byte, 0, keyIDSize+nonceSize+len(buf)+tagSize), id[:]...)
	return key.Derive("content").Seal(rand, dst, buf, context[:])
}

// Fits reports whether the ring has the key that some content is sealed under.
func (k Keyring) Fits(sealed []byte) bool {
	if len(sealed) < keyIDSize {
		return false
	}
	_, ok := k[format.KeyID(sealed)]
	return ok
}

// Open is the inverse of Seal and SealBulk.
func (k Keyring) Open(context format.Hash, sealed []byte) ([]byte, error) {
	return k.Opener().OpenInPlace(context, bytes.Clone(sealed))
}

// Opener opens a run of contents. It derives a key once for all that follow under the same one.
type Opener struct {
	keys    Keyring
	id      format.KeyID
	derived cipher.AEAD
}

// Opener returns an Opener, which must not outlive the keys.
func (k Keyring) Opener() *Opener { return &Opener{keys: k} }

// OpenInPlace is Open into the memory of sealed, which it spoils unless the error is ErrNoKey.
func (o *Opener) OpenInPlace(context format.Hash, sealed []byte) ([]byte, error) {
	if len(sealed) < keyIDSize {
		return nil, ErrOpen
	}
	if id := format.KeyID(sealed); o.derived == nil || id != o.id {
		key, ok := o.keys[id]
		if !ok {
			return nil, ErrNoKey
		}
		o.id, o.derived = id, key.Derive("content").aead()
	}
	if sealed = sealed[keyIDSize:]; len(sealed) < nonceSize {
		return nil, ErrOpen
	}
	nonce, text := sealed[:nonceSize], sealed[nonceSize:]
	buf, err := o.derived.Open(text[:0], nonce, text, context[:])
	if err != nil || len(buf) < 4 {
		return nil, ErrOpen
	}
	length, buf := binary.BigEndian.Uint32(buf), buf[4:]
	switch size := length &^ isCompressed; {
	case uint64(size) > uint64(len(buf)):
		return nil, ErrOpen
	case size != length:
		return decompress(buf[:size], len(buf))
	}
	return buf[:length], nil
}
