package kdbx

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"github.com/tobischo/argon2"
)

// The UUIDs of the key derivation functions. AES has two.
const (
	kdfAES      = "c9d9f39a628a4460bf740d08c18a4fea"
	kdfAESInV4  = "7c02bb8279a74ac0927d114a00648238"
	kdfArgon2d  = "ef636ddf8c29444b91f7a9a403e30a0c"
	kdfArgon2id = "9e298b1956db4773b23dfc3ec6f0a1e6"
)

// KDF is a key derivation function with the costs that a file asks for.
type KDF struct {
	Rounds                uint64 // of AES
	Memory, Passes, Lanes uint64 // of Argon2; Memory is in bytes

	salt   []byte
	argon2 func(password, salt []byte, passes, kibibytes uint32, lanes uint8, size uint32) []byte
}

// IsArgon2 tells which of the costs apply.
func (k KDF) IsArgon2() bool { return k.argon2 != nil }

func (f *File) readKDF() (KDF, error) {
	if f.Major < 4 {
		return KDF{Rounds: littleEndian(f.fields[fieldAESRounds]), salt: f.fields[fieldAESSeed]}, nil
	}
	c, params := &cursor{rest: f.fields[fieldKDF]}, map[string][]byte{}
	c.take(2)              // the dictionary's version
	for c.number(1) != 0 { // the value's type, which its name implies
		name := string(c.sized(4))
		params[name] = c.sized(4)
	}
	if c.short {
		return KDF{}, ErrDamaged
	}
	number := func(name string) uint64 { return littleEndian(params[name]) }
	k := KDF{Rounds: number("R"), Memory: number("M"), Passes: number("I"), Lanes: number("P"), salt: params["S"]}
	switch hex.EncodeToString(params["$UUID"]) {
	case kdfAES, kdfAESInV4:
		return k, nil
	case kdfArgon2d:
		k.argon2 = argon2.DKey
	case kdfArgon2id:
		k.argon2 = argon2.IDKey
	default:
		return KDF{}, errors.New("the database's key derivation is neither Argon2 nor AES")
	}
	// The library has only version 1.3, and takes no secret or associated data.
	if number("V") != argon2.Version || len(params["K"])+len(params["A"]) > 0 {
		return KDF{}, errors.New("the database uses an old or unusual form of Argon2; set its encryption anew in KeePassXC")
	}
	return k, nil
}

func (k KDF) derive(composite []byte) ([]byte, error) {
	if k.IsArgon2() {
		return k.argon2(composite, k.salt, uint32(k.Passes), uint32(k.Memory>>10), uint8(k.Lanes), sha256.Size), nil
	}
	block, err := aes.NewCipher(k.salt)
	if err != nil {
		return nil, ErrDamaged
	}
	key := bytes.Clone(composite)
	left, right := key[:aes.BlockSize], key[aes.BlockSize:]
	for range k.Rounds {
		block.Encrypt(left, left)
		block.Encrypt(right, right)
	}
	return sum256(key), nil
}

func sum256(parts ...[]byte) []byte {
	h := sha256.New()
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)
}
