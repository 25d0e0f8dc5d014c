package format_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// FuzzLeavingActs starts from good and bad requests and renames. What parses must have all that its readers take for granted.
func FuzzLeavingActs(f *testing.F) {
	leaving := &format.Leaving{Tips: []format.Ref{{Author: id, Seq: 1}}, Purges: []format.Digest{{1}}}
	for _, op := range []*format.Op{
		nil, {}, {Leaving: leaving}, {Stays: true}, {Leaving: leaving, Stays: true}, {Name: "nas"}, {Target: &id, Name: "nas"}, {Target: &id, Name: "\x1b[2J"},
	} {
		for _, kind := range []format.Kind{format.Retire, format.Rename} {
			f.Add(format.NewRevision(vault, format.Header{Kind: kind, Author: id, Seq: 1, Op: op}, nil, device.Author.Sign).Raw.Header)
		}
	}
	f.Fuzz(func(t *testing.T, header []byte) {
		r, err := format.ParseRevision(vault, format.Signed{Header: header})
		switch {
		case err != nil:
		case r.Kind == format.Retire && !r.Op.Stays && r.Op.Leaving == nil:
			t.Fatal("a request names nothing")
		case r.Kind == format.Rename && (r.Op.Target == nil || format.CheckName(r.Op.Name) != nil):
			t.Fatal("a rename has no device, or a bad name")
		}
	})
}
