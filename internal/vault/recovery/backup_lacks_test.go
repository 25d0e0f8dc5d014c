package recovery

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/status"
)

// metaKeys is a store with nothing but these keys of the Meta table.
type metaKeys []string

func (m metaKeys) Scan(t kv.Table, visit func(key, value []byte) error) error {
	for _, key := range m {
		if t != kv.Meta {
			break
		}
		if err := visit([]byte(key), []byte("stored")); err != nil {
			return err
		}
	}
	return nil
}

func TestTheNoteOfLacksIsSignedOnceAndInOrder(t *testing.T) {
	for _, store := range []metaKeys{{}, {"a"}, {"z"}, {"a", "z"}, {"a", string(lacksKey), "z"}} {
		sum := func(lacks ...status.Lack) format.Hash {
			var keys []string
			sum, err := HashDump(Noting(store, lacks), format.Hash{}, 0, nil, func(w kv.Write) error { keys = append(keys, string(w.Key)); return nil })
			if want := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(store), string(lacksKey))))); err != nil || !slices.Equal(keys, want) {
				t.Errorf("%q is dumped as %q: %v", store, keys, err)
			}
			return sum
		}
		if sum() == sum(status.Lack{Reason: status.Restored}) {
			t.Errorf("%q: the signature does not cover the note", store)
		}
	}
}

func FuzzLacks(f *testing.F) {
	f.Add(encodeLacks(nil))
	f.Add(encodeLacks([]status.Lack{{Reason: status.Behind, Device: format.DeviceID{1}, Count: 31}, {Reason: "of a later release"}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		lacks, err := decodeLacks(data)
		if err != nil {
			return
		}
		again, err := decodeLacks(encodeLacks(lacks))
		if err != nil || !slices.Equal(lacks, again) || slices.ContainsFunc(lacks, func(l status.Lack) bool { return l.Count < 0 }) {
			t.Fatalf("%v is read back as %v: %v", lacks, again, err)
		}
	})
}
