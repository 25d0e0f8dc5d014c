package format

import "slices"

// A store that is kept after a move must not open with the paper key that was replaced, so the grants to that key are
// taken out of its Keys revisions. Such a **blanked** revision has its imprint, or in version 1 its hash, in place of its
// empty body. It keeps its place in the history, but proves nothing, and ParseRevision refuses it.

// Blank returns a Keys revision as it is stored with some of its grants emptied.
func (r *Revision) Blank(empty func(Grant) bool) Signed {
	h, op := r.Header, *r.Op
	h.Op, op.Grants = &op, slices.Clone(op.Grants)
	for i, g := range op.Grants {
		if empty(g) {
			op.Grants[i].Sealed = []byte{}
		}
	}
	name := r.Imprint[:]
	if r.Version == 1 {
		name = r.Hash[:]
	}
	return Signed{Header: append([]byte{r.Version}, Encode(&h)...), Sig: r.Raw.Sig, Body: name}
}

// IsBlanked reports whether a revision came from Blank.
func (r *Revision) IsBlanked() bool { return r.Kind == Keys && len(r.Raw.Body) > 0 }

// ParseOwn is ParseRevision for a device's own store, where a revision may be blanked.
func ParseOwn(vault Hash, s Signed) (*Revision, error) {
	r, err := ParseRevision(vault, s)
	if err == nil {
		return r, nil
	}
	r, _ = ParseRevision(vault, Signed{Header: s.Header, Sig: s.Sig})
	switch {
	case r == nil || r.Kind != Keys:
		return nil, err
	case r.Version == 1 && len(s.Body) == len(Hash{}):
		r.Hash = Hash(s.Body)
	case r.Version > 1 && len(s.Body) == len(Imprint{}):
		r.Imprint = Imprint(s.Body)
		r.Hash = NewLink(r.Author, r.Imprint, r.previous()).Hash
	default:
		return nil, err
	}
	r.Raw = s
	return r, nil
}
