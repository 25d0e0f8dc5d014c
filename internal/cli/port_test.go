package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAnExportThatImportWouldRefuseIsRefused(t *testing.T) {
	t.Parallel()
	// An import counts the memory that objects take, so this is the least text that passes its limit.
	err := checkImportable(func(w io.Writer, _ []byte) error {
		_, err := io.WriteString(w, `{"format": "keystead", "version": 1, "entries": [`+strings.Repeat("{},", 9<<20)+`{}]}`)
		return err
	})
	if f, _ := errors.AsType[failure](err); !strings.Contains(f.hint, "--split") || !strings.Contains(err.Error(), "1 GiB") {
		t.Errorf("the refusal is %v, with the hint %q", err, f.hint)
	}
}
