package local

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
)

// Standing is the stored facts about the device that most packages ask for. Package peering sets Restored, Copied and Acked.
// Whatever calls for a checkpoint sets Purge.
type Standing struct {
	Head format.Hash `cbor:"1,keyasint"`
	Pos  uint64      `cbor:"2,keyasint"` // the last position used in the Log and Acts tables
	// Restored is the first counter after a rollback, until a peer has refilled the device.
	Restored uint64 `cbor:"8,keyasint,omitempty"`
	// Copied is a random number that tells this folder from another which runs under its keys, or zero if it knows of none.
	Copied uint32 `cbor:"810,keyasint,omitempty"`
	// Joining is the sponsor's frontier, until the device has reached it.
	Joining []format.Ref `cbor:"9,keyasint,omitempty"`
	// Provisional says that the store is not yet its folder's vault, and would be deleted after a crash.
	Provisional bool `cbor:"510,keyasint,omitempty"`
	// Acked is the position of the newest local edit that a peer is known to have stored.
	Acked uint64 `cbor:"10,keyasint,omitempty"`
	// Purge is the position of a purge, or of something else, that calls for a checkpoint.
	Purge uint64 `cbor:"11,keyasint,omitempty"`
	// Looked is when the device last read its mailboxes.
	Looked int64 `cbor:"33,keyasint,omitempty"`
	// GivenUp has the chunks that were missing when the owner removed their attachment. Package wanted keeps it.
	GivenUp []format.Hash `cbor:"613,keyasint,omitempty"`
}

// IsRestored reports whether the device was rolled back, and no peer has refilled it yet.
func (s *Standing) IsRestored() bool { return s.Restored != 0 }

// IsCopied reports whether another folder keeps speaking with this device's keys. Its letters say so, and peers
// then count only what every copy has.
func (s *Standing) IsCopied() bool { return s.Copied != 0 }

// IsSound reports whether the device's word may count for an edit's being synced, or for erasing. That of a store which
// may lack its own past, or may yet be thrown away, does not. Its statements say so.
func (s *Standing) IsSound() bool { return !s.IsRestored() && s.Joining == nil && !s.Provisional }

// StateKey is where the Meta table holds the Standing, with the other packages' shares of the state.
var StateKey = []byte("state")

// Why a device cannot do what it is asked.
var (
	ErrLocked    = errors.New("the vault is locked")
	ErrNotPaired = errors.New("this device is no longer paired")
	ErrJoining   = errors.New("this device has not received the whole vault yet")
)
