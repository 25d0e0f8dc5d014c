package cli

import (
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/vault/records"
)

func TestAnExportWithMoreAttachmentsThanAVaultTakesIsRefusedOrSplit(t *testing.T) {
	t.Parallel()
	entries := make([]keystead.Entry, records.MaxChunks+1)
	for i := range entries {
		entries[i].Files = []keystead.File{{Name: "key", Data: []byte{1}}}
	}
	if e, err := planExport(keystead.Exported{Entries: entries[1:]}, "json", false); err != nil || len(e.Parts) != 1 {
		t.Errorf("a full vault is not one part: %v", err)
	}
	_, err := planExport(keystead.Exported{Entries: entries}, "json", false)
	if f, _ := errors.AsType[exit.Failure](err); !strings.Contains(f.Hint, "--split") {
		t.Errorf("the refusal is %v, with the hint %q", err, f.Hint)
	}
	if e, err := planExport(keystead.Exported{Entries: entries}, "json", true); err != nil || len(e.Parts) != 2 || len(e.Parts[0]) != records.MaxChunks {
		t.Errorf("split, it is not a full part and another: %v", err)
	}
}
