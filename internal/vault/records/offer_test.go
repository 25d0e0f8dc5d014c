package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// Any device can write any text in that field, so whatever is read as an offer must be safe to list and to choose.
func FuzzOffer(f *testing.F) {
	f.Add("keystead item 1\n+\"password\"\"two\\n\"\n-\"url2\"\"\"\n=\"url\"\"https://a.test\"\n")
	f.Add("keystead item 1\n+\"imported item\"\"\"\n")
	f.Add("keystead item 1\n\n")
	f.Fuzz(func(t *testing.T, text string) {
		offer, ok := records.ParseOffer(text)
		if !ok {
			return
		}
		again, _ := records.ParseOffer(offer.Encode())
		recordstest.Equal(t, "read again", again, offer)
		d, _ := recordstest.PairOf(t)
		d.ImportAsFormer("bank", nil, map[string]string{records.FieldOffer: text})
		recordstest.Present(t, d.State)
		d.Keep("bank", true)
		d.WantCounts(1, 0, 0)
	})
}
