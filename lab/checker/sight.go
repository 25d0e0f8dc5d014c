package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// This file bounds which of the edits on its disk a device could show. A key that was made in ignorance of a
// newcomer's admission reaches it only by a later grant, and an edit past a cut is held until a keep arrives.
// The record shows who had seen what, but not what a grant or a keep holds.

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

// announcedAct reports whether m announced, between from and to, that signer admitted or removed that key.
// An act may be stored ahead of its parents, and then no frontier shows it.
func (m *member) announcedAct(signer, key record.Hash, from, to time.Duration) bool {
	return slices.ContainsFunc(between(m.findings, from, to), func(f timed[*record.Finding]) bool {
		return f.body.Kind == membership && slices.Equal(f.body.Devices, []record.Hash{signer, key})
	})
}

// mayFollow reports whether r's author may have had an act about that key when it wrote r. A welcome brings acts unannounced.
func (v *vault) mayFollow(r, act *revision, key record.Hash) bool {
	from := act.made - v.Tolerance
	return v.follows(r, act) || from <= r.made && (from <= r.author.ready || r.author.announcedAct(act.Author, key, from, r.made+lag))
}

// lackedKey reports whether later's author cannot have had the key of edit: that was made after
// a removal, and no grant had yet been written in knowledge of both that removal and its admission.
func (v *vault) lackedKey(later, edit *revision) bool {
	admission := v.admitted(later.author)
	if admission == nil || edit.author == later.author || v.blindBy(later.made) {
		return false
	}
	return slices.ContainsFunc(v.removals, func(r *removal) bool {
		return r.target != nil && v.follows(edit, r.rev) && !slices.ContainsFunc(v.grants, func(g *revision) bool {
			if g.author == later.author { // the edit may be under a key of the newcomer's own
				return g.made <= edit.made+v.Tolerance
			}
			return g.made <= later.made+v.Tolerance && v.mayFollow(g, r.rev, r.key) && v.mayFollow(g, admission, later.Author)
		})
	})
}

// mayHaveHeld reports whether e may have been held on later's device: that may have known of a removal
// which put e's author out, and had no cut that is sure to cover e.
func (v *vault) mayHaveHeld(later *revision, e *edit) bool {
	if later.author == nil || later.author == e.by || !v.expelled(e.by, later.made+v.Tolerance) {
		return false
	}
	return slices.ContainsFunc(v.removals, func(r *removal) bool {
		if r.rev == nil || r.key != e.by.key && r.at != e.by.out || !v.mayFollow(later, r.rev, r.key) {
			return false
		}
		return !slices.ContainsFunc(v.removals, func(c *removal) bool {
			return c.key == e.by.key && v.follows(c.rev, e.rev) && (v.follows(later, c.rev) || c == r && v.reachesCut(later, c))
		})
	})
}

// reachesCut reports whether later's author had all of the removed device's revisions that r's signer had.
func (v *vault) reachesCut(later *revision, r *removal) bool {
	return !slices.ContainsFunc(r.rev.seen, func(tip record.Ref) bool { return tip.Author == r.key && !v.covers(later.seen, tip) })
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
