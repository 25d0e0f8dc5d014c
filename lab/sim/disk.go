package sim

import (
	"bytes"
	"maps"
	"slices"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
)

// disk holds what has been synced. A crash drops all else.
type disk struct {
	tables [core.NumTables]map[string][]byte
	holdings
}

func newDisk() *disk {
	d := &disk{holdings: holdings{log: map[string]*revision{}}}
	for t := range d.tables {
		d.tables[t] = map[string][]byte{}
	}
	return d
}

func (d *disk) clone() *disk {
	c := *d
	c.log = maps.Clone(d.log)
	for t := range c.tables {
		c.tables[t] = maps.Clone(d.tables[t])
	}
	return &c
}

func (d *disk) apply(w core.Write) {
	if w.Value == nil {
		delete(d.tables[w.Table], string(w.Key))
	} else {
		d.tables[w.Table][string(w.Key)] = bytes.Clone(w.Value)
	}
}

func (d *disk) Get(t core.Table, key []byte) ([]byte, error) {
	return bytes.Clone(d.tables[t][string(key)]), nil
}

func (d *disk) Scan(t core.Table, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(d.tables[t])) {
		if err := visit([]byte(key), bytes.Clone(d.tables[t][key])); err != nil {
			return err
		}
	}
	return nil
}

func (d *disk) Sizes(t core.Table, visit func(key []byte, size int)) error {
	return d.Scan(t, func(key, value []byte) error {
		visit(key, len(value))
		return nil
	})
}

func (d *disk) hasChunk(h format.Hash) bool { return d.tables[core.Chunks][string(h[:])] != nil }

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
	return must(&state, format.Decode(d.tables[core.Meta]["state"], &state)).Bases
}
