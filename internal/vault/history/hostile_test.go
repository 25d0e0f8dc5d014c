package history_test

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// packed stores links as chunks, each as full as a checkpoint's may be.
func (w *world) packed(links []format.Link) (chunks []format.Hash) {
	slices.SortFunc(links, func(a, b format.Link) int { return a.Compare(b.Ref) })
	for some := range slices.Chunk(links, 4096) {
		data := format.PackLinks(some)
		chunks = append(chunks, sha256.Sum256(data))
		w.chunks[sha256.Sum256(data)] = data
	}
	return chunks
}

func TestAChunkThatASpineRepeatsIsReadOnce(t *testing.T) {
	w, link := &world{chunks: map[format.Hash][]byte{}}, format.NewLink(format.DeviceID{1}, format.Imprint{}, nil)
	chunks := slices.Repeat(w.packed([]format.Link{link}), format.MaxChunksPerCheckpoint)
	if _, _, err := history.ReadSpine([]format.Ref{link.Ref}, history.Span, chunks, w.read); err == nil || w.reads > 1 {
		t.Fatalf("after %d reads: %v", w.reads, err)
	}
}

func TestASpineOfManyBranchesCostsOnlyItsSize(t *testing.T) {
	const branches, bytesEach = 10_000, 10 << 10
	w := &world{chunks: map[format.Hash][]byte{}}
	for i := range branches {
		w.links = append(w.links, format.NewLink(format.DeviceID{1}, format.Imprint{0, byte(i), byte(i >> 8)}, nil))
	}
	chunks := w.packed(w.links)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := history.ReadSpine(refsOf(w.links[:1]), history.Span, chunks, w.read)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / branches; err == nil || each > bytesEach {
		t.Fatalf("with %d bytes allocated for each link: %v", each, err)
	}
}

// FuzzReadSpine claims for two chunks the tips that they lead to, since no mutation would find those.
func FuzzReadSpine(f *testing.F) {
	author := format.DeviceID{1}
	first := format.NewLink(author, format.Imprint{1}, nil)
	second := format.NewLink(author, format.Imprint{2}, []format.Ref{first.Ref})
	third := format.NewLink(author, format.Imprint{3}, []format.Ref{second.Ref})
	f.Add(format.PackLinks([]format.Link{first, second}), format.PackLinks([]format.Link{third}), uint8(1))
	f.Add(format.PackLinks([]format.Link{first}), format.PackLinks([]format.Link{format.NewLink(format.DeviceID{2}, format.Imprint{}, nil)}), uint8(9))
	f.Fuzz(func(t *testing.T, one, two []byte, span uint8) {
		chunks := []format.Hash{sha256.Sum256(one), sha256.Sum256(two)}
		w := &world{chunks: map[format.Hash][]byte{chunks[0]: one, chunks[1]: two}}
		for _, data := range [][]byte{one, two} {
			links, _ := format.UnpackLinks(data)
			w.links = append(w.links, links...)
		}
		tips := slices.DeleteFunc(refsOf(w.links), func(r format.Ref) bool {
			return slices.ContainsFunc(w.links, func(l format.Link) bool { return slices.Contains(l.Previous, r) })
		})
		_, g, err := history.ReadSpine(tips, uint64(span)+1, chunks, w.read)
		if err != nil {
			return
		}
		for ref := range w.under(tips) {
			if !slices.Contains(refsOf(w.links), ref) || !g.Holds(ref) {
				t.Fatalf("a spine passed without %v", ref)
			}
		}
	})
}
