package sim

import (
	"maps"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/lab/memdisk"
)

// disk holds what has been synced. A crash drops all else.
type disk struct {
	memdisk.Tables
	holdings
}

func newDisk() *disk { return &disk{holdings: holdings{log: map[string]*revision{}}} }

func (d *disk) clone() *disk {
	c := *d
	c.Tables, c.log = *d.Clone(), maps.Clone(d.log)
	return &c
}

func (d *disk) hasChunk(h format.Hash) bool { return d.Tables[core.Chunks][string(h[:])] != nil }

// The model reads the stored bytes itself, so these two repeat the core's layout.

type storedEntry struct {
	_      struct{} `cbor:",toarray"`
	Signed format.Signed
	Size   int
	Stored int64
	Local  bool
}

func (d *disk) bases() []format.Hash {
	var state struct {
		Bases []format.Hash `cbor:"7,keyasint"`
	}
	return must(&state, format.Decode(d.Tables[core.Meta]["state"], &state)).Bases
}
