package keystead

import (
	"context"
	"fmt"
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// ExportRemains is the last resort for a folder that Open refuses with ErrDamaged. It returns the records that the
// passphrase still opens there, always with a warning, and changes nothing.
func ExportRemains(ctx context.Context, o Options, passphrase []byte) (Exported, error) {
	v, err := newVault(ctx, o, false)
	if err != nil {
		return Exported{}, err
	}
	defer v.driver.Abort()
	s, chunk, err := v.driver.Glean(passphrase)
	if err != nil {
		return Exported{}, err
	}
	var all exportSurvey
	for _, survey := range all.begin(s) {
		for !survey.Step() {
		}
	}
	out := Exported{Warnings: []string{"this folder is too damaged to open, so any record may be missing, out of date, or a removed device's"}}
	if _, _, held := s.Counts(); held > 0 {
		out.Warnings = append(out.Warnings, "values that were held, or written after a removal, are left out")
	}
	return all.addTo(out, true, func(_ string, f transfer.NamedFile, w io.Writer) error {
		return f.Open(w, func(h format.Hash) ([]byte, error) {
			if data := chunk(h); data != nil {
				return data, nil
			}
			return nil, fmt.Errorf("%w: a chunk is lost", ErrDamaged)
		})
	})
}
