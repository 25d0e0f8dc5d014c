package peers

import "keystead.example/keystead/internal/proto/format"

// StoredPeers is this package's share of the stored state.
type StoredPeers struct {
	Peers map[format.DeviceID]*Kept `cbor:"5,keyasint"`
}
