package replica_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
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
	all[0].edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.wall, rand.Reader, "secret") })
	all[0].Aside.WriteCheckpoint()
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
	if missing, strays := d.Stock.MissingChunks(), d.Stock.Strays(); len(missing) != 1 || len(strays) > 0 {
		t.Fatalf("it asks for %d chunks, and would drop %d", len(missing), len(strays))
	}
	d.fetchAll(all[0])
	if _, err := d.Records(); err != nil || len(d.Stock.Strays()) > 0 || d.FindRot() != nil {
		t.Errorf("it is not repaired (%v)", err)
	}
}

func (d *device) storedChunks() (chunks []format.Hash) {
	d.vault.ok(d.disk.Sizes(kv.Chunks, func(key []byte, _ int) {
		if len(key) == len(format.Hash{}) {
			chunks = append(chunks, format.Hash(key))
		}
	}))
	return chunks
}

func TestAVaultWithAForkedChainOpensWhicheverChunkRots(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 3)
	meet(all...)
	restored := all[2].reopened()
	all[2].put("one")
	all[2].tell(all[0])
	restored.put("other")
	restored.tell(all[1])
	meet(all[:2]...)
	all[0].purgeAndWaitWith(all[1])
	for _, h := range all[0].storedChunks() {
		d := all[0].reopened()
		d.rot(h)
		d = d.reopened()
		_ = d.FindRot()
		d.fetchAll(all[1])
		d = d.reopened()
		_, err := d.Records()
		v.ok(errors.Join(err, d.FindRot()))
	}
}

func TestAnUnsharedCheckpointWithARottedIndexIsReplacedOnce(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 2)
	const each = format.MaxChunksPerCheckpoint/2 + 20
	meet(all...)
	chunks := slices.Concat(all[0].importFiles(each), all[1].importFiles(each))
	meet(all...)
	all[0].fetchAll(all[1])
	all[0].put("secret")
	all[0].purge("secret")
	all[0].Aside.WriteCheckpoint()
	all[0].commit()
	least := slices.MinFunc(chunks, format.Hash.Compare)
	for _, h := range all[0].storedChunks() {
		if bytes.HasPrefix(all[0].ChunkData(h), least[:]) {
			all[0].rot(h)
		}
	}
	d := all[0].reopened()
	before := d.Graph().Top(d.ID())
	for range 3 {
		d.Aside.WriteCheckpoint()
		d.commit()
	}
	_, err := d.Records()
	if v.ok(errors.Join(err, d.FindRot())); d.Graph().Top(d.ID()) != before+1 || len(d.Stock.Strays()) > 0 {
		t.Errorf("it has written %d checkpoints, and would drop %d chunks", d.Graph().Top(d.ID())-before, len(d.Stock.Strays()))
	}
}
