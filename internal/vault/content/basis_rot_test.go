package content_test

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
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestARottedIndexIsFetchedAgainAndCostsNoAttachment(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 2)
	const each = format.MaxChunksPerCheckpoint/2 + 20
	all[0].Put("secret")
	replicatest.Meet(all...)
	chunks := slices.Concat(all[0].ImportFiles(each), all[1].ImportFiles(each))
	replicatest.Meet(all...)
	all[0].FetchAll(all[1])
	all[1].FetchAll(all[0])
	all[0].Edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.Wall, rand.Reader, "secret") })
	all[0].Background.WriteCheckpoint()
	all[0].Step()
	replicatest.Meet(all...)

	least := slices.MinFunc(chunks, format.Hash.Compare)
	v.OK(all[1].Disk.Clone().Scan(kv.Chunks, func(key, data []byte) error {
		if isIndex := bytes.HasPrefix(data, least[:]); isIndex && len(key) == len(least) {
			all[1].Rot(format.Hash(key))
		} else if isIndex {
			all[1].Disk.Apply(kv.Write{Table: kv.Chunks, Key: key, Value: []byte("its spare has rotted too")})
		}
		return nil
	}))
	d := all[1].Reopened()
	if missing, strays := d.Wanted.MissingChunks(), d.Wanted.Strays(); len(missing) != 1 || len(strays) > 0 {
		t.Fatalf("it asks for %d chunks, and would drop %d", len(missing), len(strays))
	}
	d.FetchAll(all[0])
	if _, err := d.Records(); err != nil || len(d.Wanted.Strays()) > 0 || d.Readback.FindRot() != nil {
		t.Errorf("it is not repaired (%v)", err)
	}
}

func TestAnUnsharedCheckpointWithARottedIndexIsReplacedOnce(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 2)
	const each = format.MaxChunksPerCheckpoint/2 + 20
	replicatest.Meet(all...)
	chunks := slices.Concat(all[0].ImportFiles(each), all[1].ImportFiles(each))
	replicatest.Meet(all...)
	all[0].FetchAll(all[1])
	all[0].Put("secret")
	all[0].Purge("secret")
	all[0].Background.WriteCheckpoint()
	all[0].Step()
	least := slices.MinFunc(chunks, format.Hash.Compare)
	for _, h := range all[0].StoredChunks() {
		if bytes.HasPrefix(all[0].Readback.ChunkData(h), least[:]) {
			all[0].Rot(h)
		}
	}
	d := all[0].Reopened()
	before := d.Graph().Top(d.ID())
	for range 3 {
		d.Background.WriteCheckpoint()
		d.Step()
	}
	_, err := d.Records()
	if v.OK(errors.Join(err, d.Readback.FindRot())); d.Graph().Top(d.ID()) != before+1 || len(d.Wanted.Strays()) > 0 {
		t.Errorf("it has written %d checkpoints, and would drop %d chunks", d.Graph().Top(d.ID())-before, len(d.Wanted.Strays()))
	}
}
