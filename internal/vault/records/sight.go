package records

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// The parents of a record's changes say which name and site each secret was saved with. A move, a follower and an undone purge
// write the changes anew, under parents that only order the values of each key. So they add a note of what each copy's
// author had seen. Only the pairing of a login's values reads that note: it replaces no write.

// sightSize is how many bytes of a change's ID a note has.
const sightSize = 8

type sightID [sightSize]byte

func sightIDOf(id codec.ChangeID) sightID { return sightID(id[:sightSize]) }

// notedSight returns the parents that a record's notes give some of its changes. An acceptance stands for its held change, which
// a snapshot forgets.
func (r *Merged) notedSight() map[*Change][]*Change {
	notes := r.Heads(nil).Of(codec.KeySight)
	if len(notes) == 0 {
		return nil
	}
	byID, parents := map[sightID][]*Change{}, map[*Change][]*Change{}
	for c := range r.All() {
		byID[sightIDOf(c.id)] = append(byID[sightIDOf(c.id)], c)
		if held, ok := c.Accepts(); ok {
			byID[sightIDOf(held)] = append(byID[sightIDOf(held)], c)
		}
	}
	for _, note := range notes {
		for pair := range slices.Chunk([]byte(note.Value), 2*sightSize) {
			if len(pair) < 2*sightSize {
				break
			}
			for _, c := range byID[sightID(pair)] {
				parents[c] = append(parents[c], byID[sightID(pair[sightSize:])]...)
			}
		}
	}
	return parents
}

// Sight is what the author of each of a record's changes had seen.
type Sight struct {
	b branches
	// Crossed is the record's CrossedNote, if it has one.
	Crossed []codec.Cell
}

// SightOf returns that of a record.
func (s *State) SightOf(r *Merged) Sight {
	sight := Sight{b: s.ancestryOf(r)}
	if note, isCrossed := s.CrossedNote(r); isCrossed {
		sight.Crossed = []codec.Cell{note}
	}
	return sight
}

// Copies lists the changes that stand for each of a record's old ones.
type Copies map[*Change][]codec.ChangeID

// Add notes that the change with an ID has a write of an old one.
func (all Copies) Add(old *Change, id codec.ChangeID) {
	if !slices.Contains(all[old], id) {
		all[old] = append(all[old], id)
	}
}

// Notes returns the writes that give some new copies the sight of their originals. Earlier has copies that were made before.
func (s Sight) Notes(made, earlier Copies) (notes []codec.Cell) {
	var pairs []byte
	for _, old := range slices.SortedFunc(maps.Keys(made), NewestFirst) {
		seen := s.nearestCopies(old, made, earlier)
		ring := made[old] // The parts of one change have seen each other.
		for i, id := range ring {
			pairs = append(append(pairs, id[:sightSize]...), ring[(i+1)%len(ring)][:sightSize]...)
		}
		for _, id := range seen {
			pairs = append(append(pairs, ring[0][:sightSize]...), id[:sightSize]...)
		}
	}
	for some := range slices.Chunk(pairs, codec.MaxValue) {
		notes = append(notes, codec.Cell{Key: codec.KeySight, Value: string(some)})
	}
	return notes
}

// nearestCopies returns the copies of what a change's author had seen. It goes on past the changes that have no new copy,
// since no note may say what those had seen.
func (s Sight) nearestCopies(of *Change, made, earlier Copies) (ids []codec.ChangeID) {
	seen := map[*Change]bool{of: true}
	for todo := []*Change{of}; len(todo) > 0; todo = todo[1:] {
		c := todo[0]
		if ids = append(ids, earlier[c]...); c != of && made[c] != nil {
			ids = append(ids, made[c][0])
			continue
		}
		for _, p := range slices.Concat(s.b.parents[c], s.b.accepted[c]) {
			if !seen[p] {
				seen[p], todo = true, append(todo, p)
			}
		}
	}
	return ids
}
