package kdbx

import (
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/salsa20/salsa" //nolint:staticcheck // only this package lets a stream resume
)

// The ciphers of protected values. One stream runs through all of them, in the order of the XML.
const (
	streamSalsa20  = 2
	streamChaCha20 = 3
)

func newStream(id uint64, key []byte) (cipher.Stream, error) {
	switch id {
	case streamSalsa20:
		return &salsaStream{key: sha256.Sum256(key)}, nil
	case streamChaCha20:
		sum := sha512.Sum512(key)
		return chacha20.NewUnauthenticatedCipher(sum[:chacha20.KeySize], sum[chacha20.KeySize:][:chacha20.NonceSize])
	}
	return nil, errors.New("the database protects its passwords with a retired cipher; save it again with a current KeePass")
}

// salsaStream keeps the place in Salsa20's key stream between values.
type salsaStream struct {
	key    [32]byte
	blocks uint64
	unused []byte
}

func (s *salsaStream) XORKeyStream(dst, src []byte) {
	const blockSize = 64
	for i := range src {
		if len(s.unused) == 0 {
			position := [16]byte{0xe8, 0x30, 0x09, 0x4b, 0x97, 0x20, 0x5d, 0x2a} // KeePass's fixed nonce
			binary.LittleEndian.PutUint64(position[8:], s.blocks)
			s.blocks++
			s.unused = make([]byte, blockSize)
			salsa.XORKeyStream(s.unused, s.unused, &position, &s.key)
		}
		dst[i], s.unused = src[i]^s.unused[0], s.unused[1:]
	}
}
