package format

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// ErrMalformed is wrapped by every error about bytes that do not decode.
var ErrMalformed = errors.New("malformed")

var (
	encoder = must(cbor.CoreDetEncOptions().EncMode())
	decoder = must(cbor.DecOptions{
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
		MaxNestedLevels:  10,
		MaxArrayElements: 2 * MaxChunksPerCheckpoint,
		MaxMapPairs:      MaxMembers,
	}.DecMode())
	// storedDecoder takes all that encoder can make of our types.
	storedDecoder = must(cbor.DecOptions{
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Encode returns the deterministic CBOR of one of our own types.
func Encode(v any) []byte { return must(encoder.Marshal(v)) }

// Decode is the inverse of Encode, for untrusted bytes.
func Decode(data []byte, v any) error { return decode(decoder, data, v) }

// DecodeStored is the inverse of Encode, for what a device has stored for itself. It has no limits of its
// own, so however a list has grown and whatever a text holds, nothing can be saved that cannot be read.
func DecodeStored(data []byte, v any) error { return decode(storedDecoder, data, v) }

func decode(mode cbor.DecMode, data []byte, v any) error {
	if err := mode.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// Sum hashes parts under a label, so that no hash or signature has two meanings.
// All parts but the last must have a fixed length.
func Sum(label string, parts ...[]byte) Hash {
	h := sha256.New()
	h.Write([]byte("keystead v1 " + label + "\x00"))
	for _, p := range parts {
		h.Write(p)
	}
	var sum Hash
	h.Sum(sum[:0])
	return sum
}

// Short returns the hash's first bytes.
func (h Hash) Short() Digest { return Digest(h[:8]) }

// VersionError says that data has a format version this release cannot read.
type VersionError struct{ Got int }

func (e VersionError) Error() string {
	return fmt.Sprintf("format version %d, but this release reads version %d: upgrade the side with the lower number", e.Got, Version)
}

// decodeVersioned decodes an object that starts with its version byte, which must be oldest or later.
func decodeVersioned(data []byte, oldest byte, v any) error {
	if len(data) == 0 {
		return ErrMalformed
	}
	if data[0] < oldest || data[0] > Version {
		return VersionError{int(data[0])}
	}
	return Decode(data[1:], v)
}

func encodeVersioned(v any) []byte { return append([]byte{Version}, Encode(v)...) }

func malformed(what string) error { return fmt.Errorf("%w: %s", ErrMalformed, what) }
