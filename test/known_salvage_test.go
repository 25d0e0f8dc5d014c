package keystead_test

import (
	"errors"
	"slices"

	"keystead.example/keystead"
)

// findable fails unless a value is in a record's history, or held.
func (w *world) findable(d *device, path, value string) error {
	past, err := d.History(path)
	w.ok(err)
	held, err := d.Held()
	w.ok(err)
	if !slices.ContainsFunc(slices.Concat(past, held), func(v keystead.Value) bool { return v.Value == value }) {
		return errors.New("the value is neither in the history nor held")
	}
	return nil
}
