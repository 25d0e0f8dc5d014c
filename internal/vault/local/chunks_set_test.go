package local_test

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/lab/memdisk"
)

var (
	data = []byte("a chunk")
	hash = format.Hash(sha256.Sum256(data))
	just = []format.Hash{hash}
)

func newSet() (*local.ChunkSet, *txn.Tx) {
	tx := txn.New(new(memdisk.Tables))
	return local.NewChunkSet(tx), tx
}

func TestTheStatesOfAChunk(t *testing.T) {
	type step func(*local.ChunkSet)
	type state struct{ has, readable, missing, rotted, unused bool }
	await := func(s *local.ChunkSet) { s.Await(just) }
	put := func(s *local.ChunkSet) { s.Put(hash, data) }
	stage := func(s *local.ChunkSet) { s.Stage(hash) }
	rot := func(s *local.ChunkSet) { s.MarkRotted(hash) }
	inRecords := func(s *local.ChunkSet) { s.MarkInRecords(hash) }
	remove := func(s *local.ChunkSet) { s.Delete(hash) }
	held := state{has: true, readable: true, unused: true}
	for _, c := range []struct {
		name  string
		steps []step
		want  state
	}{
		{"awaited twice", []step{await, await}, state{missing: true}},
		{"no longer awaited", []step{await, (*local.ChunkSet).ForgetMissing}, state{}},
		{"come", []step{await, put}, held},
		{"awaited although held", []step{put, await, (*local.ChunkSet).ForgetMissing}, held},
		{"staged", []step{stage, put}, state{has: true, readable: true}},
		{"rotted in an attachment", []step{put, rot, await}, state{missing: true, rotted: true, unused: true}},
		{"rotted in a snapshot", []step{put, rot, inRecords, await}, state{has: true, missing: true, rotted: true, unused: true}},
		{"repaired", []step{put, rot, inRecords, await, put}, held},
		{"deleted while rotted", []step{put, rot, await, remove}, state{}},
	} {
		s, _ := newSet()
		for _, step := range c.steps {
			step(s)
		}
		got := state{s.Has(hash), s.CanRead(just), s.Misses(hash), s.HasRot(), s.Unused(slices.Values(just), nil) != nil}
		if got != c.want || slices.Equal(s.Missing(), just) != c.want.missing {
			t.Errorf("%s: got %+v with %d missing, not %+v", c.name, got, len(s.Missing()), c.want)
		}
	}
}

func TestEitherCopyMendsTheOther(t *testing.T) {
	for _, c := range []struct {
		name    string
		damaged []int // 0 is the chunk, and 1 its second copy
		want    error
	}{
		{"neither", nil, nil},
		{"the chunk", []int{0}, nil},
		{"its copy", []int{1}, nil},
		{"both", []int{0, 1}, local.ErrRotted},
	} {
		s, tx := newSet()
		s.Put(hash, data)
		s.Spare(hash)
		s.SaveSpares()
		keys := [][]byte{hash[:], s.SpareKeys()[0]}
		for _, i := range c.damaged {
			tx.Put(kv.Chunks, keys[i], []byte("damaged"))
		}
		got, err := s.Read(hash)
		if !errors.Is(err, c.want) || slices.Equal(got, data) != (c.want == nil) || s.MustSaveSpares() != (len(c.damaged) == 1) {
			t.Errorf("%s: read %q (%v), and must save: %v", c.name, got, err, s.MustSaveSpares())
		}
		s.SaveSpares()
		for _, key := range keys {
			if slices.Equal(local.ChunkInEntry(key, tx.Get(kv.Chunks, key)), data) != (c.want == nil) {
				t.Errorf("%s: a copy is left as %q", c.name, tx.Get(kv.Chunks, key))
			}
		}
	}
}

// Whatever is concluded from a chunk's absence from a letter rests on Whole.
func TestALetterIsWholeOnlyIfItNamesEveryMissingChunk(t *testing.T) {
	for _, c := range []struct {
		missing int
		noRoom  bool
		whole   bool
	}{
		{missing: format.MaxWant - 1, whole: true},
		{missing: format.MaxWant, whole: true},
		{missing: 1, noRoom: true, whole: true},
		{missing: format.MaxLacks, whole: true},
		{missing: format.MaxLacks + format.MaxWant + 1},
	} {
		asker, _ := newSet()
		for i := range c.missing {
			asker.Await([]format.Hash{format.Sum("chunk", format.Encode(i))})
		}
		fit := asker.Missing()
		if c.noRoom {
			fit = nil
		}
		letter := &format.Letter{Want: asker.Wanted(fit)}
		if !local.ListsAllChunks(letter.Want) {
			letter.Lacks = asker.Lacks(0, c.noRoom)
		}
		reader, _ := newSet()
		l := reader.LackingIn(letter)
		namesAll := !slices.ContainsFunc(asker.Missing(), func(h format.Hash) bool { return !l.Has(h) })
		if l.Whole != c.whole || namesAll != c.whole || l.NoRoom != c.noRoom {
			t.Errorf("%+v: whole %v, names all %v, no room %v", c, l.Whole, namesAll, l.NoRoom)
		}
	}
}
