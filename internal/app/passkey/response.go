package passkey

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/big"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// The flags of authenticator data.
const (
	flagPresent  = 0x01
	flagVerified = 0x04
	flagEligible = 0x08 // for backup
	flagBackedUp = 0x10
	flagHasKey   = 0x40
)

// canonical is the form of CBOR that authenticators write.
var canonical, _ = cbor.CTAP2EncOptions().EncMode()

// Facts are what a site is told, besides that the owner has said yes.
type Facts struct {
	Verified bool // the passphrase was given for this request
	BackedUp bool // another device holds the key
}

// Credential is the answer to a site, as the extension takes it.
type Credential struct {
	Attachment string   `json:"authenticatorAttachment"`
	ID         Bytes    `json:"id"`
	Type       string   `json:"type"`
	Response   Response `json:"response"`
}

// Response has a public key after a registration, and a signature otherwise.
type Response struct {
	ClientData  Bytes          `json:"clientDataJSON"`
	Data        Bytes          `json:"authenticatorData"`
	Attestation Bytes          `json:"attestationObject,omitempty"`
	PublicKey   Bytes          `json:"publicKey,omitempty"`
	Algorithm   int            `json:"publicKeyAlgorithm,omitempty"`
	Signature   Bytes          `json:"signature,omitempty"`
	UserHandle  Bytes          `json:"userHandle,omitempty"`
	Extensions  map[string]any `json:"clientExtensionResults,omitempty"`
}

// Attest gives the site the public half of a key from NewKey. It makes no claim about what kind of authenticator this is.
func (r Registration) Attest(k Key, facts Facts) (Credential, error) {
	public, err := coseKey(k.private.Public())
	if err != nil {
		return Credential{}, err
	}
	var model [16]byte
	out := Response{ClientData: r.clientData("webauthn.create"), Algorithm: r.algorithm}
	out.Data = slices.Concat(r.data(k, facts, flagHasKey), model[:], binary.BigEndian.AppendUint16(nil, uint16(len(k.id))), k.id, public)
	if r.wantsProps {
		out.Extensions = map[string]any{"credProps": map[string]bool{"rk": true}} // It can be found without its ID.
	}
	if out.PublicKey, err = x509.MarshalPKIXPublicKey(k.private.Public()); err == nil {
		out.Attestation, err = canonical.Marshal(map[string]any{"fmt": "none", "attStmt": struct{}{}, "authData": []byte(out.Data)})
	}
	return k.credential(out), err
}

// Sign answers a wish to sign in.
func (r Request) Sign(k Key, facts Facts) (_ Credential, err error) {
	if !r.Takes(k) {
		return Credential{}, ErrParty
	}
	out := Response{ClientData: r.clientData("webauthn.get"), Data: r.data(k, facts, 0), UserHandle: k.handle}
	digest, hash := sha256.Sum256(out.ClientData), crypto.SHA256
	if _, hashesItself := k.private.(ed25519.PrivateKey); hashesItself {
		hash = 0
	}
	out.Signature, err = crypto.SignMessage(k.private, rand.Reader, slices.Concat(out.Data, digest[:]), hash)
	return k.credential(out), err
}

func (k Key) credential(r Response) Credential {
	return Credential{"platform", k.id, credentialType, r}
}

// clientData has its members in WebAuthn's order, since a site may compare the text without parsing it.
func (r Request) clientData(kind string) Bytes {
	text, _ := json.Marshal(struct { // Strings cannot fail.
		Type        string `json:"type"`
		Challenge   string `json:"challenge"`
		Origin      string `json:"origin"`
		CrossOrigin bool   `json:"crossOrigin"`
	}{kind, r.challenge.String(), r.origin, false})
	return text
}

// data ends in a count of signatures that stays zero. Devices that are apart could not keep one rising, and a site would take that for a theft.
func (r Request) data(k Key, facts Facts, flags byte) Bytes {
	flags |= flagPresent
	if k.eligible {
		flags |= flagEligible
	}
	if facts.Verified {
		flags |= flagVerified
	}
	if facts.BackedUp && k.eligible {
		flags |= flagBackedUp
	}
	party := sha256.Sum256([]byte(r.party))
	return append(party[:], flags, 0, 0, 0, 0)
}

// coseKey follows RFC 9053 and RFC 8230. Label 1 is the type of key and 3 the algorithm. The negative ones are the curve, if any, and the key's numbers.
func coseKey(public crypto.PublicKey) ([]byte, error) {
	const typeOKP, typeEC2, typeRSA, curveP256, curveEd25519 = 1, 2, 3, 1, 6
	switch k := public.(type) {
	case ed25519.PublicKey:
		return canonical.Marshal(map[int]any{1: typeOKP, 3: edDSA, -1: curveEd25519, -2: []byte(k)})
	case *rsa.PublicKey:
		return canonical.Marshal(map[int]any{1: typeRSA, 3: rs256, -1: k.N.Bytes(), -2: big.NewInt(int64(k.E)).Bytes()})
	case *ecdsa.PublicKey:
		point, err := k.Bytes()
		if err != nil {
			return nil, errors.Join(ErrKey, err)
		}
		return canonical.Marshal(map[int]any{1: typeEC2, 3: es256, -1: curveP256, -2: point[1:33], -3: point[33:]})
	}
	return nil, ErrKey
}
