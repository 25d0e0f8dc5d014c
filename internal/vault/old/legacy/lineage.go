package legacy

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Version is the version that this package reads.
const Version = 1

// name is all that a version-1 checkpoint keeps of an erased revision.
type name struct {
	author format.DeviceID
	seq    uint64
	digest format.Digest
}

func nameOf(r format.Ref) name { return name{r.Author, r.Seq, r.Hash.Short()} }

func namesOf(refs []format.Ref) []name {
	names := make([]name, len(refs))
	for i, r := range refs {
		names[i] = nameOf(r)
	}
	return names
}

// ref returns a reference that this package takes for the named revision. The end of its hash is zero.
func (n name) ref() format.Ref {
	r := format.Ref{Author: n.author, Seq: n.seq}
	copy(r.Hash[:], n.digest[:])
	return r
}

func (n name) compare(o name) int {
	return cmp.Or(n.author.Compare(o.author), cmp.Compare(n.seq, o.seq), bytes.Compare(n.digest[:], o.digest[:]))
}

// Lineage is what is known of the ancestry of version-1 revisions.
type Lineage struct {
	parents map[name][]name // empty for a revision whose parents are unknown
	// edits are the revisions that are known to be edits, and the bases and tips that stand for erased ones.
	edits map[name]bool
	// unnamed is the highest of the snapshots' for each author, as in Summary.
	unnamed map[format.DeviceID]uint64
}

// Trace gathers what seals and summaries show. Signed headers go before the word of a checkpoint.
func Trace(seals []*Seal, summaries []*Summary) *Lineage {
	l := &Lineage{map[name][]name{}, map[name]bool{}, map[format.DeviceID]uint64{}}
	for _, s := range seals {
		for _, rev := range s.Revisions {
			l.Add(rev)
		}
	}
	for _, s := range summaries {
		l.addSummary(s)
	}
	for _, s := range seals {
		for _, k := range s.Bases {
			l.AddBase(k)
		}
	}
	return l
}

// Add notes a revision's parents.
func (l *Lineage) Add(rev *format.Revision) {
	l.learn(nameOf(rev.Ref()), namesOf(rev.Parents))
	if rev.Kind == format.Edit {
		l.edits[nameOf(rev.Ref())] = true
	}
}

// AddBase notes a checkpoint, and the revisions that it names.
func (l *Lineage) AddBase(k *format.Revision) {
	l.Add(k)
	l.edits[nameOf(k.Ref())] = true
	l.addSummary(Summarize(k))
}

func (l *Lineage) addSummary(s *Summary) {
	for n, parents := range s.parents {
		l.learn(n, parents)
	}
	for _, n := range s.marked(merged) {
		l.edits[n] = true
	}
	for _, tip := range l.tipsOf(s.marked(covered | doubted)) {
		l.edits[nameOf(tip)] = true
	}
	for author, seq := range s.unnamed {
		l.unnamed[author] = max(l.unnamed[author], seq)
	}
}

// TooOld reports whether a revision's number is below those that some snapshot names.
func (l *Lineage) TooOld(r format.Ref) bool { return r.Seq < l.unnamed[r.Author] }

func (l *Lineage) learn(n name, parents []name) {
	if len(l.parents[n]) == 0 {
		l.parents[n] = parents
	}
}

// Knows reports whether a header or a checkpoint has named a revision.
func (l *Lineage) Knows(r format.Ref) bool {
	_, ok := l.parents[nameOf(r)]
	return ok
}

// Names is Knows for a revision of which only the hash is known.
func (l *Lineage) Names(h format.Hash) bool {
	for n := range l.parents {
		if n.digest == h.Short() {
			return true
		}
	}
	return false
}

// Edits returns an author's edits, ascending. Those that are erased count as one for each branch.
func (l *Lineage) Edits(author format.DeviceID) (edits []format.Ref) {
	for n := range l.edits {
		if n.author == author {
			edits = append(edits, n.ref())
		}
	}
	slices.SortFunc(edits, format.Ref.Compare)
	return edits
}

// Tips returns an author's revisions that none of its others is known to follow, ascending.
func (l *Lineage) Tips(author format.DeviceID) []format.Ref {
	var all []name
	for n := range l.parents {
		if n.author == author {
			all = append(all, n)
		}
	}
	return l.tipsOf(all)
}

// Frontier returns the tips of every author.
func (l *Lineage) Frontier() []format.Ref { return l.tipsOf(slices.Collect(maps.Keys(l.parents))) }

// AnyEdit reports whether one of the edits passes a test. They are as in Edits.
func (l *Lineage) AnyEdit(pass func(format.Ref) bool) bool {
	for n := range l.edits {
		if pass(n.ref()) {
			return true
		}
	}
	return false
}

// Highest returns those of one author's revisions that no other of them is known to follow, ascending.
func (l *Lineage) Highest(refs []format.Ref) []format.Ref { return l.tipsOf(namesOf(refs)) }

func (l *Lineage) tipsOf(names []name) (tips []format.Ref) {
	var parents []name
	for _, n := range names {
		parents = append(parents, l.ownParents(n)...)
	}
	followed := l.walk(parents, l.ownParents)
	slices.SortFunc(names, name.compare)
	for _, n := range slices.Compact(names) {
		if !followed.has[n] {
			tips = append(tips, n.ref())
		}
	}
	return tips
}

func (l *Lineage) allParents(n name) []name { return l.parents[n] }

func (l *Lineage) ownParents(n name) []name {
	return slices.DeleteFunc(slices.Clone(l.parents[n]), func(p name) bool { return p.author != n.author })
}

// Ancestry is some revisions and all that is known to come before them.
type Ancestry struct {
	has map[name]bool
	// ends are those of them whose author's earlier revisions are unknown, and lost has each author's highest such number.
	ends []name
	lost map[format.DeviceID]uint64
}

// Cover returns the part of their authors' own chains that the tips of a cut or a keep contain.
func (l *Lineage) Cover(tips []format.Ref) Ancestry { return l.walk(namesOf(tips), l.ownParents) }

func (l *Lineage) walk(from []name, parentsOf func(name) []name) Ancestry {
	a := Ancestry{has: map[name]bool{}, lost: map[format.DeviceID]uint64{}}
	for todo := slices.Clone(from); len(todo) > 0; {
		n := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; a.has[n] {
			continue
		}
		a.has[n] = true
		parents := parentsOf(n)
		if n.seq > 1 && !slices.ContainsFunc(parents, func(p name) bool { return p.author == n.author }) {
			a.ends, a.lost[n.author] = append(a.ends, n), max(a.lost[n.author], n.seq)
		}
		todo = append(todo, parents...)
	}
	return a
}

// Has reports whether hashes show that a revision is in the ancestry.
func (a Ancestry) Has(r format.Ref) bool { return a.has[nameOf(r)] }

// mayHave reports whether it is, or its number lets it be among the unknown ones.
func (a Ancestry) mayHave(r format.Ref) bool { return a.Has(r) || r.Seq < a.lost[r.Author] }
