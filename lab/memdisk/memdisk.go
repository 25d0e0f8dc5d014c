// Package memdisk is a device's disk in memory, for whatever drives the core without a store.
package memdisk

import (
	"bytes"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/kv"
)

// Tables is a kv.Disk. Its zero value is empty.
type Tables [kv.NumTables]map[string][]byte

// Clone returns an independent copy.
func (d *Tables) Clone() *Tables {
	c := new(Tables)
	for t := range d {
		c[t] = maps.Clone(d[t])
	}
	return c
}

// Apply carries out writes.
func (d *Tables) Apply(writes ...kv.Write) {
	for _, w := range writes {
		if d[w.Table] == nil {
			d[w.Table] = map[string][]byte{}
		}
		if w.Value == nil {
			delete(d[w.Table], string(w.Key))
		} else {
			d[w.Table][string(w.Key)] = bytes.Clone(w.Value)
		}
	}
}

func (d *Tables) Get(t kv.Table, key []byte) ([]byte, error) {
	return bytes.Clone(d[t][string(key)]), nil
}

func (d *Tables) Scan(t kv.Table, visit func(key, value []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(d[t])) {
		if err := visit([]byte(key), bytes.Clone(d[t][key])); err != nil {
			return err
		}
	}
	return nil
}

func (d *Tables) Sizes(t kv.Table, visit func(key []byte, size int)) error {
	return d.Scan(t, func(key, value []byte) error { visit(key, len(value)); return nil })
}
