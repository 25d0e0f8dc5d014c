package recovery

import (
	"bytes"
	"encoding/hex"
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
)

// Without one act a store may not load, know its peers or have its keys, and so could not ask for that act again.
// Without a base's header it has none of the erased history. The Meta table therefore has a spare of each, in other pages. Only a salvage reads them.
const sparePrefix = "spare "

// spareKey takes a position, which no act shares with a checkpoint.
func spareKey(pos []byte) []byte { return hex.AppendEncode([]byte(sparePrefix), pos) }

// spareOf returns the value of an entry's spare, or nil if it is to have none.
func spareOf(t kv.Table, value []byte) []byte {
	if t == kv.Checkpoints {
		if k, _ := decoded[checkpoint.Stored](value); !k.Base {
			return nil
		}
	}
	return value
}

// IsSpare reports whether an entry is the spare of an act or a base.
func IsSpare(t kv.Table, key []byte) bool {
	return t == kv.Meta && bytes.HasPrefix(key, []byte(sparePrefix))
}

// WithSpares adds to some writes what they call for among the spares.
func WithSpares(writes []kv.Write) []kv.Write {
	all := slices.Clip(writes)
	for _, w := range writes {
		if w.Table == kv.Acts || w.Table == kv.Checkpoints {
			all = append(all, kv.Write{Table: kv.Meta, Key: spareKey(w.Key), Value: spareOf(w.Table, w.Value)})
		}
	}
	return all
}

// SparesDue returns the writes that make the spares match their originals, after an earlier release has had the store.
func SparesDue(d kv.Disk) (due []kv.Write, err error) {
	spares := map[string][]byte{}
	err = scanSpares(d, func(w kv.Write) { spares[string(w.Key)] = w.Value })
	for _, t := range []kv.Table{kv.Acts, kv.Checkpoints} {
		err = errors.Join(err, d.Scan(t, func(key, value []byte) error {
			if key, value = spareKey(key), spareOf(t, value); !bytes.Equal(spares[string(key)], value) {
				due = append(due, kv.Write{Table: kv.Meta, Key: key, Value: value})
			}
			delete(spares, string(key))
			return nil
		}))
	}
	for _, key := range slices.Sorted(maps.Keys(spares)) {
		due = append(due, kv.Write{Table: kv.Meta, Key: []byte(key)})
	}
	return due, err
}

func scanSpares(d kv.Disk, visit func(kv.Write)) error {
	return d.Scan(kv.Meta, func(key, value []byte) error {
		if IsSpare(kv.Meta, key) {
			visit(kv.Write{Table: kv.Meta, Key: key, Value: value})
		}
		return nil
	})
}

// spared returns the entries of which a store, or some doubtful entries, have spares.
func spared(d kv.Disk, doubtful []kv.Write) (entries []kv.Write, err error) {
	take := func(w kv.Write) {
		if key, err := hex.AppendDecode(nil, w.Key[len(sparePrefix):]); err == nil && len(key) == len(kv.PosKey(0)) {
			t, _ := TableOf(key, w.Value)
			entries = append(entries, kv.Write{Table: t, Key: key, Value: w.Value})
		}
	}
	for _, w := range doubtful {
		if IsSpare(w.Table, w.Key) {
			take(w)
		}
	}
	err = scanSpares(d, take)
	return entries, err
}
