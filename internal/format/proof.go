package format

import (
	"errors"
	"slices"
)

// Proof convicts a mailbox or a device key, and can be checked with no secret.
// It holds no record contents.
type Proof struct {
	Fault *Fault `cbor:"1,keyasint,omitempty"`
	// Two revisions that Author signed for one sequence number in Vault.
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
	var refs []Ref
	for _, s := range p.Revisions {
		r, err := ParseRevision(p.Vault, s)
		if err != nil {
			return nil, err
		}
		if r.Author != p.Author.ID() || !r.SignedBy(p.Author) || r.Kind == Genesis && r.Hash != p.Vault {
			return nil, errors.New("the device did not sign both revisions")
		}
		refs = append(refs, r.Ref())
	}
	if refs[0].Seq != refs[1].Seq || len(slices.Compact(refs)) != 2 {
		return nil, errors.New("the two revisions do not contradict each other")
	}
	return p, nil
}
