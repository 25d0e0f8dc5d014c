package edit

import (
	"fmt"
	"io"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// inFolder returns the records outside the trash that lie under a folder, in order of path.
func inFolder(s *records.State, folder string) ([]records.Named, error) {
	found := s.InOrder(func(r *records.Merged) bool {
		_, inside := names.InFolder(r.Path(), folder)
		return inside && r.Active()
	})
	if len(found) == 0 {
		return nil, fmt.Errorf("folder %q %w", folder, records.ErrNotFound)
	}
	return found, nil
}

// MoveFolder drafts moving all that lies under one folder to the same place under another, or to the
// top if that is "". The trash stays where it is.
func MoveFolder(s *records.State, now int64, random io.Reader, from, to string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		moving, err := inFolder(s, from)
		if err != nil {
			return err
		}
		prefix := ""
		if to != "" {
			prefix = strings.TrimSuffix(to, "/") + "/"
		}
		if _, inside := names.InFolder(prefix, from); inside {
			return fmt.Errorf("%w move: the folder %q cannot go into itself", records.ErrInvalid, from)
		}
		for _, r := range moving {
			rest, _ := names.InFolder(r.Path(), from)
			path := names.Normal(prefix + rest)
			if err := codec.CheckName("path", path, records.MaxPath); err != nil {
				return err
			}
			if _, vacated := names.InFolder(path, from); !vacated && s.Lookup(path).Active() {
				return records.ExistsError(path)
			}
			e.Change(r.Merged, []Staged{Over(r.Heads(nil), codec.Cell{Key: codec.KeyPath, Value: path})}, nil)
		}
		return nil
	})
}

// DeleteFolder drafts moving all that lies under a folder to the trash.
func DeleteFolder(s *records.State, now int64, random io.Reader, folder string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		found, err := inFolder(s, folder)
		for _, r := range found {
			e.Change(r.Merged, []Staged{Over(r.Heads(nil), codec.StateCell(codec.StateTrashed))}, nil)
		}
		return err
	})
}
