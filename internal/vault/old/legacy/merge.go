package legacy

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// Sources is all that version 1 contributes to some records.
type Sources struct {
	// Summaries are those of the version-2 checkpoints that are merged, and Seals those outside their sets.
	Summaries []*Summary
	Seals     []*Seal
	// Cuts lists the authors that are not paired, with the tips up to which their edits apply.
	Cuts []format.Cut
	// Acts are those of version 1 that are stored.
	Acts []format.Ref
	// IsNew reports whether a revision is of version 2, whose numbers start again at 1.
	IsNew func(format.Ref) bool
	// Open returns the plaintext of an edit or of a checkpoint's snapshot, or nil if it cannot be read.
	Open func(*format.Revision) []byte
}

// Merged is what version 1 adds to some records.
type Merged struct {
	Bases   []records.Base
	Batches []records.Batch
	// Summary is for a checkpoint of the result.
	Summary *Summary
	// Suspect says that one of the seals has a suspect snapshot.
	Suspect bool
	// Erasable says that the seals hold values which some checkpoint was written to erase.
	Erasable bool

	isNew  func(format.Ref) bool
	covers map[format.DeviceID]Ancestry // of the authors that are not paired
	sights []*sight                     // of the summaries, and then of the trusted bases
	// ancestries are those of all the snapshots that are merged, suspect ones too.
	ancestries []Ancestry
	// claimed are those of the suspect snapshots that a paired device signed or erased to.
	claimed   []Ancestry
	hindsight records.Hindsight
	state     *records.State // that of Begin
}

// sight is what one snapshot has seen, in the light of all that is known.
type sight struct {
	*Summary
	certain, doubtful Ancestry
}

func (l *Lineage) sight(s *Summary) *sight {
	return &sight{s, l.walk(s.marked(covered), l.allParents), l.walk(s.marked(doubted), l.allParents)}
}

func (s *sight) names(r format.Ref) bool { return s.certain.Has(r) || s.marks[nameOf(r)]&merged != 0 }

// guesses reports whether a revision is too old for the snapshot to tell, but by its number.
func (s *sight) guesses(r format.Ref) bool {
	return r.Seq < s.unnamed[r.Author] && s.certain.mayHave(r) && !s.names(r)
}

// SeenBy returns the test of whether a snapshot has seen a revision, or may have so that a merge would hold it for good.
func (l *Lineage) SeenBy(s *Summary) func(format.Ref) bool {
	sight := l.sight(s)
	return func(r format.Ref) bool { return sight.names(r) || sight.guesses(r) }
}

func (s *sight) includes(k *format.Revision) bool {
	return !slices.ContainsFunc(k.Parents, func(tip format.Ref) bool { return !s.certain.Has(tip) })
}

// Merge decides what each version-1 edit and snapshot adds. The result depends only on the set of sources.
func Merge(in Sources) *Merged {
	lineage := Trace(in.Seals, in.Summaries)
	m := &Merged{Summary: newSummary(), isNew: in.IsNew, covers: map[format.DeviceID]Ancestry{}}
	m.Summary.parents, m.Summary.Cuts = lineage.parents, in.Cuts
	for _, cut := range in.Cuts {
		m.covers[cut.Device] = lineage.Cover(cut.Tips)
	}
	for _, s := range in.Summaries {
		m.sights = append(m.sights, lineage.sight(s))
		m.absorb(m.sights[len(m.sights)-1], false)
	}
	m.lookBack()
	m.addBases(in, lineage)
	m.addEdits(in)
	return m
}

// Begin is records.Begin for what version 2 wrote, together with all that has been merged here.
func (m *Merged) Begin(bases []records.Base, batches []records.Batch) (_ *records.State, work func(), err error) {
	m.state, work, err = m.hindsight.Begin(slices.Concat(bases, m.Bases), slices.Concat(batches, m.Batches))
	return m.state, work, err
}

// MarshalSummary encodes the summary for a checkpoint of the records that Begin gave, once they are complete.
func (m *Merged) MarshalSummary() []byte {
	s := *m.Summary
	s.Lacked = m.state.Lacked(s.Lacked)
	return s.Marshal()
}

func (m *Merged) absorb(s *sight, suspect bool) {
	m.Summary.absorb(s.Summary, suspect)
	m.ancestries = append(m.ancestries, s.certain, s.doubtful)
}

