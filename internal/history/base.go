package history

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// Base is the set of revisions that a checkpoint stands for: a frontier and its ancestors.
//
// Sequence numbers alone cannot describe it, since a restored or cloned device uses them
// twice. So its trails name the newest revisions one by one, and only those older than
// the trail are taken to be in it by their number.
type Base struct {
	Tips   []format.Ref
	Trails format.Trails
}

// Trail returns an author's trail up to the base's tips. What a false one claims past them means nothing,
// and must not pass into later checkpoints.
func (b Base) Trail(author format.DeviceID) format.Trail {
	next := TopOf(b.Tips, author) + 1
	t := b.Trails.Of(author)
	if t == nil {
		return format.Trail{Author: author, From: next}
	}
	end, _ := slices.BinarySearchFunc(t.Steps, format.Step{Seq: next}, format.Step.Compare)
	return format.Trail{Author: author, From: min(t.From, next), Steps: t.Steps[:end]}
}

// Traces reports whether the base knows for certain if it has a revision.
func (b Base) Traces(r format.Ref) bool {
	t := b.Trails.Of(r.Author)
	return t != nil && r.Seq >= t.From || r.Seq >= TopOf(b.Tips, r.Author) || slices.Contains(b.Tips, r)
}

// Has reports whether a revision is in the base, or is too old for it to tell.
func (b Base) Has(r format.Ref) bool {
	t := b.Trails.Of(r.Author)
	return r.Seq < TopOf(b.Tips, r.Author) && (t == nil || r.Seq < t.From || t.Has(r.Step())) || slices.Contains(b.Tips, r)
}

// Names reports whether a revision is in the base for certain.
func (b Base) Names(r format.Ref) bool { return b.Has(r) && b.Traces(r) }

// Includes reports whether the base has all that another has.
func (b Base) Includes(o Base) bool {
	return !slices.ContainsFunc(o.Tips, func(t format.Ref) bool { return !b.Has(t) })
}

// Lists reports whether the base has every revision that another names.
func (b Base) Lists(o Base) bool {
	return b.Includes(o) && !slices.ContainsFunc(o.Trails, func(theirs format.Trail) bool {
		ours := b.Trails.Of(theirs.Author)
		return ours != nil && slices.ContainsFunc(o.Trail(theirs.Author).Steps, func(s format.Step) bool { return s.Seq >= ours.From && !ours.Has(s) })
	})
}

// Departs reports whether the trails show that two bases are on different branches of an
// author's chain, and have been since before the start of b's trail.
func (b Base) Departs(o Base, author format.DeviceID) bool {
	ours, theirs := b.Trails.Of(author), o.Trails.Of(author)
	if ours == nil || theirs == nil {
		return false
	}
	first := max(ours.From, theirs.From)
	return first <= TopOf(b.Tips, author) && slices.ContainsFunc(theirs.Steps, func(s format.Step) bool { return s.Seq == first && !ours.Has(s) })
}

// buries reports whether a tip of another base is an ancestor of one of b's.
func (b Base) buries(o Base, tip format.Ref) bool {
	top := TopOf(b.Tips, tip.Author)
	return tip.Seq < top && b.Has(tip) && !slices.Contains(b.Tips, tip) && (b.Traces(tip) || top > TopOf(o.Tips, tip.Author))
}
