package format

import "slices"

// The acts about edits that wait for the owner's word. A locked device can read both.
const (
	// HandOver says what a store brought when it was paired again.
	HandOver Kind = 12
	// Settle says that its signer holds no value for the owner to accept or discard, or that he has accepted edits past a cut.
	Settle Kind = 13
)

// Brought counts the edits of one author that a store had and the vault lacked.
type Brought struct {
	_      struct{} `cbor:",toarray"`
	Author DeviceID
	// Name is the author's, whom the vault may never have heard of.
	Name string
	// Held counts those of Edits that wait for the owner's word.
	Edits, Held uint32
}

func validHandOver(op *Op) bool {
	malformed := func(b Brought) bool { return CheckName(b.Name) != nil || b.Held > b.Edits }
	return len(op.Brought) <= MaxMembers && !slices.ContainsFunc(op.Brought, malformed)
}

func validSettle(op *Op) bool {
	return max(len(op.Settled), len(op.After), len(op.Reviewed), len(op.Spurned)) <= MaxMembers
}
