// Package webpush sends Web Push messages: RFC 8030 for the request, RFC 8291 for the encryption and
// RFC 8292 for the sender's signature. It knows nothing of vaults.
package webpush

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

// A body is RFC 8188's header and one record:
//
//	salt | record size | key size | sender's key | AES-GCM(message | 2 | zeros)
const (
	saltSize     = 16
	keySize      = 65
	keySizeAt    = saltSize + 4
	headerSize   = keySizeAt + 1 + keySize
	tagSize      = 16
	lastRecord   = 2
	recordSize   = 4096
	bodyOverhead = headerSize + 1 + tagSize

	// AuthSize is the size of a subscription's authentication secret.
	AuthSize = 16
	// BodySize is the size to which every body is padded, so that a push service learns nothing from it.
	// In base64 it leaves a gateway 200 of the 4,096 bytes that APNs and FCM allow.
	BodySize = 2900
	// MaxMessage is the most that such a body holds.
	MaxMessage = BodySize - bodyOverhead
	// smallBodySize is for a service that refuses BodySize, although it must not.
	smallBodySize = 400
)

// ErrDecrypt says that a body was altered, or encrypted to other keys.
var ErrDecrypt = errors.New("the pushed message is altered, or is for another subscription")

// Receiver holds the private keys of a subscription.
type Receiver struct {
	Key  *ecdh.PrivateKey // on P-256
	Auth [AuthSize]byte
}

// Encrypt returns the body, of exactly size bytes, that carries a message to a subscription.
func Encrypt(to *Subscription, message []byte, size int) ([]byte, error) {
	own, err := ecdh.P256().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	salt := make([]byte, saltSize)
	rand.Read(salt)
	return encrypt(to, message, size, own, salt)
}

func encrypt(to *Subscription, message []byte, size int, own *ecdh.PrivateKey, salt []byte) ([]byte, error) {
	if len(message)+bodyOverhead > size || size > recordSize {
		return nil, errors.New("the message is too large to push")
	}
	theirs, err := ecdh.P256().NewPublicKey(to.Key)
	if err != nil {
		return nil, err
	}
	shared, err := own.ECDH(theirs)
	if err != nil {
		return nil, err
	}
	aead, nonce, err := recordKey(shared, to.Auth, to.Key, own.PublicKey().Bytes(), salt)
	if err != nil {
		return nil, err
	}
	padded := make([]byte, size-headerSize-tagSize)
	padded[copy(padded, message)] = lastRecord
	header := slices.Concat(salt, binary.BigEndian.AppendUint32(nil, recordSize), []byte{keySize}, own.PublicKey().Bytes())
	return aead.Seal(header, nonce, padded, nil), nil
}

// Decrypt returns the message in a body.
func (r Receiver) Decrypt(body []byte) ([]byte, error) {
	if len(body) < bodyOverhead || len(body) > recordSize || body[keySizeAt] != keySize {
		return nil, ErrDecrypt
	}
	salt, senderKey, record := body[:saltSize], body[keySizeAt+1:headerSize], body[headerSize:]
	sender, err := ecdh.P256().NewPublicKey(senderKey)
	if err != nil || binary.BigEndian.Uint32(body[saltSize:]) < uint32(len(record)) {
		return nil, ErrDecrypt
	}
	shared, err := r.Key.ECDH(sender)
	if err != nil {
		return nil, ErrDecrypt
	}
	aead, nonce, err := recordKey(shared, r.Auth[:], r.Key.PublicKey().Bytes(), senderKey, salt)
	if err != nil {
		return nil, err
	}
	padded, err := aead.Open(nil, nonce, record, nil)
	message, last := bytes.CutSuffix(bytes.TrimRight(padded, "\x00"), []byte{lastRecord})
	if err != nil || !last {
		return nil, ErrDecrypt
	}
	return message, nil
}

// recordKey is the derivation of RFC 8291, section 3.4.
func recordKey(shared, auth, receiverKey, senderKey, salt []byte) (cipher.AEAD, []byte, error) {
	secret, err := hkdf.Key(sha256.New, shared, auth, "WebPush: info\x00"+string(receiverKey)+string(senderKey), 32)
	if err != nil {
		return nil, nil, err
	}
	key, keyErr := hkdf.Key(sha256.New, secret, salt, "Content-Encoding: aes128gcm\x00", 16)
	nonce, nonceErr := hkdf.Key(sha256.New, secret, salt, "Content-Encoding: nonce\x00", 12)
	block, err := aes.NewCipher(key)
	if err := errors.Join(keyErr, nonceErr, err); err != nil {
		return nil, nil, err
	}
	aead, err := cipher.NewGCM(block)
	return aead, nonce, err
}
