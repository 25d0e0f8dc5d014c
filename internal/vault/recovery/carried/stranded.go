package carried

import "slices"

// Applies reports whether a stranded edit takes effect, as it would in the history.
func (cl *List) Applies(o *Entry) bool {
	return o.InCut || cl.trust.Roster().Get(o.Ref.Author).Paired()
}

// Stranded returns the stranded edits that take effect.
func (cl *List) Stranded() []Entry {
	return slices.DeleteFunc(slices.Clone(cl.carriedEdits), func(o Entry) bool { return !o.Stranded || !o.IsEdit() || !cl.Applies(&o) })
}
