package content

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func TestRunsNumberExactlyTheirRevisions(t *testing.T) {
	a, b := format.DeviceID{1}, format.DeviceID{2}
	refs := []format.Ref{{Author: a, Seq: 3}, {Author: a, Seq: 4}, {Author: a, Seq: 4, Hash: format.Hash{1}}, {Author: a, Seq: 6}, {Author: b, Seq: 1}}
	want := []format.Run{{Author: a, First: 3, Last: 4}, {Author: a, First: 6, Last: 6}, {Author: b, First: 1, Last: 1}}
	if got := RunsOf(refs); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
	refs = nil
	for i := range uint64(maxRuns + 1) {
		refs = append(refs, format.Ref{Author: a, Seq: 2 * (i + 1)})
	}
	if got := RunsOf(refs); got != nil {
		t.Errorf("%d runs stand for %d scattered revisions", len(got), len(refs))
	}
}
