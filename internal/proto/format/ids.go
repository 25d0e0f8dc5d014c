// Package format defines what devices store and say to each other: identities,
// revisions, statements and envelopes. docs/spec/formats.md specifies the bytes.
package format

import (
	"bytes"
	"encoding/hex"
)

// Hash is a SHA-256 digest: the identity of a revision, a vault or a chunk.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Compare orders hashes bytewise.
func (h Hash) Compare(o Hash) int { return bytes.Compare(h[:], o[:]) }

// DeviceID is the truncated hash of a device's public keys.
type DeviceID [16]byte

func (d DeviceID) String() string { return hex.EncodeToString(d[:]) }

// Compare orders device IDs bytewise.
func (d DeviceID) Compare(o DeviceID) int { return bytes.Compare(d[:], o[:]) }

// Digest is a short hash, used only where both sides are authenticated members
// and a collision would cost time but never a wrong answer.
type Digest [8]byte

// The CBOR library fills an array by reflection, one byte at a time, which was a third of decoding a long history.
// These give the same result for any length.

// UnmarshalBinary is for that library.
func (h *Hash) UnmarshalBinary(data []byte) error { return fill(h[:], data) }

// UnmarshalBinary is for that library.
func (d *DeviceID) UnmarshalBinary(data []byte) error { return fill(d[:], data) }

// UnmarshalBinary is for that library.
func (s *Signature) UnmarshalBinary(data []byte) error { return fill(s[:], data) }

func fill(array, data []byte) error {
	clear(array[copy(array, data):])
	return nil
}
