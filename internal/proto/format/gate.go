package format

import "slices"

// Releases of earlier protocols merge, remove and erase by other rules, so they get no edit and no content key from this one.
// A sender cannot know which release will open a letter: it may wait in a mailbox, or go to a disk that has been put
// back. So those contents travel under keys that such a release ignores, and it reads only who is paired.

// gatedLetter is a letter as it is sent. A negative key still takes one byte.
type gatedLetter struct {
	Letter
	GatedGossip    [][]byte  `cbor:"-1,keyasint,omitempty"`
	GatedActs      []Signed  `cbor:"-2,keyasint,omitempty"`
	GatedRevisions []Signed  `cbor:"-3,keyasint,omitempty"`
	GatedReceipts  []Receipt `cbor:"-4,keyasint,omitempty"`
}

// anyLetter is a letter as it is read. Bundles and deposits of protocol 3 use these keys, and earlier ones Letter's own.
type anyLetter struct {
	gatedLetter
	Gossip3    [][]byte  `cbor:"21,keyasint,omitempty"`
	Acts3      []Signed  `cbor:"22,keyasint,omitempty"`
	Revisions3 []Signed  `cbor:"23,keyasint,omitempty"`
	Receipts3  []Receipt `cbor:"24,keyasint,omitempty"`
}

// gated hides what an earlier release must not take. The acts stay together, since the pin signs their order.
func (l *Letter) gated() *gatedLetter {
	g := &gatedLetter{Letter: *l, GatedGossip: l.Gossip, GatedRevisions: l.Revisions, GatedReceipts: l.Receipts}
	if g.Gossip, g.Revisions, g.Receipts = nil, nil, nil; slices.ContainsFunc(l.Acts, needsGate) {
		g.Acts, g.GatedActs = nil, l.Acts
	}
	return g
}

// opened undoes gated.
func (a *anyLetter) opened() *Letter {
	l := &a.Letter
	l.Gossip = slices.Concat(l.Gossip, a.Gossip3, a.GatedGossip)
	l.Acts = slices.Concat(l.Acts, a.Acts3, a.GatedActs)
	l.Revisions = slices.Concat(l.Revisions, a.Revisions3, a.GatedRevisions)
	l.Receipts = slices.Concat(l.Receipts, a.Receipts3, a.GatedReceipts)
	return l
}

// needsGate reports whether an act has content keys, a snapshot or a batched receipt.
func needsGate(act Signed) bool {
	var h Header
	if decodeVersioned(act.Header, 1, &h) != nil {
		return false
	}
	batched := func(r Receipt) bool { return len(r.Path) > 0 }
	return h.Kind == Keys || h.Kind == Checkpoint || h.Op != nil && h.Op.Fault != nil && slices.ContainsFunc(h.Op.Fault.Receipts, batched)
}

// Outdated reports whether a release of an earlier protocol signed the statement. It then says what to send its signer
// once that is upgraded, and counts for nothing else.
func (s *SignedStatement) Outdated() bool { return len(s.Raw) > 0 && s.Raw[0] < Protocol }
