package edit

import "keystead.example/keystead/internal/vault/records"

// CheckAgainstNoChange checks some bodies against a plan that writes nothing to a record.
func CheckAgainstNoChange(s *records.State, r *records.Merged, trashed bool, bodies []records.Body) error {
	return checkUndo(s, []*reverting{{s: s, r: r, heads: r.Heads(nil), trashed: trashed}}, bodies)
}
