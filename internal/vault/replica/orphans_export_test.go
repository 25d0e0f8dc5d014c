package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// HoldOrphan stands for the reading of an abandoned slot that has an edit without its parents.
func (r *Replica) HoldOrphan(rev *format.Revision) { r.carried.Hold(rev, false) }

// LastEdit returns this device's latest.
func (r *Replica) LastEdit(tb testing.TB) *format.Revision {
	chain := r.local.Graph.Chain(r.local.ID)
	rev, err := format.ParseRevision(r.local.Vault, r.Enclose(new(format.Letter), nil, chain[len(chain)-1:]).Revisions[0])
	if err != nil || rev.Kind != format.Edit {
		tb.Fatalf("no edit: %v", err)
	}
	return rev
}
