package checker

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

type frontier = []record.Ref

// revision is a revision that some device stored.
type revision struct {
	*record.Revision
	first time.Duration // when any device first stored it
	// author, made and seen come from the author's own record, and are unset without it.
	author *member
	made   time.Duration
	seen   frontier      // the author's frontier once it was written
	chunks []record.Hash // of everything that the author wrote in that step
	edit   *edit

	// Where its author's chain has branched, the chain is split into lanes that
	// do not, and past holds the highest ancestor in each.
	lane int
	past []uint64
}

type slot struct {
	author record.Hash
	seq    uint64
}

// branch is the first place where an author has two revisions with one number.
type branch struct {
	seq uint64
	at  time.Duration // when the second one appeared
}

// history is the graph of a vault's revisions. Seeded revisions are not in it:
// they lie below every branch, so numbers alone order them.
type history struct {
	revisions map[record.Hash]*revision
	slots     map[slot][]*revision
	branches  map[record.Hash]branch
}

func (h *history) add(at time.Duration, r *record.Revision) *revision {
	rev := h.revisions[r.Hash]
	if rev == nil {
		rev = &revision{Revision: r, first: at}
		h.revisions[r.Hash] = rev
		s := slot{r.Author, r.Seq}
		h.slots[s] = append(h.slots[s], rev)
	}
	rev.first = min(rev.first, at)
	return rev
}

// link finds the branches, once every revision is added.
func (h *history) link() {
	for s, twins := range h.slots {
		if len(twins) < 2 {
			continue
		}
		slices.SortFunc(twins, func(a, b *revision) int { return cmp.Compare(a.first, b.first) })
		b, ok := h.branches[s.author]
		if !ok {
			b = branch{s.seq, never}
		}
		h.branches[s.author] = branch{min(b.seq, s.seq), min(b.at, twins[1].first)}
	}
	for author, b := range h.branches {
		var chain []*revision
		for _, r := range h.revisions {
			if r.Author == author && r.Seq >= b.seq {
				chain = append(chain, r)
			}
		}
		slices.SortFunc(chain, func(a, b *revision) int { return cmp.Compare(a.Seq, b.Seq) })
		h.assignLanes(chain)
	}
}

func (h *history) assignLanes(chain []*revision) {
	var ends []*revision
	for _, r := range chain {
		r.lane, r.past = len(ends), make([]uint64, len(ends)+1)
		for _, ref := range r.Parents {
			p := h.revisions[ref.Hash]
			if p == nil || p == r || p.Author != r.Author || p.past == nil {
				continue
			}
			for lane, seq := range p.past {
				r.past[lane] = max(r.past[lane], seq)
			}
			if ends[p.lane] == p {
				r.lane = p.lane
			}
		}
		if r.lane == len(ends) {
			ends = append(ends, nil)
		}
		ends[r.lane], r.past[r.lane] = r, r.Seq
	}
}

// reaches reports whether r is tip, or comes before it in their author's chain.
func (h *history) reaches(tip, r record.Ref) bool {
	if tip.Seq <= r.Seq || tip.Author != r.Author {
		return tip == r
	}
	if b, ok := h.branches[r.Author]; !ok || r.Seq < b.seq {
		return true
	}
	t, old := h.revisions[tip.Hash], h.revisions[r.Hash]
	if t == nil || old == nil {
		return true // lost with a cut file, or reported as not authentic
	}
	return old.lane < len(t.past) && t.past[old.lane] >= r.Seq
}

func (h *history) covers(f frontier, r record.Ref) bool {
	for _, tip := range f {
		if tip.Author == r.Author && h.reaches(tip, r) {
			return true
		}
	}
	return false
}

// lacks returns a tip of g that f does not cover.
func (h *history) lacks(f, g frontier) (record.Ref, bool) {
	for i, r := range g {
		if (i >= len(f) || f[i] != r) && !h.covers(f, r) {
			return r, true
		}
	}
	return record.Ref{}, false
}

func (h *history) contains(f, g frontier) bool {
	_, lacks := h.lacks(f, g)
	return !lacks
}

// oldestBeyond is when the first of the revisions in g but not in f appeared, or earlier.
func (h *history) oldestBeyond(f, g frontier) time.Duration {
	oldest := never
	for _, r := range g {
		if h.covers(f, r) {
			continue
		}
		next := slot{r.Author, 1}
		for _, tip := range f {
			if tip.Author == r.Author {
				next.seq = max(next.seq, tip.Seq+1)
			}
		}
		if b, ok := h.branches[r.Author]; ok {
			next.seq = min(next.seq, b.seq)
		}
		if len(h.slots[next]) == 0 {
			return always
		}
		oldest = min(oldest, h.slots[next][0].first)
	}
	return oldest
}
