package importer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strconv"
	"strings"

	"golang.org/x/crypto/argon2"
)

var errBitwardenDamaged = errors.New("the encrypted data is damaged")

// bitwardenProtected reads a password-protected export, which wraps a plain one.
func (r *reader) bitwardenProtected(doc object) error {
	if !doc.flag("passwordProtected") {
		return errors.New(`this Bitwarden export is "account restricted", which only Bitwarden can open; export it again as "password protected"`)
	}
	derive, err := bitwardenKDF(doc)
	if err != nil {
		return err
	}
	password, err := r.password()
	if err != nil {
		return err
	}
	key, err := derive(password)
	if err != nil {
		return err
	}
	if _, err := bitwardenDecrypt(key, doc.text("encKeyValidation_DO_NOT_EDIT")); err != nil {
		return err
	}
	text, err := bitwardenDecrypt(key, doc.text("data"))
	if err != nil {
		return errBitwardenDamaged
	}
	inner, err := r.parseObject(text)
	if errors.Is(err, errTooBig) {
		return err
	}
	if err != nil || inner["items"] == nil {
		return errBitwardenDamaged
	}
	return r.bitwarden(inner, nil)
}

// bitwardenKDF checks the file's settings, so that they are refused before any prompt.
func bitwardenKDF(doc object) (derive func(password []byte) ([]byte, error), err error) {
	number := func(key string) uint64 {
		n, _ := strconv.ParseUint(doc.text(key), 10, 32) // 0 or the maximum, both refused
		return n
	}
	salt, passes := []byte(doc.text("salt")), number("kdfIterations")
	switch doc.text("kdfType") {
	case "0":
		if passes < 1 || passes > maxPBKDF2Rounds {
			return nil, errKDFCosts
		}
		return func(password []byte) ([]byte, error) {
			return pbkdf2.Key(sha256.New, string(password), salt, int(passes), 32)
		}, nil
	case "1":
		mebibytes, lanes := number("kdfMemory"), number("kdfParallelism")
		hashed := sha256.Sum256(salt)
		return func(password []byte) ([]byte, error) {
			return argon2.IDKey(password, hashed[:], uint32(passes), uint32(mebibytes<<10), uint8(lanes), 32), nil
		}, checkArgon2(mebibytes<<20, passes, lanes)
	}
	return nil, errors.New("the file's key derivation is neither PBKDF2 nor Argon2id")
}

// bitwardenDecrypt opens "2.IV|DATA|MAC": AES-256-CBC, then HMAC-SHA-256.
func bitwardenDecrypt(key []byte, sealed string) ([]byte, error) {
	body, ok := strings.CutPrefix(sealed, "2.")
	var parts [][]byte
	for _, part := range strings.SplitN(body, "|", 3) {
		raw, err := base64.StdEncoding.DecodeString(part)
		ok, parts = ok && err == nil, append(parts, raw)
	}
	if !ok || len(parts) != 3 || len(parts[0]) != aes.BlockSize || len(parts[1]) == 0 || len(parts[1])%aes.BlockSize != 0 {
		return nil, errBitwardenDamaged
	}
	iv, data, tag := parts[0], parts[1], parts[2]
	encKey, encErr := hkdf.Expand(sha256.New, key, "enc", 32)
	macKey, macErr := hkdf.Expand(sha256.New, key, "mac", 32)
	block, aesErr := aes.NewCipher(encKey)
	if err := errors.Join(encErr, macErr, aesErr); err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, macKey)
	mac.Write(iv)
	mac.Write(data)
	if !hmac.Equal(mac.Sum(nil), tag) {
		return nil, ErrWrongPassword
	}
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(data, data)
	padding := int(data[len(data)-1])
	if padding < 1 || padding > aes.BlockSize {
		return nil, errBitwardenDamaged
	}
	return data[:len(data)-padding], nil
}
