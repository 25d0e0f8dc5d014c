package edit

import (
	"fmt"
	"strings"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// ListedFile is one version of an attachment.
type ListedFile struct {
	Path, Name string
	File       records.File
}

// FileWithID returns the attachment that Choose would make current if it were given this ID.
func FileWithID(s *records.State, id string) (ListedFile, error) {
	found, err := values(s, []string{id})
	if err != nil {
		return ListedFile{}, err
	}
	for record, writes := range found {
		if r, w := s.Shown(record), writes[0]; w.Key[0] == codec.TagFile && !w.Unset() {
			return ListedFile{strings.Clone(r.Path()), strings.Clone(w.Key[1:]), r.Heads(nil).Of(w.Key).File(w)}, nil
		}
	}
	return ListedFile{}, fmt.Errorf("an attachment with the ID %q: %w", id, records.ErrNotFound)
}
