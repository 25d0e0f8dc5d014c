package edits

import (
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// bare is a store with only the product's merge and snapshots. It signs and seals nothing, which makes a seed cheap.
type bare struct {
	vault     format.Hash
	id        format.DeviceID
	merged    *records.State
	batches   []records.Batch
	has, cuts marks
	// heard has what each other member is known to have had. Hearsay counts, so a wait ends no later than on a replica.
	heard     map[format.DeviceID]marks
	snapshots []*snapshot
	chunks    map[format.Hash][]byte // shared by a vault's devices
	sight     sight                  // until the records change
}

// marks has a number of edits for each author.
type marks map[format.DeviceID]uint64

func (m marks) cover(o records.Origin) bool { return o.Seq <= m[o.Author] }

type snapshot struct {
	data      []byte
	has, cuts marks
	follows   []*snapshot
}

func newBare() store {
	b := &bare{vault: sha256.Sum256([]byte(rand.Text())), has: marks{}, cuts: marks{}, heard: map[format.DeviceID]marks{}, chunks: map[format.Hash][]byte{}}
	return b.recovered()
}

func (b *bare) newVault() store { return newBare() }

// load starts from the latest snapshots that have applied no edit which is held by now.
func (b *bare) load() {
	usable := only(b.snapshots, func(s *snapshot) bool {
		for author, cut := range b.cuts {
			if _, knew := s.cuts[author]; !knew && s.has[author] > cut {
				return false
			}
		}
		return true
	})
	var bases []records.Base
	tail := slices.Clone(b.batches)
	for _, s := range usable {
		if !slices.ContainsFunc(usable, func(later *snapshot) bool { return slices.Contains(later.follows, s) }) {
			bases = append(bases, records.Base{Snapshot: s.data, Saw: s.has.cover})
			tail = slices.DeleteFunc(tail, func(batch records.Batch) bool { return s.has.cover(batch.Origin) })
		}
	}
	for i := range tail {
		tail[i] = b.judged(tail[i])
	}
	var err error
	b.merged, err = records.Load(bases, tail)
	ok(err)
	b.sight = nil
	b.merged.SetStore(b.holds)
}

func (b *bare) judged(batch records.Batch) records.Batch {
	cut, removed := b.cuts[batch.Author]
	batch.Held = removed && batch.Seq > cut
	return batch
}

func (b *bare) receive(batch records.Batch) {
	if !b.has.cover(batch.Origin) {
		b.batches, b.has[batch.Author] = append(b.batches, batch), batch.Seq
		b.sight = nil
		b.merged.Apply(b.judged(batch))
	}
}

func (b *bare) state() *records.State {
	b.merged.Revocable = func(o records.Origin) bool { return o.Author != b.id }
	b.merged.Unconfirmed = func(o records.Origin) (names []string) {
		for id, has := range b.heard {
			if _, removed := b.cuts[id]; !removed && id != b.id && !has.cover(o) {
				names = append(names, id.String())
			}
		}
		return names
	}
	return b.merged
}

func (b *bare) save(draft records.Draft) (edit format.Hash) {
	for _, body := range draft.Bodies {
		edit = sha256.Sum256(body.Data)
		b.receive(records.Batch{Origin: records.Origin{Author: b.id, Seq: b.has[b.id] + 1, Rev: edit, Time: start}, Body: body.Data})
	}
	return edit
}

func (b *bare) holds(id format.Hash) bool { return b.chunks[id] != nil }

func (b *bare) chunk(id format.Hash) ([]byte, error) { return slices.Clone(b.chunks[id]), nil }

func (b *bare) putChunk(data []byte) { b.chunks[sha256.Sum256(data)] = data }

func (b *bare) invite() store {
	d := b.reopened().(*bare)
	copy(d.id[:], rand.Text())
	b.hear(d)
	d.hear(b)
	return d
}

func (b *bare) exchange(with store) {
	other := with.(*bare)
	b.take(other)
	other.take(b)
	b.hear(other)
	other.hear(b)
}

func (b *bare) hear(from *bare) {
	learn := func(id format.DeviceID, has marks) {
		known := maps.Clone(has)
		for author, seq := range b.heard[id] {
			known[author] = max(known[author], seq)
		}
		b.heard[id] = known
	}
	for id, has := range from.heard {
		learn(id, has)
	}
	learn(from.id, from.has)
}

func (b *bare) take(from *bare) {
	cuts := len(b.cuts)
	maps.Copy(b.cuts, from.cuts)
	for _, batch := range from.batches {
		b.receive(batch)
	}
	b.snapshots = append(b.snapshots, only(from.snapshots, func(s *snapshot) bool { return !slices.Contains(b.snapshots, s) })...)
	if len(b.cuts) > cuts || b.merged.Unordered() {
		b.load()
	}
}

func (b *bare) remove(target store) {
	id := target.(*bare).id
	b.cuts[id] = b.has[id]
}

func (b *bare) checkpoint() {
	data, _ := b.merged.Snapshot()
	b.snapshots = append(b.snapshots, &snapshot{data, maps.Clone(b.has), maps.Clone(b.cuts), slices.Clone(b.snapshots)})
	b.load()
}

// forgetPurged has no attic to empty.
func (b *bare) forgetPurged() {}

func (b *bare) reopened() store {
	d := &bare{b.vault, b.id, nil, slices.Clone(b.batches), maps.Clone(b.has), maps.Clone(b.cuts), maps.Clone(b.heard), slices.Clone(b.snapshots), b.chunks, nil}
	d.load()
	return d
}

func (b *bare) recovered(kept ...store) store {
	d := b.reopened().(*bare)
	copy(d.id[:], rand.Text())
	if kept != nil {
		d.remove(b)
	}
	return d
}

func (b *bare) former() transfer.FormerVault {
	return transfer.FormerVault{State: b.merged, Vault: b.vault, Self: b.id, Name: format.DeviceID.String, Holds: b.holds, Past: b.past}
}

func (b *bare) past(yield func(*records.Change) bool) {
	for _, batch := range b.batches {
		for _, c := range b.judged(batch).Decode(new([]byte)) {
			if !yield(&c) {
				return
			}
		}
	}
}
