package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// anonymousForgeries is how many forgeries with no known victim must draw a
// rejection. One or two may all have gone to devices that were just leaving.
const anonymousForgeries = 3

// checkStored judges that every stored revision is one that a paired device wrote.
func (v *vault) checkStored() {
	seeded := map[record.Ref]bool{}
	for _, m := range v.members {
		if m.sponsor == record.Nobody && len(m.states) > 0 {
			for _, tip := range m.states[0].frontier {
				seeded[tip] = true
			}
		}
	}
	for _, m := range v.members {
		for _, c := range m.commits {
			for i := range c.body.Revisions {
				v.checkRevision(m, c.at, &c.body.Revisions[i], seeded)
			}
		}
		if m.sponsor == record.Nobody || m.final != nil {
			v.checkTips(m, seeded)
		}
		if m.final != nil && m.final.LogSize > v.LogLimit {
			v.blame(Authentic, m, v.end, "has a log of size %d, past the bound of %d", m.final.LogSize, v.LogLimit)
		}
	}
}

// isSeeded reports whether a revision lies within what the vault started with.
func isSeeded(r record.Ref, seeded map[record.Ref]bool) bool {
	for tip := range seeded {
		if tip == r || tip.Author == r.Author && tip.Seq > r.Seq {
			return true
		}
	}
	return false
}

// unrecorded reports whether a revision could be from a lost part of its author's record.
func (v *vault) unrecorded(r record.Ref) bool {
	if author := v.byKey[r.Author]; author != nil {
		return len(author.blind) > 0
	}
	return slices.ContainsFunc(v.members, func(m *member) bool { return m.key == record.Hash{} && len(m.blind) > 0 })
}

func (v *vault) checkRevision(m *member, at time.Duration, stored *record.Revision, seeded map[record.Ref]bool) {
	v.judged[Authentic]++
	r := v.revisions[stored.Hash]
	switch {
	case stored.Ref != r.Ref || !slices.Equal(stored.Parents, r.Parents) || !slices.Equal(stored.Chunks, r.Chunks):
		v.blame(Authentic, m, at, "stored %s with other contents than its peers", v.describe(stored.Ref))
	case r.author == nil || r.author.key != r.Author:
		failedPairing := r.author != nil && !isSeeded(r.Ref, seeded)
		if !failedPairing && !isSeeded(r.Ref, seeded) && !v.unrecorded(r.Ref) {
			v.blame(Authentic, m, at, "stored %s, which no device of the vault had written", v.describe(r.Ref))
		}
	case r.author != m && m.out > at && v.knowsRemoved(m, r.author, at-1) && !v.insideCut(r) && !v.partial:
		vouched := slices.ContainsFunc(v.members, func(p *member) bool {
			return p != m && p != r.author && v.got(p, r) <= at+v.Tolerance && v.got(p, r) != at
		})
		if !vouched {
			v.blame(Authentic, m, at, "stored %s after it knew of that device's removal, and no paired device had it", v.describe(r.Ref))
		}
	}
}

// checkTips finds revisions that entered a frontier without ever being stored.
func (v *vault) checkTips(m *member, seeded map[record.Ref]bool) {
	var last frontier
	for _, s := range m.states {
		for i, tip := range s.frontier {
			if i < len(last) && last[i] == tip || slices.Contains(last, tip) {
				continue
			}
			if r := v.revisions[tip.Hash]; (r == nil || r.Ref != tip) && !isSeeded(tip, seeded) && !v.unrecorded(tip) {
				v.blame(Authentic, m, s.at, "has %s in its frontier, which no device wrote", v.describe(tip))
			}
		}
		last = s.frontier
	}
}

// nameSenders notes the server that each rejection names.
func (v *vault) nameSenders() {
	for _, m := range v.members {
		for _, r := range m.rejected {
			removed := slices.ContainsFunc(v.removals, func(o *removal) bool { return o.at <= r.at })
			v.name(r.body.From, naming{rejected, m.id, r.at, removed})
		}
	}
}

// checkForgeriesLogged judges the forgeries whose victim is known.
func (v *vault) checkForgeriesLogged() {
	for _, m := range v.members {
		for _, f := range m.victims {
			if !m.online.throughout(f.to-lag, f.to+notice) || f.to+notice > v.end {
				continue
			}
			v.judged[Authentic]++
			logged := slices.ContainsFunc(between(m.rejected, f.from, f.to+notice), func(r timed[*record.Rejected]) bool {
				return r.body.From == f.server || r.body.From == record.Nobody
			})
			if !logged {
				v.blame(Authentic, m, f.to, "logged no rejection of the forged data that %v sent it", f.server)
			}
		}
	}
}

// checkAnonymousForgeries judges the rest, once for each lie.
func (w *world) checkAnonymousForgeries(t *tally) {
	for _, s := range w.servers {
		for _, l := range s.lies {
			sent := 0
			each(s.events, func(at time.Duration, d *record.Deed) {
				if d.Forged && d.Victim == record.Nobody && l.has(at, d) {
					sent += d.Count
				}
			})
			if sent < anonymousForgeries {
				continue
			}
			t.judged[Authentic]++
			inTime := func(n naming) bool { return n.how == rejected && n.at >= l.from-w.Tolerance && n.at <= l.to+promise }
			if !slices.ContainsFunc(t.named[s.id], inTime) && !slices.ContainsFunc(t.named[record.Nobody], inTime) {
				t.violate(Authentic, s, l.from, "%v sent forged data %d times (%s), and no device logged a rejection", s.id, sent, l.behaviour)
			}
		}
	}
}

// has reports whether a deed belongs to this lie.
func (l lie) has(at time.Duration, d *record.Deed) bool {
	return d.Behaviour == l.behaviour && at >= l.from && at <= l.to+promise
}
