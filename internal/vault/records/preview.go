package records

import (
	"keystead.example/keystead/internal/vault/records/codec"
)

// Preview returns a copy of some records' families, as they would be shown once some bodies of a draft had been applied.
func (s *State) Preview(some []*Merged, bodies []Body) *State {
	p := &State{
		records: map[uint64]*Merged{}, changes: map[codec.ChangeID]*Change{}, waiting: map[codec.ChangeID][]*Change{},
		aliases: map[codec.ChangeID][]*Change{}, paths: map[string][]*Merged{},
	}
	for _, r := range some {
		if p.records[r.id] != nil {
			continue
		}
		for m := range s.Members(r) {
			twin := p.newRecord(m.id)
			twin.erased = m.erased
			for c := range m.All() {
				same := *c
				p.changes[c.id] = &same
				twin.link(&same)
				if c.alias != nil {
					p.aliases[*c.alias] = append(p.aliases[*c.alias], &same)
				}
			}
		}
		p.refresh(p.records[r.id])
	}
	for _, b := range bodies {
		p.Apply(Batch{Body: b.Data})
	}
	return p
}
