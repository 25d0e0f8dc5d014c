package records

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/vault/records/codec"
)

const (
	// typicalRecords bounds the room made for records before it is known how many there are.
	typicalRecords = 3000
	// Less work than this is not worth waking another processor for.
	shareBytes, shareRecords = 64 << 10, 256
)

// Load merges checkpoints and the batches that they do not cover. It fails only
// if a snapshot is malformed.
func Load(bases []Base, batches []Batch) (*State, error) {
	s, _, err := Begin(bases, batches)
	if err == nil {
		s.Complete()
	}
	return s, err
}

// loading is what a State holds between Begin and Complete.
type loading struct {
	work   func()
	merged *State
	late   []Batch
}

// Begin does the part of Load that can fail, and that calls the bases' functions. The State
// looks empty until Complete, but remembers what it is given by Apply. Meanwhile any
// goroutine may call work, which is most of what Complete would otherwise do.
func Begin(bases []Base, batches []Batch) (s *State, work func(), err error) {
	return Hindsight{}.Begin(bases, batches)
}

// Begin is the function Begin, for a vault that version 1 made.
func (h Hindsight) Begin(bases []Base, batches []Batch) (s *State, work func(), err error) {
	return h.begin(bases, batches, nil)
}

func (h Hindsight) begin(bases []Base, batches []Batch, only *sieve) (s *State, work func(), err error) {
	bases, suspects := splitSuspects(bases)
	doubt := new(doubt)
	entries, merged, err := join(bases, doubt, only)
	if err != nil {
		return nil, nil, err
	}
	batches = slices.Clone(batches)
	for i, b := range batches {
		covered := slices.ContainsFunc(bases, func(base Base) bool { return base.sawOriginal(b.Original) })
		batches[i].seen = covered && !merged.lacks[b.Original]
	}
	merged.makeUp(batches)
	if err := doubt.prepare(suspects, bases, entries, batches); err != nil {
		return nil, nil, err
	}
	if merged.upgraded = h.Presumes != nil; merged.upgraded {
		doubt.consult(h, entries, batches)
	}
	work = sync.OnceFunc(func() { merged.fill(entries, batches, doubt) })
	return &State{loading: &loading{work: work, merged: merged}}, work, nil
}

// Loading reports whether the State is waiting for Complete.
func (s *State) Loading() bool { return s.loading != nil }

// Complete ends what Begin began, if that is still to do.
func (s *State) Complete() {
	if l := s.loading; l != nil {
		l.work()
		*s = *l.merged
		for _, b := range l.late {
			s.Apply(b)
		}
	}
}

// fill merges entries and batches, and then settles what is in doubt.
func (s *State) fill(entries []*Change, batches []Batch, doubt *doubt) {
	decoded, n := decodeAll(batches), len(entries)
	for _, changes := range decoded {
		n += len(changes)
	}
	s.changes = make(map[codec.ChangeID]*Change, n)
	s.records = make(map[uint64]*Merged, min(n, typicalRecords))
	s.families = make(map[codec.Family]*Merged, min(n, typicalRecords))
	all := make([]*Merged, 0, min(n, typicalRecords))
	all = s.addInOrder(entries, batches, decoded, all)
	for _, c := range doubt.extras {
		if c = s.stillToAdd(c); c != nil {
			all = touch(all, s.Add(c))
		}
	}
	s.finishPurges(all...)
	doubt.holdPurged(s)
	doubt.presume(s)

	shares := slices.Collect(slices.Chunk(all, shareRecords))
	parallel.Share(shares, len(shares), func(shares iter.Seq2[int, []*Merged]) {
		var buf Heads
		for _, records := range shares {
			for _, r := range records {
				buf = r.summarize(buf)
			}
		}
	})
	s.paths = make(map[string][]*Merged, len(all))
	for _, r := range all {
		s.enter(r)
	}
	s.basesKeepErased = s.keepErased(entries)
}

// addInOrder merges entries and batches, and appends to stale the records to refresh. The first
// copy of a change stays, so unproven ones come last, in a set order.
func (s *State) addInOrder(entries []*Change, batches []Batch, decoded [][]Change, stale []*Merged) []*Merged {
	type late struct {
		*Change     // an entry, or the first of a batch
		batch   int // -1 for an entry
	}
	var last []late
	s.heardOf = map[codec.ChangeID]bool{}
	for _, c := range entries {
		if c.unproven {
			last, s.heardOf[c.id] = append(last, late{c, -1}), true
		} else {
			stale = touch(stale, s.Add(c))
		}
	}
	for i, b := range batches {
		if len(decoded[i]) > 0 && decoded[i][0].unproven {
			last = append(last, late{&decoded[i][0], i})
		} else {
			stale = s.addBatch(b, decoded[i], stale)
		}
	}
	slices.SortStableFunc(last, func(a, b late) int { return cmp.Or(FalseFirst(a.standIn, b.standIn), a.src.Compare(b.src)) })
	for _, l := range last {
		if l.batch < 0 {
			stale = touch(stale, s.Add(l.Change))
		} else {
			stale = s.addBatch(batches[l.batch], decoded[l.batch], stale)
		}
	}
	s.heardOf = nil
	return stale
}

func decodeAll(batches []Batch) [][]Change {
	decoded, size := make([][]Change, len(batches)), 0
	for _, b := range batches {
		size += len(b.Body)
	}
	parallel.Share(batches, size/shareBytes, func(batches iter.Seq2[int, Batch]) {
		var scratch []byte
		for i, b := range batches {
			decoded[i] = b.Decode(&scratch)
		}
	})
	return decoded
}
