package replica

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

func numbered(from, to int) (chunks []format.Hash) {
	for i := from; i < to; i++ {
		chunks = append(chunks, format.Sum("chunk", format.Encode(i)))
	}
	return chunks
}

// stocked returns a replica that holds some chunks and lacks others.
func stocked(t *testing.T, room int64, held, missing []format.Hash) *Replica {
	r := firstFolder(t).Replica
	r.local.Room = func() int64 { return room }
	r.wanted.ForgetRoom()
	for _, h := range held {
		r.chunks.NoteStored(h, 1)
	}
	r.chunks.Await(missing)
	return r
}

// hear has a replica take in the wants of another's letter.
func hear(t *testing.T, r, from *Replica, turn uint64) *peers.Peer {
	t.Helper()
	data, err := (&format.Letter{Want: from.offers.WantedChunks(), Lacks: from.offers.Lacks(turn)}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	letter, err := format.ParseLetter(data)
	if err != nil {
		t.Fatal(err)
	}
	p := peers.Asker(new(format.SignedStatement), nil)
	p.Stated.Counter = 1
	r.offers.TakeWants(p, &Mail{Letter: letter, Stated: p.Stated})
	return p
}

func TestLostChunksHideNoOthers(t *testing.T) {
	const roomy = 1 << 40
	for _, count := range []int{format.MaxWant - 1, format.MaxWant, format.MaxLacks, 3 * format.MaxLacks} {
		for _, room := range []int64{roomy, format.MaxChunk} {
			lost, good := numbered(0, count), numbered(count, count+1)
			holder, asker := stocked(t, roomy, good, lost), stocked(t, room, nil, slices.Concat(lost, good))
			asked := false
			for turn := range uint64(20) {
				p := hear(t, holder, asker, turn)
				if asked = asked || slices.Contains(p.Wants, good[0]); p.Supplied != 0 {
					t.Fatalf("beside %d lost chunks, a peer that lacks one held here counts as supplied", count)
				}
			}
			if !asked {
				t.Errorf("beside %d lost chunks, with room for %d bytes, the good one is never asked for", count, room)
			}
			if p := hear(t, holder, stocked(t, room, good, lost), 0); p.Supplied == 0 || holder.wanted.MayHaveChunks(p) {
				t.Errorf("a peer that lacks the same %d chunks is not known to", count)
			}
		}
	}
}

func TestAPeerWithNoRoomAsksForNoAttachmentAndIsNotSupplied(t *testing.T) {
	chunks := numbered(0, 100)
	holder := stocked(t, 1<<40, chunks, nil)
	if p := hear(t, holder, stocked(t, 0, nil, chunks), 0); p.Supplied != 0 || slices.ContainsFunc(p.Wants, holder.chunks.Has) {
		t.Fatalf("supplied at %d, with %d wants", p.Supplied, len(p.Wants))
	}
}

// Sizing each missing chunk as the largest made a small disk search every checkpoint for each of them, at every step.
func TestRoomIsCountedByOfferedSizes(t *testing.T) {
	chunks := numbered(0, 100)
	r := stocked(t, format.MaxChunk+50, nil, chunks)
	var items []format.Item
	for _, h := range chunks {
		items = append(items, format.Item{ID: h, Kind: format.ChunkItem, Size: 10})
	}
	if asked, fit := len(r.wanted.MissingChunks()), len(r.wanted.ThatFit(items)); asked != 100 || fit != 6 {
		t.Fatalf("%d chunks are asked for, and %d fetched", asked, fit)
	}
}
