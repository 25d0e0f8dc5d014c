package checker

import (
	"slices"

	"keystead.example/keystead/lab/record"
)

// This file bounds which edits a newcomer could read. A key that was made in ignorance of its admission
// reaches it only by a later grant. The record shows who had seen what, but not what a grant holds.

const keysRevision = "keys"

func (v *vault) findGrants() {
	v.passed = map[[2]*revision]bool{}
	for _, r := range v.revisions {
		if r.Kind == keysRevision && r.author != nil {
			v.grants = append(v.grants, r)
		}
	}
}

// admitted is a newcomer's admission, or nil if the record cannot say which keys it lacks.
func (v *vault) admitted(m *member) *revision {
	if m == nil || len(v.removals) == 0 { // only a removal leads to a new key
		return nil
	}
	for _, p := range slices.Backward(v.members) {
		if m.sponsoredBy(p) {
			return v.admission(m, p)
		}
	}
	return nil
}

// follows reports whether r's author had earlier once it had written r.
func (v *vault) follows(r, earlier *revision) bool {
	return earlier != nil && v.covers(r.seen, earlier.Ref)
}

// lackedKey reports whether later's author cannot have had the key of edit: that was made
// after a removal, and nothing that it held had been written in knowledge of both that and its admission.
func (v *vault) lackedKey(later, edit *revision) bool {
	admission := v.admitted(later.author)
	if admission == nil || edit.author == later.author || v.blindBy(later.made) {
		return false
	}
	return slices.ContainsFunc(v.removals, func(r *removal) bool {
		return r.target != nil && v.follows(edit, r.rev) && !slices.ContainsFunc(v.grants, func(g *revision) bool {
			return v.follows(later, g) && v.follows(g, r.rev) && v.follows(g, admission) && (g.author != later.author || v.follows(edit, g))
		})
	})
}

// hadKeys reports whether later's author had every key that edit may be under.
func (v *vault) hadKeys(later, edit *revision) bool {
	if v.admitted(later.author) == nil || edit.author == later.author {
		return true
	}
	return !slices.ContainsFunc(v.grants, func(key *revision) bool {
		return v.follows(edit, key) && v.mayMakeKey(key) && !v.hadKey(later, key)
	})
}

// mayMakeKey reports whether a grant follows a removal, and was saved with one or with content that needs a key.
func (v *vault) mayMakeKey(g *revision) bool {
	return slices.ContainsFunc(v.removals, func(r *removal) bool { return v.follows(g, r.rev) }) &&
		slices.ContainsFunc(between(g.author.commits, g.made, g.made), func(c timed[*record.Commit]) bool {
			return slices.ContainsFunc(c.body.Revisions, func(r record.Revision) bool {
				return r.Author == g.Author && (r.Kind == record.RemoveRevision || r.Kind == record.EditRevision || r.Kind == record.CheckpointRevision)
			})
		})
}

// hadKey reports whether r's author had been given key: by its maker, or by a device that had it.
func (v *vault) hadKey(r, key *revision) bool {
	admission := v.admitted(r.author)
	if admission == nil || v.follows(key, admission) {
		return true
	}
	had, known := v.passed[[2]*revision{r, key}]
	if !known {
		v.passed[[2]*revision{r, key}] = false // a doctored record may have cycles
		had = slices.ContainsFunc(v.grants, func(g *revision) bool {
			return g.author != r.author && v.follows(r, g) && v.follows(g, key) && v.follows(g, admission) && v.hadKey(g, key)
		})
		v.passed[[2]*revision{r, key}] = had
	}
	return had
}
