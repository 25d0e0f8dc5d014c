package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// verdict is what this device has found a checkpoint to be.
type verdict uint8

const (
	Unchecked verdict = iota
	Accepted          // it matches the history, or there is nothing left to compare it with
	Refuted
)

// NamesAttachments reports whether a checkpoint keeps alive every chunk that its snapshot needs.
// A held value's may have been lost with its author.
func NamesAttachments(k *Checkpoint, applied []format.Hash) bool {
	return !slices.ContainsFunc(applied, func(h format.Hash) bool {
		_, named := slices.BinarySearchFunc(k.Attachments(), h, format.Hash.Compare)
		return !named
	})
}

// AppliedBy returns the revisions that a checkpoint took as applied.
func (cs *Set) AppliedBy(k *Checkpoint) history.Set {
	unlisted := slices.DeleteFunc(slices.Clone(k.Parents), func(t format.Ref) bool {
		return slices.ContainsFunc(k.Op.Applied, func(listed format.Ref) bool { return listed.Author == t.Author })
	})
	return cs.local.Graph.Under(append(unlisted, k.Op.Applied...))
}

// InputsOf returns the checkpoints and edits from which this device can merge a checkpoint's set, and whether they are all of it.
func (cs *Set) InputsOf(k *Checkpoint) (inputs []*Checkpoint, edits []*history.Node, whole bool) {
	return cs.InputsAmong(cs.usable, k)
}

func (cs *Set) InputsAmong(usable []*Checkpoint, k *Checkpoint) (inputs []*Checkpoint, edits []*history.Node, whole bool) {
	inputs = cs.Latest(slices.DeleteFunc(slices.Clone(usable), func(earlier *Checkpoint) bool {
		appliedMore := func(t format.Ref) bool {
			return cs.local.Graph.EditBetween(t.Author, k.Applied(t.Author), earlier.Applied(t.Author))
		}
		hadLess := !history.ContainsAll(k.Op.Without, earlier.Op.Without)
		if cs.SummaryOf(earlier).AppliesMoreThan(cs.SummaryOf(k)) {
			return true
		}
		return hadLess || slices.Contains(k.Op.After, earlier.Hash) || !cs.Supersedes(k, earlier) || slices.ContainsFunc(earlier.Parents, appliedMore)
	}))
	covered := ParentsOf(inputs)
	for _, author := range cs.local.Graph.Authors() {
		for l := range cs.local.Graph.Between(author, covered, k.Parents) {
			if !l.Imprint.Kind().HasValues() {
				continue
			}
			n := cs.local.Graph.Get(l.Hash)
			if n == nil {
				return nil, nil, false
			}
			edits = append(edits, n)
		}
	}
	return inputs, edits, true
}

// Match is what work aside has found of a checkpoint whose records are just those of its history.
type Match struct {
	Inputs      []*Checkpoint
	Whole       bool
	Attachments []format.Hash
	Stray       bool
	Confirmation
}

// AcceptMatch accepts a checkpoint on the strength of its match, if that was made from what check would use.
func (cs *Set) AcceptMatch(k *Checkpoint) bool {
	m := k.Match
	if m == nil || !NamesAttachments(k, m.Attachments) {
		return false
	}
	if inputs, _, whole := cs.InputsOf(k); whole != m.Whole || !slices.Equal(inputs, m.Inputs) || !whole && cs.usable != nil {
		return false
	}
	k.Provenance.Stray = m.Stray
	cs.NoteProvenance(k, m.Inputs, m.Confirmation)
	k.Verdict = Accepted
	cs.Save(k)
	return true
}
