package history_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/history"
)

// below passes a proof through a signed removal, as a reader gets it.
func below(t rapid.TB, tips []format.Ref, proof history.Proof) []format.Ref {
	op := &format.Op{Cuts: []format.Cut{{Device: tips[0].Author, Tips: tips}}, Stated: proof.Stated}
	if proof.Links != nil {
		op.Links = [][]byte{format.PackLinks(proof.Links)}
	}
	h := format.Header{Kind: format.Remove, Author: format.DeviceID{99}, Seq: 1, Op: op}
	unsigned := func(format.Hash) (none format.Signature) { return none }
	removal, err := format.ParseRevision(format.Hash{}, format.NewRevision(format.Hash{}, h, nil, unsigned).Raw)
	if err != nil {
		t.Fatal(err)
	}
	return removal.Below(tips[0].Author)
}

// With enough links any reader can tell exactly what a cut covers. With too few it takes nothing else for covered,
// and loses nothing that it has stated and still holds, if the remover has that too.
func TestAProofShowsWhatACutCovers(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := grow(t)
		remover, _ := w.erased(t)
		tips := remover.Tips(rapid.SampledFrom(remover.Authors()).Draw(t, "target"))
		stated, most := w.someFrontier(t), rapid.SampledFrom([]int{0, 1, 3, 50}).Draw(t, "most")
		proof := remover.Prove(tips, [][]format.Ref{stated, w.someFrontier(t)}, most, 1<<20)
		if rapid.Bool().Draw(t, "restored") {
			stated = nil
		}
		held := w.under(slices.Concat(stated, w.someFrontier(t)))
		reader := w.graph(t, held)
		proved, truth := reader.Under(reader.Reach(tips, below(t, tips, proof))), w.under(tips)
		known := w.under(slices.DeleteFunc(slices.Clone(stated), func(r format.Ref) bool { return !truth[r] }))
		for r := range held {
			if got := proved.Has(r); got && !truth[r] || !got && (known[r] || truth[r] && most == 50) {
				t.Fatalf("revision %d of %v: proved %v, under the cut %v", r.Seq, r.Author, got, truth[r])
			}
		}
	})
}

func TestLinksAreTakenFromTheTipDownwards(t *testing.T) {
	g, chain := history.New(nil), []format.Ref{{}}
	for i := range 6000 {
		link := format.NewLink(format.DeviceID{1}, format.Imprint{byte(format.Edit), byte(i), byte(i >> 8)}, chain[max(i, 1):])
		if err := g.Add(&history.Node{Link: link}); err != nil {
			t.Fatal(err)
		}
		chain = append(chain, link.Ref)
	}
	for name, c := range map[string]struct {
		peersAt     []int
		room, links int
		stated      []format.Ref
	}{
		"every peer has the tip": {peersAt: []int{6000, 6000}, room: 1 << 20, links: 1024},
		"a few behind":           {peersAt: []int{6000, 5990, 5995}, room: 1 << 20, links: 1024},
		"5,000 behind":           {peersAt: []int{1000, 5990, 1000}, room: 1 << 20, links: 1024, stated: chain[1000:1001]},
		"little room":            {peersAt: []int{5000}, room: 21 * 100, links: 100, stated: chain[5000:5001]},
		"no room":                {peersAt: []int{5000}, room: -1, stated: chain[5000:5001]},
	} {
		var frontiers [][]format.Ref
		for _, seq := range c.peersAt {
			frontiers = append(frontiers, chain[seq:seq+1])
		}
		proof := g.Prove(chain[6000:], frontiers, format.MaxCutLinks, c.room)
		if !slices.Equal(refsOf(proof.Links), chain[6001-c.links:]) || !slices.Equal(proof.Stated, c.stated) {
			t.Errorf("%s: %d links, and the tips %v", name, len(proof.Links), proof.Stated)
		}
	}
}
