package recovery

import (
	"bytes"
	"regexp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// metaKey matches the keys of the Meta table: some words, or one of a few and an ID.
// With any word before an ID, a key of two words could run on into its value. Release 0.5.0 wrote "leads".
var metaKey = regexp.MustCompile(`(?s)^([a-z]{4,}( [a-z]+)*|(acknowledged|leads|partial|swept|trimmed) .{8,})$`)

// TableOf tells by its contents to which table an entry belongs.
func TableOf(key, value []byte) (kv.Table, bool) {
	if local.ChunkInEntry(key, value) != nil {
		return kv.Chunks, true
	}
	if o, ok := decoded[carried.Entry](value); ok && bytes.Equal(o.Key(), key) {
		return kv.CarriedEdits, true
	}
	if f, ok := decoded[findings.Finding](value); ok && f.ID == string(key) {
		return kv.Findings, true
	}
	if IsSpare(kv.Meta, key) {
		return kv.Meta, len(key) == len(spareKey(kv.PosKey(0)))
	}
	if len(key) != len(kv.PosKey(0)) || key[0] != 0 {
		return kv.Meta, metaKey.Match(key)
	}
	if k, ok := decoded[checkpoint.Stored](value); ok && k.Signed.Header != nil {
		return kv.Checkpoints, true
	}
	switch e, ok := decoded[local.Entry](value); {
	case !ok || e.Signed.Header == nil:
		return kv.Bodies, true
	case e.Size == 0:
		return kv.Acts, true
	}
	return kv.Log, true
}

func decoded[T any](data []byte) (v T, ok bool) {
	err := format.DecodeStored(data, &v)
	return v, err == nil
}

// SalvageDisk is a staged store.
type SalvageDisk interface {
	kv.Disk
	Commit([]kv.Write) error
}

// Fill adds to a store those of some doubtful entries whose keys it lacks, and those that it has only as spares.
// Of several for one key it takes the longest, since notes only grow.
func Fill(d SalvageDisk, doubtful []kv.Write) error {
	type cell struct {
		table kv.Table
		key   string
	}
	spares, err := spared(d, doubtful)
	if err != nil {
		return err
	}
	var writes []kv.Write
	longest := map[cell]int{}
	for _, w := range slices.Concat(doubtful, spares) {
		present, err := d.Get(w.Table, w.Key)
		if err != nil {
			return err
		}
		if c := (cell{w.Table, string(w.Key)}); present == nil && len(w.Value) >= longest[c] {
			writes, longest[c] = append(writes, w), len(w.Value)+1
		}
	}
	return d.Commit(writes)
}
