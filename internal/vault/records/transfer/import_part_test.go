package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestTheFirstBodiesOfALargeImportShowNoOldPassword(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	entry := transfer.Entry{Path: "bank", Fields: map[string]string{"password": "present"}}
	for i := range 10 {
		entry.History = append(entry.History, transfer.Past{int64(i + 1), map[string]string{"password": fmt.Sprint(i, strings.Repeat("-", 100<<10))}})
	}
	d.Load(entry)
	recordstest.Equal(t, "it takes several bodies", len(d.Batches) > 1, true)
	for n := range d.Batches {
		for _, e := range transfer.Export(recordstest.Load(t, d.Batches[:n+1])) {
			recordstest.Equal(t, "the password", fmt.Sprintf("%.10s", e.Fields["password"]), "present")
		}
	}
}
