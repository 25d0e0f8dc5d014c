package replica

import (
	"bytes"
	"compress/gzip"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
)

// For the tests outside the package.
var (
	UnpackList  = unpackList
	IdentityKey = identityKey
)

// Gzipped packs any bytes as an edition is packed.
func Gzipped(data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(data)
	_ = w.Close()
	return packed.Bytes()
}

// IdentityWith returns a stored identity that has only a link key.
func IdentityWith(link crypt.Secret) []byte { return format.Encode(&identity{Link: link}) }

// LinkIn returns the link key that a stored identity holds in the clear, or zero.
func LinkIn(stored []byte) crypt.Secret {
	var self storedIdentity
	_ = format.Decode(stored, &self)
	return self.Link
}
