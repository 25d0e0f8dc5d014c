package records

import "slices"

// preview returns a copy of some records' families, as they would be shown once some bodies of a draft had been applied.
func (s *State) preview(some []*record, bodies []Body) *State {
	p := &State{
		records: map[uint64]*record{}, changes: map[changeID]*change{}, waiting: map[changeID][]*change{},
		aliases: map[changeID][]*change{}, paths: map[string][]*record{},
	}
	for _, r := range some {
		if p.records[r.id] != nil {
			continue
		}
		for m := range s.members(r) {
			twin := p.newRecord(m.id)
			twin.erased = m.erased
			for c := range m.all() {
				same := *c
				same.next, twin.changes, p.changes[c.id] = twin.changes, &same, &same
				if c.alias != nil {
					p.aliases[*c.alias] = append(p.aliases[*c.alias], &same)
				}
			}
			twin.live = slices.Collect(twin.all())
		}
		p.refresh(p.records[r.id])
	}
	for _, b := range bodies {
		p.Apply(Batch{Body: b.Data})
	}
	return p
}
