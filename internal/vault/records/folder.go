package records

import (
	"fmt"
	"io"
	"strings"

	"keystead.example/keystead/internal/names"
)

// inFolder returns the records outside the trash that lie under a folder, in order of path.
func (s *State) inFolder(folder string) ([]named, error) {
	found := s.inOrder(func(r *record) bool {
		_, inside := names.InFolder(r.path, folder)
		return inside && r.active()
	})
	if len(found) == 0 {
		return nil, fmt.Errorf("folder %q %w", folder, ErrNotFound)
	}
	return found, nil
}

// MoveFolder drafts moving all that lies under one folder to the same place under another, or to the
// top if that is "". The trash stays where it is.
func (s *State) MoveFolder(now int64, random io.Reader, from, to string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		moving, err := s.inFolder(from)
		if err != nil {
			return err
		}
		prefix := ""
		if to != "" {
			prefix = strings.TrimSuffix(to, "/") + "/"
		}
		if _, inside := names.InFolder(prefix, from); inside {
			return fmt.Errorf("%w move: the folder %q cannot go into itself", ErrInvalid, from)
		}
		for _, r := range moving {
			rest, _ := names.InFolder(r.record.path, from)
			path := names.Normal(prefix + rest)
			if err := checkName("path", path, MaxPath); err != nil {
				return err
			}
			if _, vacated := names.InFolder(path, from); !vacated && s.lookup(path).active() {
				return exists(path)
			}
			e.change(r.record, []staged{r.heads(nil).over(cell{key: keyPath, value: path})}, nil)
		}
		return nil
	})
}

// DeleteFolder drafts moving all that lies under a folder to the trash.
func (s *State) DeleteFolder(now int64, random io.Reader, folder string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		found, err := s.inFolder(folder)
		for _, r := range found {
			e.change(r.record, []staged{r.heads(nil).over(stateCell(stateTrashed))}, nil)
		}
		return err
	})
}
