package replica_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

// rot flips a bit of a chunk on the device's disk.
func (d *device) rot(h format.Hash) {
	data, err := d.disk.Get(kv.Chunks, h[:])
	d.vault.ok(err)
	data = bytes.Clone(data)
	data[len(data)/2] ^= 1
	d.disk.Apply(kv.Write{Table: kv.Chunks, Key: h[:], Value: data})
}

func TestARottedIndexIsFetchedAgainAndCostsNoAttachment(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 2)
	const each = format.MaxChunksPerCheckpoint/2 + 20
	all[0].put("secret")
	meet(all...)
	chunks := slices.Concat(all[0].importFiles(each), all[1].importFiles(each))
	meet(all...)
	all[0].fetchAll(all[1])
	all[1].fetchAll(all[0])
	all[0].edit(func(s *records.State) (records.Draft, error) { return s.Purge(v.wall, rand.Reader, "secret") })
	all[0].WriteCheckpoint()
	all[0].commit()
	meet(all...)

	least := slices.MinFunc(chunks, format.Hash.Compare)
	v.ok(all[1].disk.Clone().Scan(kv.Chunks, func(key, data []byte) error {
		if bytes.HasPrefix(data, least[:]) {
			all[1].rot(format.Hash(key))
		}
		return nil
	}))
	d := all[1].reopened()
	if missing, strays := d.MissingChunks(), d.Strays(); len(missing) != 1 || len(strays) > 0 {
		t.Fatalf("it asks for %d chunks, and would drop %d", len(missing), len(strays))
	}
	d.fetchAll(all[0])
	if _, err := d.Records(); err != nil || len(d.Strays()) > 0 || d.FindRot() != nil {
		t.Errorf("it is not repaired (%v)", err)
	}
}
