package format

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"keystead.example/keystead/internal/proto/signature"
)

// kemKeySize is the size of an ML-KEM-768 + X25519 public key.
const kemKeySize = 1216

// PublicKey is an Ed25519 or X25519 public key.
type PublicKey [32]byte

// Signature is an Ed25519 signature, always of a labelled hash.
type Signature [64]byte

// Signed reports whether sig is this key's signature of h.
func (k PublicKey) Signed(h Hash, sig Signature) bool { return signature.Check(k, h[:], sig) }

// Identity is a device's name and public keys.
type Identity struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	LinkSign PublicKey // signs statements, keeps and evidence; usable while locked
	LinkDH   PublicKey // opens envelopes; usable while locked
	Author   PublicKey // signs everything else
	KEM      []byte    // opens content keys
	// Browser is nil unless the device lives in one. It is encoded only if it is set.
	Browser *Browser `cbor:"-"`
}

// ID returns the device's ID, which commits to the whole identity.
func (i *Identity) ID() DeviceID {
	h := Sum("device", Encode(i))
	return DeviceID(h[:16])
}

// Validate checks what can be checked without the private keys.
func (i *Identity) Validate() error {
	if len(i.KEM) != kemKeySize {
		return malformed("device key")
	}
	return cmp.Or(i.Browser.validate(), CheckName(i.Name))
}

// CheckName says why name cannot be a device's name.
func CheckName(name string) error {
	unprintable := func(r rune) bool { return !unicode.IsGraphic(r) }
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) || strings.ContainsFunc(name, unprintable) || strings.TrimSpace(name) != name {
		return fmt.Errorf("a device name is 1 to %d bytes of printable text, with no space at either end", MaxName)
	}
	return nil
}

// Consent is a newcomer's signature on its own admission.
type Consent struct {
	_     struct{} `cbor:",toarray"`
	Token Hash     // ties it to one invitation
	Sig   Signature
}

// VaultHint is as much of a vault's ID as a pairing code carries.
type VaultHint [6]byte

// Hint returns the start of a vault's ID.
func (h Hash) Hint() VaultHint { return VaultHint(h[:6]) }

// ConsentHash is what a newcomer signs with its author key.
func ConsentHash(vault VaultHint, device DeviceID, token Hash) Hash {
	return Sum("consent", vault[:], device[:], token[:])
}
