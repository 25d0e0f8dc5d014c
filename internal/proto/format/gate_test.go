package format_test

import (
	"reflect"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

type letterOfProtocol3 struct {
	format.Letter
	GatedGossip    [][]byte        `cbor:"21,keyasint,omitempty"`
	GatedActs      []format.Signed `cbor:"22,keyasint,omitempty"`
	GatedRevisions []format.Signed `cbor:"23,keyasint,omitempty"`
}

func TestAnEarlierReleaseFindsNoEditOrKeyInALetter(t *testing.T) {
	act := func(kind format.Kind) format.Signed {
		return format.NewRevision(vault, format.Header{Kind: kind, Author: id, Seq: 1}, []byte{1}, device.Link.Sign).Raw
	}
	for kind, hears := range map[format.Kind]int{format.Admit: 2, format.Keys: 0, format.Checkpoint: 0} {
		sent := &format.Letter{Gossip: [][]byte{{1}}, Acts: []format.Signed{act(format.Remove), act(kind)}, Revisions: []format.Signed{edit("a").Raw}}
		data, err := sent.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		var earlier letterOfProtocol3 // Those before it know fewer keys.
		if err := format.Decode(data, &earlier); err != nil || len(earlier.Acts) != hears || earlier.Revisions != nil || earlier.Gossip != nil ||
			len(earlier.GatedGossip)+len(earlier.GatedActs)+len(earlier.GatedRevisions) > 0 {
			t.Errorf("beside an act of kind %d, an earlier release reads %+v, %v", kind, earlier, err)
		}
		stored := letterOfProtocol3{GatedGossip: sent.Gossip, GatedActs: sent.Acts, GatedRevisions: sent.Revisions}
		for _, data := range [][]byte{data, format.Encode(sent), format.Encode(&stored)} {
			if got, err := format.ParseLetter(data); err != nil || !reflect.DeepEqual(got, sent) {
				t.Errorf("this release reads %+v, %v", got, err)
			}
		}
	}
}

func TestAShortStatementExpandsUnderEachFirstByte(t *testing.T) {
	for _, first := range []byte{2, 3, format.Protocol} {
		s, err := format.ParseStatement(vault, append([]byte{first}, statement().Raw[1:]...))
		if err != nil || s.Outdated() != (first < format.Protocol) {
			t.Fatalf("%d: %v", first, err)
		}
		full, err := s.Shorten(nil, func(format.Ref) bool { return false }).Expand(vault, nil, nil)
		if err != nil || !reflect.DeepEqual(full.Raw, s.Raw) {
			t.Errorf("%d: %v", first, err)
		}
	}
}
