package salvage

import (
	"bytes"
	"encoding/hex"
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/kv"
)

// Without one act a store may not load, know its peers or have its keys, and so could not ask for that act again.
// The Meta table therefore has a spare of each, in other pages. Only a salvage reads them.
const sparePrefix = "spare "

func spareKey(actKey []byte) []byte { return hex.AppendEncode([]byte(sparePrefix), actKey) }

// IsSpare reports whether an entry is an act's spare.
func IsSpare(t kv.Table, key []byte) bool {
	return t == kv.Meta && bytes.HasPrefix(key, []byte(sparePrefix))
}

// WithSpares adds to some writes what they call for among the spares.
func WithSpares(writes []kv.Write) []kv.Write {
	all := slices.Clip(writes)
	for _, w := range writes {
		if w.Table == kv.Acts {
			all = append(all, kv.Write{Table: kv.Meta, Key: spareKey(w.Key), Value: w.Value})
		}
	}
	return all
}

// SparesDue returns the writes that make the spares match the acts, after an earlier release has had the store.
func SparesDue(d kv.Disk) (due []kv.Write, err error) {
	spares := map[string][]byte{}
	err = errors.Join(
		scanSpares(d, func(w kv.Write) { spares[string(w.Key)] = w.Value }),
		d.Scan(kv.Acts, func(key, act []byte) error {
			if key = spareKey(key); !bytes.Equal(spares[string(key)], act) {
				due = append(due, kv.Write{Table: kv.Meta, Key: key, Value: act})
			}
			delete(spares, string(key))
			return nil
		}),
	)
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

// sparedActs returns the acts of which a store, or some doubtful entries, have spares.
func sparedActs(d kv.Disk, doubtful []kv.Write) (acts []kv.Write, err error) {
	take := func(w kv.Write) {
		if key, err := hex.AppendDecode(nil, w.Key[len(sparePrefix):]); err == nil && len(key) == len(kv.PosKey(0)) {
			acts = append(acts, kv.Write{Table: kv.Acts, Key: key, Value: w.Value})
		}
	}
	for _, w := range doubtful {
		if IsSpare(w.Table, w.Key) {
			take(w)
		}
	}
	err = scanSpares(d, take)
	return acts, err
}
