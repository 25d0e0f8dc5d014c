package format

import "slices"

// Releases of protocol 2 judge removals and erasing by other rules, so they get no edit and no content key from this one.
// A sender cannot know which release will open a letter: it may wait in a mailbox, or go to a disk that has been put
// back. So those contents travel under keys that such a release ignores, and it reads only who is paired.

// gatedLetter is a letter as it is sent.
type gatedLetter struct {
	Letter
	GatedGossip    [][]byte  `cbor:"21,keyasint,omitempty"`
	GatedActs      []Signed  `cbor:"22,keyasint,omitempty"`
	GatedRevisions []Signed  `cbor:"23,keyasint,omitempty"`
	GatedReceipts  []Receipt `cbor:"24,keyasint,omitempty"`
}

// gated hides what an earlier release must not take. The acts stay together, since the pin signs their order.
func (l *Letter) gated() *gatedLetter {
	g := &gatedLetter{Letter: *l, GatedGossip: l.Gossip, GatedRevisions: l.Revisions}
	if g.Gossip, g.Revisions = nil, nil; slices.ContainsFunc(l.Acts, needsGate) {
		g.Acts, g.GatedActs = nil, l.Acts
	}
	// It would drop the whole letter for a receipt that it cannot decode.
	if anyBatched(l.Receipts) {
		g.Receipts, g.GatedReceipts = nil, l.Receipts
	}
	return g
}

// opened undoes gated. An earlier release's letter has everything under the plain keys.
func (g *gatedLetter) opened() *Letter {
	l := &g.Letter
	l.Gossip, l.Acts, l.Revisions = append(l.Gossip, g.GatedGossip...), append(l.Acts, g.GatedActs...), append(l.Revisions, g.GatedRevisions...)
	l.Receipts = append(l.Receipts, g.GatedReceipts...)
	return l
}

// needsGate reports whether an act has content keys, a snapshot or a batched receipt.
func needsGate(act Signed) bool {
	var h Header
	if decodeVersioned(act.Header, 1, &h) != nil {
		return false
	}
	return h.Kind == Keys || h.Kind == Checkpoint || h.Op != nil && h.Op.Fault != nil && anyBatched(h.Op.Fault.Receipts)
}

func anyBatched(receipts []Receipt) bool {
	return slices.ContainsFunc(receipts, func(r Receipt) bool { return len(r.Path) > 0 })
}

// Outdated reports whether a release of an earlier protocol signed the statement. It then says what to send its signer
// once that is upgraded, and counts for nothing else.
func (s *SignedStatement) Outdated() bool { return len(s.Raw) > 0 && s.Raw[0] < Protocol }
