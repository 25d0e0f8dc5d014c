package passkey

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
)

// The fields are KeePassXC's, so that a KDBX file carries a passkey either way.
const (
	fieldPrefix = "KPEX_PASSKEY_"
	// FieldParty holds the relying party's ID.
	FieldParty  = fieldPrefix + "RELYING_PARTY"
	fieldID     = fieldPrefix + "CREDENTIAL_ID"
	fieldOldID  = fieldPrefix + "GENERATED_USER_ID" // an earlier name of fieldID
	fieldHandle = fieldPrefix + "USER_HANDLE"
	fieldUser   = fieldPrefix + "USERNAME"
	// FieldEligible is 1 if the site was told that the passkey can be backed up.
	FieldEligible = fieldPrefix + "FLAG_BE"
	fieldBackedUp = fieldPrefix + "FLAG_BS"
)

// COSE's numbers for the algorithms.
const (
	es256 = -7
	edDSA = -8
	rs256 = -257
)

const (
	idSize  = 32
	rsaBits = 2048
	// maxPEM has room for an RSA key of 8,192 bits. A larger one is slow even to check.
	maxPEM = 8 << 10

	pemBegin, pemEnd = "-----BEGIN PRIVATE KEY-----", "-----END PRIVATE KEY-----"
)

// ErrKey says that a record's fields are no passkey that can be used.
var ErrKey = errors.New("the record has no whole passkey for ES256, EdDSA or RS256")

// Key is one passkey.
type Key struct {
	party      string
	id, handle Bytes
	private    crypto.Signer
	// eligible is what the site was told of backups at registration, which WebAuthn forbids to change.
	eligible bool
}

// IsField reports whether a field is part of a passkey.
func IsField(name string) bool { return strings.HasPrefix(name, fieldPrefix) }

// MayBeIn reports whether a field's name speaks of a passkey, as any product spells that.
func MayBeIn(name string) bool { return strings.Contains(strings.ToLower(name), "passkey") }

// User returns the name of the account that a record's passkey is for.
func User(fields map[string]string) string { return cmp.Or(fields[fieldUser], fields["username"]) }

// Read returns the passkey in a record's fields.
func Read(fields map[string]string) (Key, error) {
	k, text := Key{party: fields[FieldParty]}, fields[records.FieldPasskey]
	k.eligible = slices.Contains([]string{"", "1", "true"}, fields[FieldEligible])
	err := errors.Join(k.id.UnmarshalText([]byte(cmp.Or(fields[fieldID], fields[fieldOldID]))), k.handle.UnmarshalText([]byte(fields[fieldHandle])))
	if err != nil || k.party == "" || len(k.id) == 0 || len(text) > maxPEM {
		return Key{}, ErrKey
	}
	// This is not pem.Decode, since KeePassXC writes no line ends in a key that it has taken from Bitwarden.
	_, text, _ = strings.Cut(text, pemBegin)
	text, _, _ = strings.Cut(text, pemEnd)
	der, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), ""))
	if err != nil {
		return Key{}, ErrKey
	}
	private, err := x509.ParsePKCS8PrivateKey(der)
	k.private, _ = private.(crypto.Signer)
	if ec, is := private.(*ecdsa.PrivateKey); err != nil || k.private == nil || is && ec.Curve != elliptic.P256() {
		return Key{}, ErrKey
	}
	return k, nil
}

// NewKey makes a passkey, as the fields of a record.
func (r Registration) NewKey() (fields map[string]string, err error) {
	var private any
	switch r.algorithm {
	case edDSA:
		_, private, err = ed25519.GenerateKey(rand.Reader)
	case rs256:
		private, err = rsa.GenerateKey(rand.Reader, rsaBits)
	default:
		private, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	id := make(Bytes, idSize)
	_, _ = rand.Read(id) // It cannot fail.
	fields = Parts{r.party, r.User, id, r.handle, der}.Fields()
	fields["url"], fields["username"] = r.origin, r.User
	return fields, err
}

// Parts are what every product keeps of a passkey that it syncs.
type Parts struct {
	Party, User string
	ID, Handle  Bytes
	PKCS8       Bytes
}

// Fields spells them as a record has them. Read says whether they can be used.
func (p Parts) Fields() map[string]string {
	return map[string]string{
		FieldParty: p.Party, fieldID: p.ID.String(), fieldHandle: p.Handle.String(), fieldUser: p.User,
		records.FieldPasskey: string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: p.PKCS8})),
		// The second is for a program that is given an export, which is a second copy. Keystead goes by Facts.
		FieldEligible: "1", fieldBackedUp: "1",
	}
}
