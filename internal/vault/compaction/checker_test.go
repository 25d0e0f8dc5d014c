package compaction

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
)

// The author of a checkpoint may have had to do without an edit that a concurrent checkpoint has brought here.
func TestACheckpointMayLackWhatItsInputsGaveUp(t *testing.T) {
	whole, err := records.Load(nil, nil)
	lacking, also := records.Load(nil, nil)
	if err != nil || also != nil {
		t.Fatal(err, also)
	}
	lacking.DoWithout([]format.Ref{{Seq: 1}})
	input := func(op format.Op) []*checkpoint.Checkpoint {
		return []*checkpoint.Checkpoint{{Act: &trust.Act{Revision: &format.Revision{Header: format.Header{Op: &op}}}}}
	}
	gaveUp := input(format.Op{Without: []format.Ref{{Seq: 1}}})
	if !lackedMore(gaveUp, whole, lacking) {
		t.Error("an honest lack has no excuse")
	}
	if lackedMore(input(format.Op{}), whole, lacking) || lackedMore(gaveUp, lacking, lacking) {
		t.Error("a difference is excused that no given-up edit explains")
	}
}
