package wanted_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAChunkThatAKillLeftBehindIsAStrayAndNoAttachmentIs(t *testing.T) {
	_, all := replicatest.NewVault(t, 1)
	laptop := all[0]
	attached := laptop.ImportFiles(10)
	begun := laptop.Wanted.PutChunk([]byte("the first part of another"))
	if laptop.Step(); len(laptop.Wanted.Strays()) > 0 {
		t.Error("an attachment could be dropped while it is being saved")
	}
	again := laptop.Reopened()
	if got := again.Wanted.Strays(); !slices.Equal(got, []format.Hash{begun}) {
		t.Errorf("the strays are %v, want %v", got, begun)
	}
	if again.Wanted.Abandon(append(attached, begun)); again.Wanted.HoldsChunk(begun) || !again.Wanted.HoldsChunk(attached[0]) {
		t.Error("the stray is kept, or an attachment is dropped")
	}
}
