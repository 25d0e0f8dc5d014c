package format

import "slices"

// A cut names its target's tips, and a device that lacks those cannot tell the target's earlier revisions from a
// thief's branch. The remover may be gone before it has passed them on. So a removal also names revisions below them.

// MaxCutLinks bounds the links of one removal, so that it still rides along in every letter.
const MaxCutLinks = 1024

// Below returns the revisions of a device's that a removal or a roll names under the tips of its cut, ascending.
func (r *Revision) Below(device DeviceID) []Ref { return r.below[device] }

// readBelow works out what Below returns, and reports whether the removal's stated tips and links are well formed.
func (r *Revision) readBelow() bool {
	op := r.Op
	if op == nil || r.Kind != Remove && (r.Kind != Approve || op.Roll == nil) || len(op.Stated)+len(op.Links) == 0 {
		return true
	}
	if len(op.Stated) > MaxTips || len(op.Links) > len(op.Cuts) {
		return false
	}
	tips, below := map[DeviceID][]Ref{}, map[DeviceID][]Ref{}
	for _, c := range op.Cuts {
		tips[c.Device] = c.Tips
	}
	for _, t := range op.Stated {
		if len(tips[t.Author]) == 0 || t.Seq == 0 || t.Seq > MaxCount {
			return false
		}
		below[t.Author] = append(below[t.Author], t)
	}
	left := MaxCutLinks
	for _, data := range op.Links {
		links, err := UnpackLinks(data)
		if left -= len(links); err != nil || left < 0 {
			return false
		}
		author := links[0].Author
		previous, ok := descend(tips[author], links)
		if !ok {
			return false
		}
		below[author] = append(below[author], previous...)
	}
	for author, refs := range below {
		slices.SortFunc(refs, Ref.Compare)
		below[author] = slices.Clip(slices.Compact(refs))
	}
	r.below = below
	return true
}

// descend returns the previous revisions of some ascending links, if each of those links leads to one of the tips.
func descend(tips []Ref, links []Link) (previous []Ref, ok bool) {
	reached := make(map[Ref]bool, len(links))
	for _, t := range tips {
		reached[t] = true
	}
	for _, l := range slices.Backward(links) {
		if !reached[l.Ref] {
			return nil, false
		}
		for _, p := range l.Previous {
			reached[p] = true
		}
		previous = append(previous, l.Previous...)
	}
	return previous, true
}
