// Package serversig is Ed25519 for servers, where signatures are over half of a
// check-in's cost. It gives the answers of crypto/ed25519 in less time. Devices
// do not link it, so nothing that protects a vault rests on it.
package serversig

import (
	"crypto"
	"crypto/ed25519"
	"io"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// asDevicesDo matters because implementations differ on odd points. A mailbox
// that passed on a slot which devices reject would look like a forger.
var asDevicesDo = &voi.Options{Verify: voi.VerifyOptionsStdLib}

// Verify is ed25519.Verify.
func Verify(key ed25519.PublicKey, message, sig []byte) bool {
	return voi.VerifyWithOptions(voi.PublicKey(key), message, sig, asDevicesDo)
}

// Sign is ed25519.Sign.
func Sign(key ed25519.PrivateKey, message []byte) []byte {
	return voi.Sign(voi.PrivateKey(key), message)
}

// Signer is a key for crypto/tls.
type Signer ed25519.PrivateKey

// Public implements crypto.Signer.
func (s Signer) Public() crypto.PublicKey { return ed25519.PrivateKey(s).Public() }

// Sign implements crypto.Signer.
func (s Signer) Sign(_ io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	return voi.PrivateKey(s).Sign(nil, message, opts)
}
