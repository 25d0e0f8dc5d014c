package membership

import (
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
)

// Renames returns the stored acts that rename a device, whether they count or not.
func (r *Roster) Renames(m *Member) []*format.Revision {
	return slices.DeleteFunc(r.Of(format.Rename), func(a *format.Revision) bool { return *a.Op.Target != m.ID })
}

// FreeName returns a name like another, of at most limit bytes, that no paired device has.
func (r *Roster) FreeName(like string, limit int) string {
	return names.Free(like, limit, func(name string) bool {
		return slices.ContainsFunc(r.Members, func(m *Member) bool { return m.Paired() && names.Same(m.Name, name) })
	})
}

// followRenames gives each member its name. Acts ascend by hash, so of two renames that have crossed the same wins everywhere.
func (r *Roster) followRenames() {
	won := map[*Member]uint64{}
	for _, a := range r.byKind[format.Rename] {
		if m := r.byID[*a.Op.Target]; m != nil && !m.Paper && r.byID[a.Author] != nil && r.Counts(a) && a.Op.Generation >= won[m] {
			m.Name, won[m] = a.Op.Name, a.Op.Generation
		}
	}
}
