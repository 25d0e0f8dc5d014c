package checkpoint

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/lab/memdisk"
)

func with(h format.Header) *Checkpoint {
	return &Checkpoint{Act: &trust.Act{Revision: &format.Revision{Header: h}}}
}

func TestEachChunkOfACheckpointHasOneUse(t *testing.T) {
	index, piece, summary, spine, attachment := format.Hash{1}, format.Hash{2}, format.Hash{3}, format.Hash{4}, format.Hash{5}
	key, indexOfOne := format.KeyID{9}, format.KeyID(append([]byte(IndexLabel), 0, 1))
	k := with(format.Header{
		Chunks: []format.Hash{index, piece, summary, spine},
		Op:     &format.Op{Snapshot: 3, Summary: 1, Spine: 1, Keys: []format.KeyID{key, indexOfOne}},
	})
	k.Indexed, k.Shed = []format.Hash{attachment}, true
	for name, c := range map[string][2][]format.Hash{
		"index":                {k.IndexChunks(), {index}},
		"pieces":               {k.Pieces(), {piece}},
		"summary":              {k.SummaryChunks(), {summary}},
		"spine":                {k.SpineChunks(), {spine}},
		"attachments":          {k.Attachments(), {attachment}},
		"kept once it is shed": {k.NeededChunks(), {index, summary, attachment}},
	} {
		if !slices.Equal(c[0], c[1]) {
			t.Errorf("%s: got %v, want %v", name, c[0], c[1])
		}
	}
	if !slices.Equal(k.ContentKeys(), []format.KeyID{key}) {
		t.Errorf("a device would wait for the keys %v", k.ContentKeys())
	}
}

func TestACheckpointAppliesAllUnderItUnlessItListsLess(t *testing.T) {
	author := format.DeviceID{1}
	tip, cut := format.Ref{Author: author, Seq: 9}, format.Ref{Author: author, Seq: 4}
	for name, c := range map[string]struct{ listed, want []format.Ref }{
		"nothing is listed":      {nil, []format.Ref{tip}},
		"another author is":      {[]format.Ref{{Author: format.DeviceID{2}, Seq: 1}}, []format.Ref{tip}},
		"a cut is":               {[]format.Ref{cut}, []format.Ref{cut}},
		"all its edits are held": {[]format.Ref{{Author: author}}, nil},
	} {
		k := with(format.Header{Parents: []format.Ref{tip}, Op: &format.Op{Applied: c.listed}})
		if got := k.Applied(author); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyALaterCheckpointOfTheSameHistorySupersedesOne(t *testing.T) {
	set := &Set{local: local.New(new(memdisk.Tables))}
	write := func(author byte, parents ...format.Ref) *Checkpoint {
		id := format.DeviceID{author}
		h := format.Header{Kind: format.Checkpoint, Author: id, Seq: history.TopOf(parents, id) + 1, Parents: parents, Op: new(format.Op)}
		rev := format.NewRevision(format.Hash{}, h, nil, func(format.Hash) (none format.Signature) { return none })
		if err := set.local.AddNode(local.NewNode(rev, uint64(len(set.local.Graph.Log())+1), new(local.Entry))); err != nil {
			t.Fatal(err)
		}
		return &Checkpoint{Act: &trust.Act{Revision: rev}}
	}
	first := write(1)
	second, crossing := write(1, first.Ref()), write(2, first.Ref())
	if got := set.Latest([]*Checkpoint{first, second, crossing}); !slices.Equal(got, []*Checkpoint{second, crossing}) {
		t.Errorf("the records would start from %d checkpoints, and not from the two that crossed", len(got))
	}
	joined := write(1, second.Ref(), crossing.Ref())
	if got := set.Latest([]*Checkpoint{first, second, crossing, joined}); !slices.Equal(got, []*Checkpoint{joined}) {
		t.Errorf("the records would start from %d checkpoints, and not from the one that joins them", len(got))
	}
}