// gather returns, in order and once each, what pick finds in the seals.
func gather(seals []*Seal, pick func(*Seal) []*format.Revision) (all []*format.Revision) {
	for _, s := range seals {
		all = append(all, pick(s)...)
	}
	slices.SortFunc(all, byRef)
	return slices.CompactFunc(all, same)
}

// BasesIn and EditsIn return those of some seals, in order and once each.
func BasesIn(seals []*Seal) []*format.Revision {
	return gather(seals, func(s *Seal) []*format.Revision { return s.Bases })
}

func EditsIn(seals []*Seal) []*format.Revision {
	return slices.DeleteFunc(revisionsIn(seals), func(rev *format.Revision) bool { return rev.Kind != format.Edit })
}

func revisionsIn(seals []*Seal) []*format.Revision {
	return gather(seals, func(s *Seal) []*format.Revision { return s.Revisions })
}

func (m *Merged) addBases(in Sources, lineage *Lineage) {
	all := BasesIn(in.Seals)
	sights := map[*format.Revision]*sight{}
	for _, k := range all {
		sights[k] = lineage.sight(Summarize(k))
	}
	// A checkpoint is tried after those that may include it, and trusted ones go first.
	slices.SortStableFunc(all, func(a, b *format.Revision) int { return len(sights[b].certain.has) - len(sights[a].certain.has) })
	var trusted, suspects []*format.Revision
	for _, k := range all {
		if m.trusts(k) {
			trusted = append(trusted, k)
		} else {
			suspects = append(suspects, k)
		}
	}
	for i, k := range slices.Concat(trusted, suspects) {
		// Merging a suspect one again would bring back, as held, what has been purged of it since.
		again := i >= len(trusted) && slices.ContainsFunc(in.Summaries, func(s *Summary) bool { return s.marks[nameOf(k.Ref())]&takenIn != 0 })
		if again || slices.ContainsFunc(m.sights, func(s *sight) bool { return s.includes(k) }) {
			m.Erasable = true
			continue
		}
		base := records.Base{Snapshot: in.Open(k), Lifted: m.applies}
		origins, err := base.Origins()
		if err != nil {
			continue
		}
		if i < len(trusted) {
			m.sights = append(m.sights, sights[k])
			m.watch(&base, sights[k])
			m.absorb(sights[k], false)
		} else {
			m.suspect(&base, in, k, sights[k], origins)
		}
		m.Erasable = m.Erasable || len(m.Bases)+len(in.Summaries) > 0
		m.Bases = append(m.Bases, base)
	}
}

// trusts reports whether a checkpoint applies as an edit would, and all that it took as applied still does.
func (m *Merged) trusts(k *format.Revision) bool {
	return m.signedInTime(k.Ref()) && !slices.ContainsFunc(Applied(k), func(tip format.Ref) bool { return !m.signedInTime(tip) })
}

// Applied returns the tips up to which a version-1 checkpoint took edits as applied.
func Applied(k *format.Revision) []format.Ref {
	unlisted := slices.DeleteFunc(slices.Clone(k.Parents), func(tip format.Ref) bool {
		return slices.ContainsFunc(k.Op.Applied, func(listed format.Ref) bool { return listed.Author == tip.Author })
	})
	return slices.DeleteFunc(append(unlisted, k.Op.Applied...), func(tip format.Ref) bool { return tip.Seq == 0 })
}

func (m *Merged) addEdits(in Sources) {
	for _, rev := range revisionsIn(in.Seals) {
		ref := rev.Ref()
		if rev.Kind == format.Checkpoint {
			isBase := func(s *Seal) bool {
				return slices.ContainsFunc(s.Bases, func(k *format.Revision) bool { return same(k, rev) })
			}
			m.Erasable = m.Erasable || !slices.ContainsFunc(in.Seals, isBase)
		}
		if rev.Kind != format.Edit {
			m.Summary.marks[nameOf(ref)] |= noEdit
			continue
		}
		if m.Seen(ref) {
			m.Erasable = true
			continue
		}
		body := in.Open(rev)
		if body == nil {
			continue
		}
		m.Batches = append(m.Batches, records.Batch{
			Origin: records.Origin{Author: rev.Author, Seq: rev.Seq, Rev: rev.Hash, Time: rev.Time},
			Held:   !m.signedInTime(ref), Body: body,
			Doubted: slices.ContainsFunc(m.sights, func(s *sight) bool { return m.guesses(s, ref) }),
			// It writes an earlier edit again, which a snapshot may have seen purged.
			Repeat: rev.Op != nil && rev.Op.Carries != nil && m.Seen(*rev.Op.Carries),
		})
		m.Summary.marks[nameOf(ref)] |= merged
	}
}

