package legacy

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// mark says what a snapshot has made of a revision.
type mark uint8

const (
	merged  mark = 1 << iota // it has merged this edit
	covered                  // it has merged this revision and all its ancestors
	doubted                  // it has them only from a checkpoint that a removed device may have thinned out
	noEdit                   // its header has shown that it is no edit
	tooLate                  // it lies under a suspect snapshot, and did not apply when that was merged
	takenIn                  // it is a suspect checkpoint whose snapshot was merged
)

// Summary says which version-1 revisions a snapshot has seen. A version-2 checkpoint carries one,
// so that it outlives the seals.
type Summary struct {
	// Cuts lists the authors that were not paired, with the tips up to which their edits applied.
	Cuts []format.Cut
	// Lacked is as records.State.Lacked gives it.
	Lacked []byte

	parents map[name][]name
	marks   map[name]mark
	// unnamed is, for each author, the number below which a revision may be covered without being named.
	unnamed map[format.DeviceID]uint64
}

func newSummary() *Summary {
	return &Summary{parents: map[name][]name{}, marks: map[name]mark{}, unnamed: map[format.DeviceID]uint64{}}
}

// Summarize reads the parents and trails of a version-1 checkpoint.
func Summarize(k *format.Revision) *Summary {
	s := newSummary()
	for _, tip := range k.Parents {
		s.parents[nameOf(tip)], s.marks[nameOf(tip)] = nil, covered
		s.unnamed[tip.Author] = max(s.unnamed[tip.Author], tip.Seq)
	}
	for _, trail := range k.Op.Trails {
		top := s.unnamed[trail.Author]
		s.unnamed[trail.Author] = min(top, trail.From)
		for _, step := range trail.Steps {
			n := name{trail.Author, step.Seq, step.Digest}
			if step.Seq >= top && s.marks[n] == 0 {
				continue // What a trail claims past its checkpoint's parents means nothing.
			}
			if s.parents[n], s.marks[n] = nil, covered; step.Prev != (format.Digest{}) && step.Seq > 1 {
				s.parents[n] = []name{{trail.Author, step.Seq - 1, step.Prev}}
			}
		}
	}
	return s
}

// absorb adds what another snapshot has seen. Of a suspect one, that is only in doubt.
func (s *Summary) absorb(o *Summary, suspect bool) {
	for n, m := range o.marks {
		if suspect {
			m = doubted
		}
		s.marks[n] |= m
	}
	for author, seq := range o.unnamed {
		s.unnamed[author] = max(s.unnamed[author], seq)
	}
}

func (s *Summary) marked(m mark) (names []name) {
	for n, has := range s.marks {
		if has&m != 0 {
			names = append(names, n)
		}
	}
	return names
}

// Names reports whether the summary itself lists a revision as seen.
func (s *Summary) Names(o records.Origin) bool {
	return s.marks[nameOf(refOf(o))]&(merged|covered) != 0
}

// MayCover reports whether the snapshot may have seen a revision: it names that, doubts it, or is too much later to name it.
func (s *Summary) MayCover(o records.Origin) bool {
	return s.Names(o) || s.Doubts(refOf(o)) || o.Seq < s.unnamed[o.Author]
}

// Knows reports whether a seal or a summary that went into the snapshot has named a revision. s may be nil.
func (s *Summary) Knows(r format.Ref) bool {
	if s == nil {
		return false
	}
	_, known := s.parents[nameOf(r)]
	return known
}

// Doubts reports whether the snapshot has a revision only through a suspect one. s may be nil.
func (s *Summary) Doubts(r format.Ref) bool {
	return s != nil && s.marks[nameOf(r)]&(doubted|merged|covered) == doubted
}

// KnowsMoreThan reports whether some seal went into the snapshot that adds to those of another.
func (s *Summary) KnowsMoreThan(o *Summary) bool {
	for n := range s.parents {
		if !o.Knows(n.ref()) {
			return true
		}
	}
	return false
}

// Applied returns the tips up to which the snapshot took an author's edits as applied.
func (s *Summary) Applied(author format.DeviceID) []format.Ref {
	if i := slices.IndexFunc(s.Cuts, func(c format.Cut) bool { return c.Device == author }); i >= 0 {
		return s.Cuts[i].Tips
	}
	seen := slices.DeleteFunc(s.marked(merged|covered|doubted), func(n name) bool { return n.author != author })
	return (&Lineage{parents: s.parents}).tipsOf(seen)
}

// AppliesMoreThan reports whether a snapshot took as applied something that a later one did not.
func (s *Summary) AppliesMoreThan(later *Summary) bool {
	lineage := &Lineage{parents: later.parents}
	return slices.ContainsFunc(later.Cuts, func(cut format.Cut) bool {
		cover := lineage.Cover(cut.Tips)
		return slices.ContainsFunc(s.Applied(cut.Device), func(tip format.Ref) bool { return !cover.Has(tip) })
	})
}

// The encoding of a Summary. An author's steps are split into runs, since the decoder bounds a list's length.
type (
	summaryArray struct {
		_      struct{} `cbor:",toarray"`
		Cuts   []format.Cut
		Runs   []run
		Lacked []byte
	}
	run struct {
		_       struct{} `cbor:",toarray"`
		Author  format.DeviceID
		Unnamed uint64
		Steps   []step
	}
	step struct {
		_       struct{} `cbor:",toarray"`
		Name    shortName
		Mark    mark
		Parents []shortName // by the same author
	}
	shortName struct {
		_      struct{} `cbor:",toarray"`
		Seq    uint64
		Digest format.Digest
	}
)

const runLength = 4096

// Marshal encodes the summary. Equal summaries have equal bytes.
func (s *Summary) Marshal() []byte {
	out := summaryArray{Cuts: s.Cuts, Lacked: s.Lacked}
	for _, n := range slices.SortedFunc(maps.Keys(s.parents), name.compare) {
		if i := len(out.Runs) - 1; i < 0 || out.Runs[i].Author != n.author || len(out.Runs[i].Steps) == runLength {
			out.Runs = append(out.Runs, run{Author: n.author, Unnamed: s.unnamed[n.author]})
		}
		next := step{Name: shortName{Seq: n.seq, Digest: n.digest}, Mark: s.marks[n]}
		for _, p := range s.parents[n] {
			if p.author == n.author {
				next.Parents = append(next.Parents, shortName{Seq: p.seq, Digest: p.digest})
			}
		}
		last := &out.Runs[len(out.Runs)-1]
		last.Steps = append(last.Steps, next)
	}
	return format.Encode(&out)
}

// ParseSummary is the inverse of Marshal.
func ParseSummary(data []byte) (*Summary, error) {
	var in summaryArray
	if err := format.Decode(data, &in); err != nil {
		return nil, err
	}
	if len(in.Lacked)%records.ChangeIDSize != 0 {
		return nil, format.ErrMalformed
	}
	s := newSummary()
	s.Cuts, s.Lacked = in.Cuts, in.Lacked
	for _, r := range in.Runs {
		s.unnamed[r.Author] = r.Unnamed
		for _, step := range r.Steps {
			n := name{r.Author, step.Name.Seq, step.Name.Digest}
			s.parents[n], s.marks[n] = nil, step.Mark
			for _, p := range step.Parents {
				s.parents[n] = append(s.parents[n], name{r.Author, p.Seq, p.Digest})
			}
		}
	}
	return s, nil
}
