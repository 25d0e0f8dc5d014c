package legacy

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// A snapshot is suspect if it has taken in something that a removed device wrote too late. Nobody has signed
// its writes, and a purge leaves no trace in it. So how far it can be believed depends on the revisions
// under it that nothing accounts for: each of those may have been a purge or a checkpoint.

// suspect says how to read a suspect snapshot. origins are the revisions that it claims to have changes from.
func (m *Merged) suspect(base *records.Base, in Sources, k *format.Revision, s *sight, origins []records.Origin) {
	inTime, late := m.unaccounted(in, s, origins)
	m.Suspect = true
	saw := func(o records.Origin) bool { return s.certain.mayHave(refOf(o)) && !m.isNew(refOf(o)) }
	base.Suspect = &records.Suspicion{Held: m.pastCut, Unproved: late || !m.signedInTime(k.Ref()), Saw: saw}
	m.markLate(in, k, s)
	vouches := func(s *Seal) bool {
		return s.Vouched && slices.ContainsFunc(s.Bases, func(o *format.Revision) bool { return same(o, k) })
	}
	if !m.signedInTime(k.Ref()) && !slices.ContainsFunc(in.Seals, vouches) {
		m.ancestries = append(m.ancestries, s.certain)
		return // Only removed devices have erased to it, so no purge of the owner's was lost in it.
	}
	m.Summary.marks[nameOf(k.Ref())] |= doubted | takenIn
	m.claimed = append(m.claimed, s.certain)
	if m.absorb(s, true); inTime {
		base.MayHavePurged = saw
	}
}

// markLate notes the revisions of a suspect snapshot that a keep could yet make apply.
func (m *Merged) markLate(in Sources, k *format.Revision, s *sight) {
	acts := namesOf(in.Acts)
	for _, n := range slices.AppendSeq([]name{nameOf(k.Ref())}, maps.Keys(s.certain.has)) {
		if !m.signedInTime(n.ref()) && !slices.Contains(acts, n) {
			m.Summary.marks[n] |= tooLate
		}
	}
}

// lookBack judges again, by the present cuts, the suspect snapshots that went into the summaries.
func (m *Merged) lookBack() {
	m.hindsight.Presumes = m.presumes
	for _, s := range m.sights {
		m.claimed = append(m.claimed, s.doubtful)
		keptSince := func(n name) bool { return m.signedInTime(n.ref()) && s.marks[n]&(merged|covered) == 0 }
		if slices.ContainsFunc(s.marked(tooLate), keptSince) {
			m.hindsight.Purged = append(m.hindsight.Purged, s.Lacked...)
			m.Erasable = m.Erasable || len(s.Lacked) > 0 // A checkpoint tells locked devices that they are held.
		}
		m.Summary.Lacked = append(m.Summary.Lacked, s.Lacked...)
	}
}

// presumes is as in records.Hindsight. A change that the revision which it names does not have is a forgery.
func (m *Merged) presumes(o records.Origin, unproved bool) bool {
	r := refOf(o)
	if m.isNew(r) || !m.signedInTime(r) {
		return false
	}
	if m.Has(r) {
		return !unproved
	}
	return m.Summary.marks[nameOf(r)]&tooLate != 0 || slices.ContainsFunc(m.claimed, func(a Ancestry) bool { return a.mayHave(r) })
}

// unaccounted reports whether a snapshot stands for unknown revisions that apply, and for any that do not.
//
// A false snapshot can pass off an earlier checkpoint as an edit, but cannot name its own hash.
// So the last of a thief's checkpoints is always unaccounted for.
func (m *Merged) unaccounted(in Sources, s *sight, origins []records.Origin) (inTime, late bool) {
	harmless, sealed := map[name]bool{}, map[name]bool{}
	for _, act := range in.Acts {
		harmless[nameOf(act)] = true
	}
	for _, o := range origins {
		harmless[nameOf(refOf(o))] = true
	}
	for _, rev := range revisionsIn(in.Seals) {
		n := nameOf(rev.Ref())
		sealed[n], harmless[n] = true, harmless[n] || rev.Kind != format.Checkpoint
	}
	for _, end := range s.certain.ends {
		harmless[end] = false // It stands for all before it too.
	}
	for n := range s.certain.has {
		switch marks := m.Summary.marks[n]; {
		case harmless[n]:
		case m.signedInTime(n.ref()):
			inTime = inTime || !sealed[n] && marks&noEdit == 0 && !m.Seen(n.ref())
		default:
			late = late || marks&merged == 0
		}
	}
	return inTime, late
}
