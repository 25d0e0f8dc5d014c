package records

import (
	"strings"

	"keystead.example/keystead/internal/names"
)

// Families merge apart from each other. So a program that reads one record and ends need merge only those that have ever
// named its path. Finding them reads each change's keys, but hashes, checks and indexes none of the others.

// sieve picks the families to merge.
type sieve struct {
	path     string // in its normal spelling
	families map[family]bool
	chosen   bool // all of them have been found
	// tangled says that a change goes by an ID which is only claimed, and so may bear on another family.
	tangled bool
}

// LoadPath is Load for a State that can answer Get, HeldAt and Origins for one path, and MovedTo, Purges and Newer. It returns nil if that takes a full merge.
func LoadPath(bases []Base, batches []Batch, path string) *State {
	// The names of records that have no path to themselves depend on others.
	if len(bases) > 1 || path == namelessPath || strings.Contains(path, "~") {
		return nil
	}
	only := &sieve{path: names.Normal(path), families: map[family]bool{familyOf(notesRecord): true}}
	if _, _, err := join(bases, new(doubt), only); err != nil {
		return nil
	}
	for _, b := range batches {
		only.mayWant(b.Body)
	}
	if only.chosen = true; only.tangled {
		return nil
	}
	var wanted []Batch
	for _, b := range batches {
		if only.mayWant(b.Body) {
			b.only = only
			wanted = append(wanted, b)
		}
	}
	s, _, err := Hindsight{}.begin(bases, wanted, only)
	if err != nil {
		return nil
	}
	s.Complete()
	return s
}

// wants reports whether to merge a change, which may be malformed. A nil sieve wants all, and one that is still choosing none.
func (v *sieve) wants(c *change) bool {
	if v == nil {
		return true
	}
	r := reader{rest: c.raw}
	h := r.header()
	if v.chosen {
		return v.families[familyOf(h.record)]
	}
	v.tangled = v.tangled || c.unproven || c.alias != nil
	for range h.count {
		if w := r.cell(); w.key == keyPurge || w.value != "" && v.mayName(w.hint()) {
			v.families[familyOf(h.record)] = true
		}
	}
	return false
}

// mayName reports whether a path is the one wanted, or could be the name of a rival for that.
func (v *sieve) mayName(path string) bool {
	if path == "" {
		return false
	}
	rest, ok := strings.CutPrefix(names.Normal(path), v.path)
	return ok && (rest == "" || rest[0] == '~')
}

func (v *sieve) mayWant(body []byte) (wanted bool) {
	if len(body) < bodyStart || body[0] != version {
		return true // The merge knows what to make of it.
	}
	v.tangled = v.tangled || isBare(body[1])
	for r := (reader{rest: body[bodyStart:]}); len(r.rest) > 0 && !wanted; {
		wanted = v.wants(&change{raw: r.list(1)})
	}
	return wanted
}
