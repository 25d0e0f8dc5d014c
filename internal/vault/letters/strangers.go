package letters

import (
	"keystead.example/keystead/internal/proto/format"
)

// Strangers is the strangers that one device has met.
type Strangers struct {
	*shared

	state *StoredOutsiders
}

// StoredOutsiders is this package's share of the stored state.
type StoredOutsiders struct {
	// Outsiders says when each of those link keys last showed that it is not paired.
	Outsiders map[format.PublicKey]int64 `cbor:"370,keyasint,omitempty"`
	// Ousted were removed here, and have paired devices that are Unvouched. Kept are those of them that the owner has since named as his.
	Ousted []format.DeviceID `cbor:"1371,keyasint,omitempty"`
	Kept   []format.DeviceID `cbor:"1372,keyasint,omitempty"`
}
