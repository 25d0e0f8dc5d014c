package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/lab/memdisk"
	"keystead.example/keystead/lab/sim/env"
)

// Disk holds what has been synced. A crash drops all else.
type Disk struct {
	memdisk.Tables
	Holdings
}

func NewDisk() *Disk { return &Disk{Holdings: Holdings{Log: map[string]*Revision{}}} }

func (d *Disk) Copy() *Disk {
	c := *d
	c.Tables, c.Log = *d.Clone(), maps.Clone(d.Log)
	return &c
}

func (d *Disk) HasChunk(h format.Hash) bool { return d.Tables[kv.Chunks][string(h[:])] != nil }

// The model reads the stored bytes itself, so what follows repeats the core's layout.

type StoredEntry struct {
	_      struct{} `cbor:",toarray"`
	Signed format.Signed
	Size   int
	Stored int64
	Local  bool
}

// storedCheckpoint is what a device has made of a checkpoint.
type storedCheckpoint struct {
	Signed  format.Signed `cbor:"1,keyasint"`
	Base    bool          `cbor:"5,keyasint"`
	Erased  bool          `cbor:"6,keyasint"`
	Verdict int           `cbor:"7,keyasint"`
	Shed    bool          `cbor:"269,keyasint"`
}

const accepted = 1

func (mo *Model) checkpointIn(value []byte) *Revision {
	var k storedCheckpoint
	return mo.byHeader[string(env.Must(&k, format.Decode(value, &k)).Signed.Header)]
}

func (mo *Model) readCheckpoints(d *Disk) {
	d.Checkpoints, d.Bases, d.Erased, d.Accepted = Set{}, Set{}, Set{}, Set{}
	for _, value := range d.Tables[kv.Checkpoints] {
		var stored storedCheckpoint
		k := mo.byHeader[string(env.Must(&stored, format.Decode(value, &stored)).Signed.Header)]
		d.Checkpoints = d.Checkpoints.With(k)
		if stored.Base {
			d.Bases = d.Bases.With(k)
		}
		if stored.Erased {
			d.Erased = d.Erased.With(k)
		}
		if stored.Verdict == accepted {
			d.Accepted = d.Accepted.With(k)
		}
	}
}

type changeID [20]byte

// ChangesOf returns the IDs of a draft's changes and of their parents, as docs/spec/records.md lays them out.
// It lists the parents only of the changes that mention a field, which may be empty for all.
func ChangesOf(draft records.Draft, field string) (ids, parents []changeID) {
	number := func(data *[]byte) int {
		n, size := binary.Uvarint(*data)
		*data = (*data)[size:]
		return int(n)
	}
	for _, b := range draft.Bodies {
		for salt, rest := b.Data[2:18], b.Data[18:]; len(rest) > 0; {
			size := number(&rest)
			sum := sha256.Sum256(slices.Concat([]byte("keystead change 1"), salt, rest[:size]))
			change := rest[9:size] // after its record and flags
			number(&change)        // its clock
			number(&change)        // its time
			if end := number(&change) * len(changeID{}); bytes.Contains(change[end:], []byte(field)) {
				for id := range slices.Chunk(change[:end], len(changeID{})) {
					parents = append(parents, changeID(id))
				}
			}
			ids, rest = append(ids, changeID(sum[:])), rest[size:]
		}
	}
	return ids, parents
}
