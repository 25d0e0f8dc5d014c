package history_test

import (
	"crypto/sha256"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/history"
)

// world is some links, in an order in which they could have been written, and the chunks made of them.
type world struct {
	links  []format.Link
	span   uint64
	chunks map[format.Hash][]byte
	reads  int
}

// grow draws a history in which authors sometimes branch from an earlier revision, and sometimes merge.
func grow(t *rapid.T) *world {
	w := &world{span: rapid.Uint64Range(1, 8).Draw(t, "span"), chunks: map[format.Hash][]byte{}}
	for i := range rapid.IntRange(1, 50).Draw(t, "revisions") {
		author := format.DeviceID{rapid.ByteMax(2).Draw(t, "author")}
		own := history.Of(refsOf(w.links), author)
		previous := own[max(len(own)-1, 0):]
		if odd := rapid.IntRange(0, 11).Draw(t, "odd"); odd < 3 && len(own) > 0 {
			previous = rapid.SliceOfNDistinct(rapid.SampledFrom(own), 0, min(odd, len(own)), rapid.ID).Draw(t, "previous")
			slices.SortFunc(previous, format.Ref.Compare)
		}
		kind := rapid.SampledFrom([]format.Kind{format.Edit, format.Edit, format.Keys}).Draw(t, "kind")
		w.links = append(w.links, format.NewLink(author, format.Imprint{byte(kind), byte(i)}, previous))
	}
	return w
}

func refsOf(links []format.Link) (refs []format.Ref) {
	for _, l := range links {
		refs = append(refs, l.Ref)
	}
	return refs
}

// under is the truth: the links that lead to some tips.
func (w *world) under(tips []format.Ref) map[format.Ref]bool {
	set := map[format.Ref]bool{}
	for _, l := range slices.Backward(w.links) {
		if set[l.Ref] || slices.Contains(tips, l.Ref) {
			set[l.Ref] = true
			for _, p := range l.Previous {
				set[p] = true
			}
		}
	}
	return set
}

func (w *world) read(h format.Hash) []byte {
	w.reads++
	return w.chunks[h]
}

func (w *world) store(b history.Block, data []byte) { w.chunks[b.Chunk] = data }

// graph holds the spines, and as nodes those of the links in set that they lack, and a few that they have.
func (w *world) graph(t *rapid.T, set map[format.Ref]bool, spines ...history.Spine) *history.Graph {
	g := history.New(w.read, spines...)
	for i, l := range w.links {
		if set[l.Ref] && (!g.Holds(l.Ref) || i%5 == 0) {
			if err := g.Add(&history.Node{Link: l, Pos: uint64(i)}); err != nil {
				t.Fatal(err)
			}
		}
	}
	return g
}

func (w *world) whole(t *rapid.T) *history.Graph { return w.graph(t, w.under(refsOf(w.links))) }

func (w *world) someFrontier(t *rapid.T) []format.Ref {
	tips := rapid.SliceOfN(rapid.SampledFrom(refsOf(w.links)), 1, 5).Draw(t, "tips")
	return w.graph(t, w.under(tips)).Frontier()
}

// erased holds some of the history, of which much is only in the spines of concurrent checkpoints.
func (w *world) erased(t *rapid.T) (*history.Graph, map[format.Ref]bool) {
	tips := w.someFrontier(t)
	var spines []history.Spine
	for range rapid.IntRange(0, 3).Draw(t, "checkpoints") {
		frontier := w.someFrontier(t)
		tips, spines = append(tips, frontier...), append(spines, w.whole(t).Spine(frontier, w.span, w.store))
	}
	return w.graph(t, w.under(tips), spines...), w.under(tips)
}

func TestLackingIsExactlyWhatAnotherDeviceLacks(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := grow(t)
		all := w.whole(t)
		some, held := w.erased(t)
		left := slices.DeleteFunc(slices.Clone(all.Log()), func(n *history.Node) bool { return held[n.Ref] })
		if got := all.Lacking(some.Frontier(), history.Proved); !slices.Equal(got, left) || all.Lead(some.Frontier()) != len(left) {
			t.Fatalf("%d revisions are said to be lacking, but %d are", len(got), len(left))
		}
		if (some.Lag(all.Frontier()) == 0) != (len(left) == 0) || (some.Head() == all.Head()) != (len(left) == 0) {
			t.Fatal("the side that is behind cannot tell")
		}
		for _, n := range left {
			if err := some.Add(&history.Node{Link: n.Link}); err != nil {
				t.Fatal(err)
			}
		}
		if some.Head() != all.Head() {
			t.Fatal("the head depends on the order of arrival, or on what is erased")
		}
	})
}

