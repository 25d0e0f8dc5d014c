package format

import (
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
)

// Proof convicts a mailbox or a device key, and can be checked with no secret.
// It holds no record contents.
type Proof struct {
	Fault *Fault `cbor:"1,keyasint,omitempty"`
	// Two branches that Author signed in Vault, and that cannot be in one chain. A proof of
	// version 1 has Revisions in place of Branches.
	Vault     Hash      `cbor:"2,keyasint,omitzero"`
	Author    *Identity `cbor:"3,keyasint,omitempty"`
	Revisions []Signed  `cbor:"4,keyasint,omitempty"`
	Branches  []Branch  `cbor:"5,keyasint,omitempty"`
}

// Branch shows that an author signed a revision, by the packed links that lead from it up to one with a signature.
type Branch struct {
	_     struct{} `cbor:",toarray"`
	Links []byte
	Sig   Signature
}

// start returns the revision that the branch is shown from.
func (b Branch) start(author *Identity) (Ref, error) {
	links, err := UnpackLinks(b.Links)
	if err != nil {
		return Ref{}, err
	}
	for i, l := range links[1:] {
		if !slices.Contains(l.Previous, links[i].Ref) {
			return Ref{}, errLinks
		}
	}
	last := links[len(links)-1]
	if last.Author != author.ID() || !author.KeyFor(last.Imprint.Kind()).Signed(last.Hash, b.Sig) {
		return Ref{}, errUnsigned
	}
	return links[0].Ref, nil
}

var (
	errUnsigned   = errors.New("the device did not sign both revisions")
	errConsistent = errors.New("the two revisions do not contradict each other")
)

// Marshal encodes the proof.
func (p *Proof) Marshal() []byte { return encodeVersioned(p) }

// VerifyProof decodes a proof and returns it only if it holds.
func VerifyProof(data []byte) (*Proof, error) {
	p := new(Proof)
	if err := decodeVersioned(data, 1, p); err != nil {
		return nil, err
	}
	if p.Fault != nil {
		if !p.Fault.Proved() {
			return nil, errors.New("the receipts do not convict the mailbox")
		}
		return p, nil
	}
	if p.Author == nil || p.Author.Validate() != nil {
		return nil, malformed("proof")
	}
	check := p.checkBranches
	if data[0] == 1 {
		check = p.checkRevisions
	}
	if err := check(); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Proof) checkBranches() error {
	if len(p.Branches) != 2 {
		return malformed("proof")
	}
	a, errA := p.Branches[0].start(p.Author)
	b, errB := p.Branches[1].start(p.Author)
	if err := cmp.Or(errA, errB); err != nil {
		return err
	}
	if a.Seq != b.Seq || a.Hash == b.Hash {
		return errConsistent
	}
	return nil
}

func (p *Proof) checkRevisions() error {
	if len(p.Revisions) != 2 {
		return malformed("proof")
	}
	var pair []*Revision
	for _, s := range p.Revisions {
		r, err := ParseRevision(p.Vault, s)
		if err != nil {
			return err
		}
		if r.Version != 1 || r.Author != p.Author.ID() || !r.SignedBy(p.Author) || r.Kind == Genesis && r.Hash != p.Vault {
			return errUnsigned
		}
		pair = append(pair, r)
	}
	if a, b := pair[0], pair[1]; (a.Seq != b.Seq || a.Hash == b.Hash) && !a.Disowns(b.Ref()) {
		return errConsistent
	}
	return nil
}

// Disowns reports whether r is a checkpoint of version 1 whose trail leaves out an earlier revision by its own author.
func (r *Revision) Disowns(earlier Ref) bool {
	if r.Kind != Checkpoint || earlier.Author != r.Author || earlier.Seq >= r.Seq || slices.Contains(r.Parents, earlier) {
		return false
	}
	t := r.Op.Trails.Of(r.Author)
	return t != nil && earlier.Seq >= t.From && earlier.Seq > r.Op.Unproven && !t.Has(earlier.Step())
}

const proofType = "KEYSTEAD PROOF"

// ProofText returns a marshalled proof as text, for people to pass around.
func ProofText(proof []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: proofType, Bytes: proof})
}

// VerifyProofText is VerifyProof for what ProofText returns.
func VerifyProofText(text []byte) (*Proof, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != proofType {
		return nil, errors.New("this is not a Keystead proof")
	}
	p, err := VerifyProof(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("the proof does not hold: %w", err)
	}
	return p, nil
}