// Seen reports whether one of the snapshots has merged a revision for certain.
func (m *Merged) Seen(r format.Ref) bool {
	return slices.ContainsFunc(m.sights, func(s *sight) bool { return s.names(r) })
}

// Has reports whether a revision is merged, from a snapshot or from a seal.
func (m *Merged) Has(r format.Ref) bool { return m.Seen(r) || m.Summary.marks[nameOf(r)]&merged != 0 }

// Doubts reports whether one of the snapshots may have merged a revision, and cannot tell.
func (m *Merged) Doubts(r format.Ref) bool {
	return slices.ContainsFunc(m.sights, func(s *sight) bool { return m.guesses(s, r) || m.mayHavePurged(s, r) })
}

// Extend tells the base of a version-2 checkpoint what it has seen and lifted of version 1.
// i is the place of its summary in Sources.
func (m *Merged) Extend(base *records.Base, i int) {
	saw, lifted := base.Saw, base.Lifted
	m.watch(base, m.sights[i])
	sawOld := base.Saw
	base.Saw = func(o records.Origin) bool { return sawOld(o) || saw(o) }
	base.Lifted = func(o records.Origin) bool {
		if m.isNew(refOf(o)) {
			return lifted(o)
		}
		return m.applies(o)
	}
}

func (m *Merged) watch(base *records.Base, s *sight) {
	base.Saw = func(o records.Origin) bool { return s.names(refOf(o)) || m.inherits(s, refOf(o)) }
	base.Doubts = func(o records.Origin) bool { return m.guesses(s, refOf(o)) }
	base.Old = func(o records.Origin) bool { return !m.isNew(refOf(o)) }
	if len(s.doubtful.has) > 0 {
		base.MayHavePurged = func(o records.Origin) bool { return m.mayHavePurged(s, refOf(o)) }
	}
}

func refOf(o records.Origin) format.Ref { return format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev} }

func (m *Merged) guesses(s *sight, r format.Ref) bool { return s.guesses(r) && !m.isNew(r) }

// mayHavePurged reports whether a snapshot has seen a revision only through a suspect one.
func (m *Merged) mayHavePurged(s *sight, r format.Ref) bool {
	return s.doubtful.mayHave(r) && !s.names(r) && !m.isNew(r)
}

// inherits reports whether s has seen a revision that another snapshot has a change from, though nothing
// names it any more: s has all the revisions that it could be an ancestor of.
func (m *Merged) inherits(s *sight, r format.Ref) bool {
	unseen := func(end name) bool { return end.author == r.Author && end.seq > r.Seq && !s.certain.has[end] }
	elsewhere := func(a Ancestry) bool { return a.Has(r) || slices.ContainsFunc(a.ends, unseen) }
	return s.guesses(r) && m.Summary.marks[nameOf(r)] == 0 && !slices.ContainsFunc(m.ancestries, elsewhere) && !m.isNew(r)
}

// signedInTime reports whether a revision's author is paired, or hashes show that a cut or a keep covers it.
func (m *Merged) signedInTime(r format.Ref) bool {
	cover, unpaired := m.covers[r.Author]
	return !unpaired || cover.Has(r)
}

func (m *Merged) applies(o records.Origin) bool { return m.signedInTime(refOf(o)) }

// pastCut reports whether a revision that a snapshot took as applied must be held. One that is
// older than every trail goes by its number, or a removal would hold all that its target ever wrote.
func (m *Merged) pastCut(o records.Origin) bool {
	cover, unpaired := m.covers[o.Author]
	_, named := m.Summary.parents[nameOf(refOf(o))]
	return unpaired && !cover.Has(refOf(o)) && (named || !cover.mayHave(refOf(o)))
}
