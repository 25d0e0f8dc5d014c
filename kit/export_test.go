package kit

import (
	"io"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestAnExportThatImportWouldRefuseIsRefused(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	// An import counts the memory that objects take, so this is the least text that passes its limit.
	e := Export{Parts: make([][]keystead.Entry, 1), format: format{write: func(w io.Writer, _ []keystead.Entry, _ []byte) error {
		_, err := io.WriteString(w, `{"format": "keystead", "version": 1, "entries": [`+strings.Repeat("{},", 9<<20)+`{}]}`)
		return err
	}}}
	if err := e.checkImportable(); err == nil || !strings.Contains(err.Error(), "1 GiB") {
		t.Errorf("the refusal is %v", err)
	}
}
