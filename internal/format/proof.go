package format

import (
	"errors"
	"slices"
)

// Proof convicts a mailbox or a device key, and can be checked with no secret.
// It holds no record contents.
type Proof struct {
	Fault *Fault `cbor:"1,keyasint,omitempty"`
	// Two revisions that Author signed in Vault, and that cannot be in one chain.
	Vault     Hash      `cbor:"2,keyasint,omitzero"`
	Author    *Identity `cbor:"3,keyasint,omitempty"`
	Revisions []Signed  `cbor:"4,keyasint,omitempty"`
}

// Marshal encodes the proof.
func (p *Proof) Marshal() []byte { return encodeVersioned(p) }

// VerifyProof decodes a proof and returns it only if it holds.
func VerifyProof(data []byte) (*Proof, error) {
	p := new(Proof)
	if err := decodeVersioned(data, p); err != nil {
		return nil, err
	}
	if p.Fault != nil {
		if !p.Fault.Proved() {
			return nil, errors.New("the receipts do not convict the mailbox")
		}
		return p, nil
	}
	if p.Author == nil || p.Author.Validate() != nil || len(p.Revisions) != 2 {
		return nil, malformed("proof")
	}
	var pair []*Revision
	for _, s := range p.Revisions {
		r, err := ParseRevision(p.Vault, s)
		if err != nil {
			return nil, err
		}
		if r.Author != p.Author.ID() || !r.SignedBy(p.Author) || r.Kind == Genesis && r.Hash != p.Vault {
			return nil, errors.New("the device did not sign both revisions")
		}
		pair = append(pair, r)
	}
	if a, b := pair[0], pair[1]; (a.Seq != b.Seq || a.Hash == b.Hash) && !a.Disowns(b.Ref()) {
		return nil, errors.New("the two revisions do not contradict each other")
	}
	return p, nil
}

// Disowns reports whether r is a checkpoint whose trail leaves out an earlier revision by its own author.
func (r *Revision) Disowns(earlier Ref) bool {
	if r.Kind != Checkpoint || earlier.Author != r.Author || earlier.Seq >= r.Seq || slices.Contains(r.Parents, earlier) {
		return false
	}
	t := r.Op.Trails.Of(r.Author)
	return t != nil && earlier.Seq >= t.From && earlier.Seq > r.Op.Hearsay && !t.Has(earlier.Step())
}
