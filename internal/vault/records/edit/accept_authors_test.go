package edit_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAnAcceptedValueKeepsItsAuthor(t *testing.T) {
	for _, authors := range []string{"x", "xy"} {
		owner, _ := recordstest.Pair(t)
		want := map[string]*format.DeviceID{"own": nil}
		for _, name := range []byte(authors) {
			d := recordstest.NewDevice(t, name)
			d.Receive(owner.Batches...)
			d.Set("site", "password", string(name))
			owner.Receive(recordstest.Hold(d.Batches, d.ID, 0)...)
			want[string(name)] = &d.ID
		}
		owner.Set("site", "password", "own")
		owner.AcceptAllHeld()
		for range 2 {
			got := map[string]*format.DeviceID{}
			for _, v := range owner.Conflicts()[0].Values {
				got[v.Value] = v.AcceptedOf
			}
			recordstest.Equal(t, "the authors", got, want)
			owner.Compact()
		}
		former := recordstest.Former(owner.State)
		for _, v := range recordstest.Moved(t, 20, former).Conflicts()[0].Values {
			if author := want[v.Value]; author != nil {
				recordstest.Equal(t, "the author after a move", v.Earlier, former.Name(*author))
			}
		}
	}
}
