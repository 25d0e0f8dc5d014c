package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// checkStored judges that every stored revision is one that a paired device wrote.
func (v *vault) checkStored() {
	for _, m := range v.members {
		for _, c := range m.commits {
			for i := range c.body.Revisions {
				v.checkRevision(m, c.at, &c.body.Revisions[i])
			}
		}
		if m.sponsor == record.Nobody || m.final != nil {
			v.checkTips(m)
		}
		if m.final != nil && m.final.LogSize > v.LogLimit {
			v.blame(Authentic, m, v.end, "has a log of size %d, past the bound of %d", m.final.LogSize, v.LogLimit)
		}
	}
}

// isSeeded reports whether a revision lies within what the vault started with.
// Where the record has its successor, that must name it.
func (v *vault) isSeeded(r record.Ref) bool {
	if slices.Contains(v.seeded, r) {
		return true
	}
	next := v.slots[slot{r.Author, r.Seq + 1}]
	return slices.ContainsFunc(v.seeded, func(tip record.Ref) bool { return tip.Author == r.Author && tip.Seq > r.Seq }) &&
		(len(next) == 0 || slices.ContainsFunc(next, func(n *revision) bool { return slices.Contains(n.Parents, r) }))
}

// unrecorded reports whether a revision could be from a lost part of its author's record.
func (v *vault) unrecorded(r record.Ref) bool {
	if author := v.byKey[r.Author]; author != nil {
		return len(author.blind) > 0
	}
	return slices.ContainsFunc(v.members, func(m *member) bool { return m.key == record.Hash{} && len(m.blind) > 0 })
}

func (v *vault) checkRevision(m *member, at time.Duration, stored *record.Revision) {
	v.judged[Authentic]++
	r := v.revisions[stored.Hash]
	switch {
	case stored.Ref != r.Ref || !slices.Equal(stored.Parents, r.Parents) || !slices.Equal(stored.Chunks, r.Chunks):
		v.blame(Authentic, m, at, "stored %s with other contents than its peers", v.describe(stored.Ref))
	case r.author == nil:
		// A seeded device has the seeded revisions already.
		if (m.sponsor == record.Nobody || !v.isSeeded(r.Ref)) && !v.unrecorded(r.Ref) {
			v.blame(Authentic, m, at, "stored %s, which no device of the vault had written", v.describe(r.Ref))
		}
	case r.author != m && m.out > at && v.knowsRemoved(m, r.author, at-1) && !v.insideCut(r) && !v.blindBy(at):
		vouched := slices.ContainsFunc(v.members, func(p *member) bool {
			return p != m && !v.knowsUnpaired(m, p, at-1) && v.got(p, r) <= at+v.Tolerance && v.got(p, r) != at
		})
		if !vouched {
			v.blame(Authentic, m, at, "stored %s after it knew of that device's removal, and no paired device had it", v.describe(r.Ref))
		}
	}
}

// checkTips finds revisions that entered a frontier without ever being stored.
func (v *vault) checkTips(m *member) {
	var last frontier
	for _, s := range m.states {
		for i, tip := range s.frontier {
			if i < len(last) && last[i] == tip || slices.Contains(last, tip) {
				continue
			}
			if r := v.revisions[tip.Hash]; (r == nil || r.Ref != tip) && !v.isSeeded(tip) && !v.unrecorded(tip) {
				v.blame(Authentic, m, s.at, "has %s in its frontier, which no device wrote", v.describe(tip))
			}
		}
		last = s.frontier
	}
}