func TestErasedHistoryGivesExactAnswers(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := grow(t)
		g, held := w.erased(t)
		tips := slices.DeleteFunc(w.someFrontier(t), func(r format.Ref) bool { return !held[r] })
		covered, between, edits := w.under(tips), map[format.Ref]bool{}, 0
		for _, author := range g.Authors() {
			edits += g.EditsOutside(author, tips)
			for l := range g.Between(author, tips, g.Frontier()) {
				between[l.Ref] = true
			}
		}
		for _, l := range w.links {
			_, found := g.Find(l.Author, l.Hash)
			outside := held[l.Ref] && !covered[l.Ref]
			if g.Holds(l.Ref) != held[l.Ref] || found != held[l.Ref] || g.Under(tips).Has(l.Ref) != covered[l.Ref] || between[l.Ref] != outside {
				t.Fatalf("wrong about number %d of author %d", l.Seq, l.Author[0])
			}
			if outside && l.Imprint.Kind() == format.Edit {
				edits--
			}
		}
		all := slices.SortedFunc(maps.Keys(held), format.Ref.Compare)
		if edits != 0 || !slices.Equal(g.Ends(all), g.Frontier()) {
			t.Fatalf("the count of edits is off by %d, or the ends are not the frontier", edits)
		}
	})
}

func TestASpineDependsOnlyOnItsSet(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := grow(t)
		g, _ := w.erased(t)
		want := w.whole(t).Spine(g.Frontier(), w.span, w.store)
		if got := g.Spine(g.Frontier(), w.span, w.store); !slices.Equal(got, want) {
			t.Fatal("two devices with the same revisions make different spines")
		}
		if read, _, err := history.ReadSpine(g.Frontier(), w.span, want.Chunks(), w.read); err != nil || !slices.Equal(read, want) {
			t.Fatalf("a true spine is refused: %v", err)
		}
	})
}

func TestNoOtherChunksPassForASpine(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := grow(t)
		tips := w.someFrontier(t)
		truth := w.whole(t).Spine(tips, w.span, w.store).Chunks()
		others := w.whole(t).Spine(w.someFrontier(t), rapid.Uint64Range(1, 8).Draw(t, "other span"), w.store).Chunks()
		chunks, at := slices.Clone(truth), rapid.IntRange(0, len(truth)-1).Draw(t, "at")
		switch other := rapid.SampledFrom(others).Draw(t, "other"); rapid.IntRange(0, 3).Draw(t, "lie") {
		case 0:
			chunks[at] = other
		case 1:
			chunks = slices.Insert(chunks, at, other)
		case 2:
			chunks = slices.Delete(chunks, at, at+1)
		default:
			data := slices.Clone(w.chunks[chunks[at]])
			data[rapid.IntRange(0, len(data)-1).Draw(t, "byte")] ^= rapid.ByteMin(1).Draw(t, "bits")
			chunks[at] = sha256.Sum256(data)
			w.chunks[chunks[at]] = data
		}
		if _, _, err := history.ReadSpine(tips, w.span, chunks, w.read); (err == nil) != slices.Equal(chunks, truth) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestEveryForkHasTwinsUnderTips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := grow(t)
		g, held := w.erased(t)
		for _, author := range g.Authors() {
			own := uint64(len(history.Of(slices.Collect(maps.Keys(held)), author)))
			twins := g.Twins(author)
			if g.Repeats(author) != own-g.Top(author) || (twins != nil) != (own > g.Top(author)) {
				t.Fatalf("%d revisions up to number %d, but %d repeats", own, g.Top(author), g.Repeats(author))
			}
			for i, twin := range twins {
				path := g.PathUp(twin, func(r format.Ref) bool { return slices.Contains(g.Tips(author), r) })
				if other := twins[1-i]; other.Seq != twin.Seq || other == twin || len(path) == 0 || path[0].Ref != twin {
					t.Fatal("the twins prove nothing")
				}
				for j, l := range path[1:] {
					if !slices.Contains(l.Previous, path[j].Ref) {
						t.Fatal("the path is broken")
					}
				}
			}
		}
	})
}

func TestAStraightSpineIsNotReadAtAStart(t *testing.T) {
	w, g := &world{chunks: map[format.Hash][]byte{}}, history.New(nil)
	add := func(g *history.Graph) {
		if err := g.Add(&history.Node{Link: format.NewLink(format.DeviceID{1}, format.Imprint{byte(format.Edit)}, g.Frontier())}); err != nil {
			t.Fatal(err)
		}
	}
	for range 3*history.Span + 7 {
		add(g)
	}
	before := g.Frontier()
	erased := history.New(w.read, g.Spine(before, history.Span, w.store))
	add(erased)
	if erased.Lead(before) != 1 || erased.EditsOutside(format.DeviceID{1}, nil) != 3*history.Span+8 || w.reads > 0 {
		t.Fatalf("%d blocks were read, or a count is wrong", w.reads)
	}
}
