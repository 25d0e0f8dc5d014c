package cli

import (
	"errors"
	"io"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/vault/records"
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

func TestAnExportWithMoreAttachmentsThanAVaultTakesIsRefusedOrSplit(t *testing.T) {
	t.Parallel()
	entries := make([]keystead.Entry, records.MaxChunks+1)
	for i := range entries {
		entries[i].Files = []keystead.File{{Name: "key", Data: []byte{1}}}
	}
	if parts, err := exportParts(entries[1:], "json", false); err != nil || len(parts) != 1 {
		t.Errorf("a full vault has %d parts: %v", len(parts), err)
	}
	_, err := exportParts(entries, "json", false)
	if f, _ := errors.AsType[failure](err); !strings.Contains(f.hint, "--split") {
		t.Errorf("the refusal is %v, with the hint %q", err, f.hint)
	}
	if parts, err := exportParts(entries, "json", true); err != nil || len(parts) != 2 || len(parts[0]) != records.MaxChunks {
		t.Errorf("split, it has %d parts: %v", len(parts), err)
	}
}
