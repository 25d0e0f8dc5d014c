package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheFirstBodiesOfALargeImportShowNoOldPassword(t *testing.T) {
	d := newDevice(t, 1)
	entry := Entry{Path: "bank", Fields: map[string]string{"password": "present"}}
	for i := range 10 {
		entry.History = append(entry.History, Past{int64(i + 1), map[string]string{"password": fmt.Sprint(i, strings.Repeat("-", 100<<10))}})
	}
	d.load(entry)
	equal(t, "it takes several bodies", len(d.batches) > 1, true)
	for n := range d.batches {
		for _, e := range load(t, d.batches[:n+1]).Export() {
			equal(t, "the password", fmt.Sprintf("%.10s", e.Fields["password"]), "present")
		}
	}
}
