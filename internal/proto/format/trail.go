package format

import (
	"bytes"
	"cmp"
	"slices"
)

// MaxTrailSteps bounds the revisions that a checkpoint names one by one.
const MaxTrailSteps = 8192

// Trail lists every revision of one author, from a sequence number up, that a checkpoint includes.
type Trail struct {
	_      struct{} `cbor:",toarray"`
	Author DeviceID
	From   uint64
	Steps  []Step // ascending
}

// Step is a short name for a revision.
type Step struct {
	_      struct{} `cbor:",toarray"`
	Seq    uint64
	Digest Digest
	// Prev is the author's revision before it. It is zero if there are several, or none.
	Prev Digest
}

// Step returns the reference's short form.
func (r Ref) Step() Step { return Step{Seq: r.Seq, Digest: r.Hash.Short()} }

// Compare orders steps by sequence number, then digest.
func (s Step) Compare(o Step) int {
	return cmp.Or(cmp.Compare(s.Seq, o.Seq), bytes.Compare(s.Digest[:], o.Digest[:]))
}

// Has reports whether the trail lists a step.
func (t *Trail) Has(s Step) bool {
	_, ok := slices.BinarySearchFunc(t.Steps, s, Step.Compare)
	return ok
}

// Trails ascend by author.
type Trails []Trail

// Of returns an author's trail, or nil.
func (trails Trails) Of(author DeviceID) *Trail {
	i, ok := slices.BinarySearchFunc(trails, author, func(t Trail, a DeviceID) int { return t.Author.Compare(a) })
	if !ok {
		return nil
	}
	return &trails[i]
}

func validTrails(trails []Trail) bool {
	steps := 0
	for _, t := range trails {
		if steps += len(t.Steps); !ascending(t.Steps, Step.Compare) {
			return false
		}
	}
	return steps <= MaxTrailSteps && ascending(trails, func(a, b Trail) int { return a.Author.Compare(b.Author) })
}
