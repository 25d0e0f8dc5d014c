package records

import "slices"

// A snapshot of an earlier release keeps ten old values of a field. Beyond those, nothing names the value that a later one descends from.
// But a value that the snapshot has seen and lacks was replaced or purged, and a purge takes the record's creation
// too. So if that is still there, and the field has one write, the line from the missing value ends in that write.

// Folder is what was alive in the snapshots of a store that is handed over.
type Folder struct {
	*State
	// Saw reports whether those were made with knowledge of a revision.
	Saw func(Origin) bool
	// Doubts, if not nil, reports whether they may have been, where Saw cannot tell.
	Doubts func(Origin) bool

	met map[family]bool // remembers for withoutUnsafePast
}

// replacedBy lists the changes of s whose live writes one of the folder's has replaced there.
func (f Folder) replacedBy(s *State, c *change) (ids []changeID) {
	own, ours := f.changes[c.id], s.families[familyOf(c.header().record)]
	if own == nil || ours == nil {
		return nil
	}
	writes := map[string]int{}
	for twin := range f.members(f.records[own.header().record]) {
		for _, live := range twin.live {
			for _, w := range live.appendLive(nil) {
				writes[w.key]++
			}
		}
	}
	inDoubt := func(w write) bool {
		mine, _ := own.find(w.key)
		return mine.of == nil || mine.dead() || writes[w.key] > 1
	}
	for twin := range s.members(ours) {
		for _, old := range twin.live {
			// A parent loses every write to a key of its child's, so all of those must be sure.
			struck := slices.DeleteFunc(old.appendLive(nil), func(w write) bool { _, has := c.find(w.key); return !has })
			if old.id != c.id && len(struck) > 0 && !slices.ContainsFunc(struck, inDoubt) && f.Saw(old.src.Origin) && f.neverPurged(old) {
				ids = append(ids, old.id)
			}
		}
	}
	slices.SortFunc(ids, func(a, b changeID) int { return slices.Compare(a[:], b[:]) })
	return ids
}

// neverPurged reports whether the folder still has the creation of the record that a change was made to.
func (f Folder) neverPurged(c *change) bool {
	h := c.header()
	r := f.records[h.record]
	return r != nil && slices.ContainsFunc(r.heads(nil).of(keyCreated), func(w write) bool { return w.creates() && w.of.header().clock <= h.clock })
}
