package compaction_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAVaultWithMoreChunksThanAHeaderNamesErasesAPurgeAndNoAttachment(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	v, all := replicatest.NewVault(t, 2)
	const each = format.MaxChunksPerCheckpoint/2 + 20
	all[0].Put("secret")
	replicatest.Meet(all...)
	chunks := slices.Concat(all[0].ImportFiles(each), all[1].ImportFiles(each))
	replicatest.Meet(all...)
	all[0].FetchAll(all[1])
	all[1].FetchAll(all[0])
	for _, path := range []string{"secret", all[1].Self().Name + "/0"} {
		all[0].Edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.Wall, rand.Reader, path) })
		all[0].Background.WriteCheckpoint()
		all[0].Step()
		replicatest.Meet(all...)
	}
	purged, kept := chunks[len(chunks)/2:][:10], slices.Delete(slices.Clone(chunks), len(chunks)/2, len(chunks)/2+10)

	newcomer, _ := all[1].Invite("newcomer")
	replicatest.Meet(all[1], newcomer)
	if !newcomer.Wanted.HasChunksFor(newcomer.Peer(all[1])) {
		t.Error("the newcomer does not know where to fetch the attachments")
	}
	newcomer.FetchAll(all[1])
	v.Wall += time.Hour.Milliseconds()
	for _, d := range append(all, newcomer) {
		d = d.Reopened()
		v.OK(d.Eraser.EmptyAttic()) // which no longer keeps any chunk
		d.Step()
		if d.ExpectQuiet(); d.Horizon.StoresFinalHistory() || slices.ContainsFunc(purged, d.Wanted.HoldsChunk) {
			t.Errorf("%s has not erased the purges", d.Self().Name)
		}
		if slices.ContainsFunc(kept, func(h format.Hash) bool { return !d.Wanted.HoldsChunk(h) }) {
			t.Errorf("%s has lost an attachment", d.Self().Name)
		}
	}
}
