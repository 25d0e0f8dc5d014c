package letters

import (
	"keystead.example/keystead/internal/proto/format"
)

// Meeting composes one device's.
type Meeting struct {
	*shared
	state *StoredStrangers
}

// StoredStrangers is this package's share of the stored state.
type StoredStrangers struct {
	// Strangers are the link keys of the latest writers of bundles that neither knew this device nor were known to it.
	Strangers []format.PublicKey `cbor:"91,keyasint,omitempty"`
	// Unpaired are the latest writers of bundles that were not paired, and did not know it.
	Unpaired []unpairedWriter `cbor:"372,keyasint,omitempty"`
	// ChainEnd is the last admission of the latest page of a stranger's chain.
	ChainEnd *format.Hash `cbor:"71,keyasint,omitempty"`
}
