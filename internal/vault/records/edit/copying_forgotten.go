package edit

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A snapshot of an earlier release keeps ten old values of a field. Beyond those, nothing names the value that a later one descends from.
// But a value that the snapshot has seen and lacks was replaced or purged, and a purge takes the record's creation
// too. So if that is still there, and the field has one write, the line from the missing value ends in that write.

// EarlierFolder is what was alive in the snapshots of a store that is handed over.
type EarlierFolder struct {
	*records.State
	// Saw reports whether those were made with knowledge of a revision.
	Saw func(records.Origin) bool
	// Doubts, if not nil, reports whether they may have been, where Saw cannot tell.
	Doubts func(records.Origin) bool

	met map[codec.Family]bool // remembers for withoutUnsafePast
}

// replacedBy lists the changes of s whose live writes one of the folder's has replaced there.
func (f EarlierFolder) replacedBy(s *records.State, c *records.Change) (ids []codec.ChangeID) {
	own, ours := f.Change(c.ID()), s.Family(codec.FamilyOf(c.Header().Record))
	if own == nil || ours == nil {
		return nil
	}
	writes := map[string]int{}
	for twin := range f.Members(f.Twin(own.Header().Record)) {
		for _, live := range twin.Live() {
			for _, w := range live.AppendLive(nil) {
				writes[w.Key]++
			}
		}
	}
	inDoubt := func(w records.Write) bool {
		mine, _ := own.Find(w.Key)
		return mine.Of == nil || mine.Dead() || writes[w.Key] > 1
	}
	for twin := range s.Members(ours) {
		for _, old := range twin.Live() {
			// A parent loses every write to a key of its child's, so all of those must be sure.
			struck := slices.DeleteFunc(old.AppendLive(nil), func(w records.Write) bool { _, has := c.Find(w.Key); return !has })
			if old.ID() != c.ID() && len(struck) > 0 && !slices.ContainsFunc(struck, inDoubt) && f.Saw(old.Source().Origin) && f.NeverPurged(old) {
				ids = append(ids, old.ID())
			}
		}
	}
	slices.SortFunc(ids, func(a, b codec.ChangeID) int { return slices.Compare(a[:], b[:]) })
	return ids
}

// A folder's old values are handed over with its present ones, as they would be if it still had the edits. Each arrives
// alive and is replaced by the next, so it may go only if that one does too.

// withoutUnsafePast returns a bare change without its old values, if s has had part of their line from another snapshot.
// What replaces them may then not be copied again.
func (f *EarlierFolder) withoutUnsafePast(s *records.State, c *records.Change) []byte {
	own := f.Change(c.ID())
	if own == nil || own.DeadWrites()&^c.DeadWrites() == 0 {
		return c.Raw()
	}
	id := codec.FamilyOf(own.Header().Record)
	if _, known := f.met[id]; !known {
		if f.met == nil {
			f.met = map[codec.Family]bool{}
		}
		f.met[id] = false
		for twin := range f.Members(f.Twin(own.Header().Record)) {
			f.met[id] = f.met[id] || slices.ContainsFunc(slices.Collect(twin.All()), s.HasHeardOf)
		}
	}
	if f.met[id] {
		return c.Without(own.DeadWrites())
	}
	return c.Raw()
}
