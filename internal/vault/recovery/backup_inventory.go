package recovery

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// A disk that is put back has no doubts, so no doubt can guard a copy of the vault. A copy is destroyed only if its inventory
// proves that nothing goes with it. A backup has its inventory in its label, and a retiring device in its request. An export
// has no room for one, so the store keeps that. journal/one-inventory.md has the reasons.

// Inventory names all that a copy of the vault holds.
type Inventory struct {
	Frontier []format.Ref `cbor:"1,keyasint"`
	// Gaps stands for the edits and chunks that the copy lacks under that frontier, and Aside for the edits that it holds outside. Zero is none.
	Gaps  format.Digest `cbor:"2,keyasint,omitzero"`
	Aside format.Digest `cbor:"3,keyasint,omitzero"`
	// Missing and Carried list the members of those two sets, unless a set has more than format.MaxInventoried.
	Missing []format.Digest `cbor:"4,keyasint,omitempty"`
	Carried []format.Digest `cbor:"5,keyasint,omitempty"`
	// AllGaps is false in a label of release 0.8.0, whose Gaps may leave out lost attachments.
	AllGaps bool `cbor:"6,keyasint,omitempty"`
}

// NewInventory returns that of a store with a frontier, which lacks some things under it and holds others outside it.
func NewInventory(frontier []format.Ref, gaps, aside []format.Hash) Inventory {
	in := Inventory{Frontier: frontier, AllGaps: true}
	in.Gaps, in.Missing = summarise(gaps)
	in.Aside, in.Carried = summarise(aside)
	return in
}

func summarise(set []format.Hash) (sum format.Digest, listed []format.Digest) {
	if len(set) == 0 {
		return sum, nil
	}
	set = slices.Compact(slices.SortedFunc(slices.Values(set), format.Hash.Compare))
	if len(set) <= format.MaxInventoried {
		for _, h := range set {
			listed = append(listed, h.Short())
		}
	}
	return format.Sum("backup label", format.Encode(set)).Short(), listed
}

// Equal reports whether two inventories name the same.
func (in Inventory) Equal(o Inventory) bool {
	return slices.Equal(in.Frontier, o.Frontier) && in.Gaps == o.Gaps && in.Aside == o.Aside && in.AllGaps == o.AllGaps
}

// Loss is what may go with a copy of the vault.
type Loss struct {
	// Changes says that the copy has revisions which the one that stays lacks.
	Changes bool
	// Parts counts the chunks and edits that the one that stays lacks, and the copy may have.
	Parts int
	// Carried counts the edits that only the copy holds outside its history.
	Carried int
	// Unlisted says that an inventory is too old or too long to tell.
	Unlisted bool
}

// IsNone reports whether the copy may be destroyed.
func (l Loss) IsNone() bool { return l == Loss{} }

// String lists what would go.
func (l Loss) String() string {
	var all []string
	add := func(applies bool, what string) {
		if applies {
			all = append(all, what)
		}
	}
	add(l.Changes, "some changes")
	add(l.Parts > 0, fmt.Sprintf("parts of attachments or of history (%d)", l.Parts))
	add(l.Carried > 0, fmt.Sprintf("edits that wait outside the history (%d)", l.Carried))
	add(l.Unlisted, "attachments or edits that are not listed")
	return strings.Join(all, ", ")
}

// Lost returns what may go with one copy while another stays. This store's history must have all of the one that stays.
// Every step that destroys a copy asks this, and its errors keep the copy.
func (au *Auditor) Lost(going, staying Inventory) (l Loss) {
	graph := au.local.Graph
	l.Changes = !graph.HoldsAll(going.Frontier) ||
		!slices.Equal(staying.Frontier, graph.Frontier()) && !history.HasAll(graph.Under(staying.Frontier), going.Frontier)
	var listsGaps, listsAside bool
	l.Parts, listsGaps = countBeyond(staying.Gaps, staying.Missing, going.Gaps, going.Missing)
	l.Carried, listsAside = countBeyond(going.Aside, going.Carried, staying.Aside, staying.Carried)
	l.Unlisted = !listsGaps || !listsAside || !staying.AllGaps
	return l
}

// countBeyond counts the members of one set that are not shown to be in another. Each set is given by its digest and its list, if it has one.
func countBeyond(sum format.Digest, listed []format.Digest, otherSum format.Digest, other []format.Digest) (count int, known bool) {
	if sum == (format.Digest{}) || sum == otherSum {
		return 0, true
	}
	byBytes := func(a, b format.Digest) int { return bytes.Compare(a[:], b[:]) }
	other = slices.SortedFunc(slices.Values(other), byBytes)
	for _, name := range listed {
		if _, found := slices.BinarySearchFunc(other, name, byBytes); !found {
			count++
		}
	}
	return count, len(listed) > 0
}
