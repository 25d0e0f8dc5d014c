package records

import (
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// Families merge apart from each other. So a program that reads one record and ends need merge only those that have ever
// named its path. Finding them reads each change's keys, but hashes, checks and indexes none of the others.

// Narrow merges only the records that one read needs, as LoadPath does, or returns nil.
type Narrow func([]Base, []Batch) *State

// sieve picks the families to merge.
type sieve struct {
	paths    []string // in their normal spelling
	hosts    []string // it also picks the families that have ever had an address at one of these, or a pattern
	families map[codec.Family]bool
	chosen   bool // all of them have been found
	// tangled says that a change goes by an ID which is only claimed, and so may bear on another family, or that a part cannot be read alone.
	tangled bool
	// lowest and highest bound the families that it has been shown.
	lowest, highest codec.Family
}

// LoadPath is Load for a State that can answer Get, HeldAt and Origins for one path, and MovedTo, Purges and Newer. It returns nil if that takes a full merge.
func LoadPath(bases []Base, batches []Batch, path string) *State {
	return loadNarrow(bases, batches, []string{path}, nil)
}

// maxSitePaths is the number of a site's records from which sifting by their paths is no quicker than a full merge.
const maxSitePaths = 64

// LoadSite is LoadPath for a State that can also answer Logins for one page.
func LoadSite(bases []Base, batches []Batch, page site.Page) *State {
	found := loadNarrow(bases, batches, nil, page.Hosts())
	if found == nil {
		return nil
	}
	// A login's name and doubts depend on the other records at its path.
	var paths []string
	for _, host := range append(page.Hosts(), anyHost) {
		for _, r := range found.indexedSites()[host] {
			paths = append(paths, r.path)
		}
	}
	if paths = slices.Compact(slices.Sorted(slices.Values(paths))); len(paths) == 0 {
		return found
	} else if len(paths) > maxSitePaths {
		return nil
	}
	return loadNarrow(bases, batches, paths, nil)
}

func loadNarrow(bases []Base, batches []Batch, paths, hosts []string) *State {
	// The names of records that have no path to themselves depend on others.
	if len(bases) > 1 || slices.ContainsFunc(paths, func(path string) bool { return path == "" || path == NamelessPath || strings.Contains(path, "~") }) {
		return nil
	}
	bases = slices.Clone(bases)
	wanted := sieve{hosts: hosts}
	for _, path := range paths {
		wanted.paths = append(wanted.paths, names.Normal(path))
	}
	only := choose(bases, batches, wanted)
	if only.tangled {
		return nil
	}
	var some []Batch
	for _, b := range batches {
		if only.mayWant(b.Body) {
			b.only = only
			some = append(some, b)
		}
	}
	s, _, err := Hindsight{}.begin(bases, some, only)
	if err != nil {
		return nil
	}
	s.Complete()
	return s
}

// choose finds the families that a sieve picks, on all processors. It leaves a base only the parts that may bear on them.
func choose(bases []Base, batches []Batch, empty sieve) *sieve {
	var parts [][]byte
	for _, base := range bases {
		if parts = base.Parts; parts == nil {
			parts = [][]byte{base.Snapshot}
		}
	}
	each := make([]sieve, len(parts)+len(batches))
	parallel.Share(each, len(each), func(share iter.Seq2[int, sieve]) {
		for i := range share {
			v := &each[i]
			if v.paths, v.hosts, v.lowest = empty.paths, empty.hosts, math.MaxUint32; i < len(parts) {
				v.readPart(parts[i])
			} else {
				v.mayWant(batches[i-len(parts)].Body)
			}
		}
	})
	all := &sieve{families: map[codec.Family]bool{codec.FamilyOf(NotesRecord): true, codec.FamilyOf(StubsRecord): true}, chosen: true}
	for _, v := range each {
		maps.Copy(all.families, v.families)
		all.tangled = all.tangled || v.tangled
	}
	var wanted [][]byte
	families := slices.Sorted(maps.Keys(all.families))
	for i, part := range parts {
		if at, _ := slices.BinarySearch(families, each[i].lowest); i == 0 || at < len(families) && families[at] <= each[i].highest {
			wanted = append(wanted, part)
		}
	}
	for i := range bases {
		bases[i].Snapshot, bases[i].Parts = nil, wanted
	}
	return all
}

func (v *sieve) readPart(part []byte) {
	s := &State{only: v, gone: map[codec.ChangeID]struct{}{}}
	if _, err := s.readSnapshot(Base{Snapshot: part}); err != nil {
		v.tangled = true
	}
	if len(s.gone)+len(s.tombstones)+len(s.lacks) > 0 {
		v.lowest, v.highest = 0, math.MaxUint32
	}
}

// wants reports whether to merge a change, which may be malformed. A nil sieve wants all, and one that is still choosing none.
func (v *sieve) wants(c *Change) bool {
	if v == nil {
		return true
	}
	r := codec.Reader{Rest: c.raw}
	h := r.Header()
	if v.chosen {
		return v.families[codec.FamilyOf(h.Record)]
	}
	v.tangled = v.tangled || c.unproven || c.alias != nil
	v.lowest, v.highest = min(v.lowest, codec.FamilyOf(h.Record)), max(v.highest, codec.FamilyOf(h.Record))
	for range h.Count {
		if w := r.Cell(); w.Key == codec.KeyPurge || w.Value != "" && (v.mayName(w.Hint()) || v.mayFill(w)) {
			if v.families == nil {
				v.families = map[codec.Family]bool{}
			}
			v.families[codec.FamilyOf(h.Record)] = true
		}
	}
	return false
}

// mayName reports whether a path is one that is wanted, or could be the name of a rival for that.
func (v *sieve) mayName(path string) bool {
	if path == "" || len(v.paths) == 0 {
		return false
	}
	path, _, _ = strings.Cut(names.Normal(path), "~")
	return slices.Contains(v.paths, path)
}

func (v *sieve) mayFill(w codec.Cell) bool {
	if v.hosts == nil || w.Key == "" { // The change has not been checked.
		return false
	}
	host := indexedHost(w)
	return host == anyHost || host != "" && slices.Contains(v.hosts, host)
}

func (v *sieve) mayWant(body []byte) (wanted bool) {
	if len(body) < codec.BodyStart || body[0] != codec.Version {
		return true // The merge knows what to make of it.
	}
	v.tangled = v.tangled || codec.IsBare(body[1])
	for r := (codec.Reader{Rest: body[codec.BodyStart:]}); len(r.Rest) > 0 && !wanted; {
		wanted = v.wants(&Change{raw: r.List(1)})
	}
	return wanted
}
