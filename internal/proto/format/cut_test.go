package format_test

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

var target = format.DeviceID{7}

// chainOf returns the first links of an author's.
func chainOf(author format.DeviceID, length int) (links []format.Link) {
	var previous []format.Ref
	for i := range length {
		links = append(links, format.NewLink(author, format.Imprint{byte(format.Edit), byte(i), byte(i >> 8)}, previous))
		previous = []format.Ref{links[i].Ref}
	}
	return links
}

// removal cuts the target at the last of some links.
func removal(chain []format.Link, stated []format.Ref, links ...[]byte) *format.Revision {
	cut := format.Cut{Device: target, Tips: []format.Ref{chain[len(chain)-1].Ref}}
	op := &format.Op{Cuts: []format.Cut{cut}, Exact: true, Stated: stated, Links: links}
	return format.NewRevision(vault, format.Header{Kind: format.Remove, Author: id, Seq: 1, Op: op}, nil, device.Author.Sign)
}

func TestARemovalNamesRevisionsBelowItsCut(t *testing.T) {
	chain := chainOf(target, 5)
	signed := removal(chain, []format.Ref{chain[0].Ref}, format.PackLinks(chain[3:]))
	const pinned = "a405818350070000000000000000000000000000008183500700000000000000000000000000000005582086582385a1e72c0a56e4f7ed2c1d68d49e716cccb1dad48eb56b1382934d53c7f61850f51851815867835007000000000000000000000000000000582a0903000000000000000000000000000000000000000904000000000000000000000000000000000000008183000081820358207924a265a2fae88faeeb2a8330402f533751dfdbebd84b79b82d857aad909ddf1852818350070000000000000000000000000000000158204a762e3baafe2f570ff375a0bf9c8bd7d78e1753a2300bd4c225c5ca0e7b5044"
	if got := hex.EncodeToString(format.Encode(signed.Op)); got != pinned {
		t.Errorf("its op is %s", got)
	}
	parsed, err := format.ParseRevision(vault, signed.Raw)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range []*format.Revision{signed, parsed} {
		if got := r.Below(target); !r.Op.Exact || !slices.Equal(got, []format.Ref{chain[0].Ref, chain[2].Ref, chain[3].Ref}) || r.Below(id) != nil {
			t.Errorf("below its cut: %v", got)
		}
	}
}

func TestFalseProofsOfACutAreRefused(t *testing.T) {
	chain, long, others := chainOf(target, 5), chainOf(target, format.MaxCutLinks+1), chainOf(format.DeviceID{8}, 5)
	branch := format.NewLink(target, format.Imprint{1}, []format.Ref{chain[2].Ref})
	forked := append(slices.Clone(chain), branch)
	slices.SortFunc(forked, func(a, b format.Link) int { return a.Compare(b.Ref) })
	for name, r := range map[string]*format.Revision{
		"links that stop short of the tip": removal(chain, nil, format.PackLinks(chain[:4])),
		"links past the tip":               removal(chain[:4], nil, format.PackLinks(chain)),
		"a branch beside the cut":          removal(chain, nil, format.PackLinks(forked)),
		"another device's links":           removal(chain, nil, format.PackLinks(others)),
		"more lists than cuts":             removal(chain, nil, format.PackLinks(chain), format.PackLinks(chain)),
		"too many links":                   removal(long, nil, format.PackLinks(long)),
		"no links":                         removal(chain, nil, []byte{}),
		"another device's tip":             removal(chain, []format.Ref{others[0].Ref}),
		"a tip with no number":             removal(chain, []format.Ref{{Author: target}}),
		"too many tips":                    removal(chain, slices.Repeat([]format.Ref{chain[0].Ref}, format.MaxTips+1)),
	} {
		if _, err := format.ParseRevision(vault, r.Raw); !errors.Is(err, format.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := format.ParseRevision(vault, removal(long, nil, format.PackLinks(long[1:])).Raw); err != nil {
		t.Errorf("the most links: %v", err)
	}
}

// FuzzCutLinks requires that no bytes make a removal name a revision which does not lead to its cut's tip.
func FuzzCutLinks(f *testing.F) {
	chain := chainOf(target, 9)
	f.Add(format.PackLinks(chain))
	f.Add(format.PackLinks(chain[6:]))
	f.Fuzz(func(t *testing.T, links []byte) {
		r, err := format.ParseRevision(vault, removal(chain, nil, links).Raw)
		if err != nil {
			return
		}
		for _, ref := range r.Below(target) {
			if !slices.ContainsFunc(chain, func(l format.Link) bool { return l.Ref == ref }) {
				t.Fatalf("%v is not under the cut", ref)
			}
		}
	})
}
