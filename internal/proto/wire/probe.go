package wire

import (
	"crypto/sha256"
	"slices"
)

// MaxProbed bounds the receipts that one Probe commits to.
const MaxProbed = 2 * MaxSlots

// Nonce is a value of the reader's choice that a receipt signs.
type Nonce [32]byte

// Probe is the secret behind a Nonce. It commits to receipts that the reader
// held when it asked, and so shows that the answer was signed after them: nobody
// can know a signature before its signer has made it. The salt keeps the mailbox
// from telling which receipts those are, or whether there are any.
type Probe struct {
	Salt [16]byte
	Held [][64]byte // the receipts' signatures. That of a batch fixes all its receipts
}

// NewProbe commits to the first MaxProbed receipts. The salt must be fresh and
// random. The receipts need not have been verified.
func NewProbe(salt [16]byte, held ...*Receipt) *Probe {
	p := &Probe{Salt: salt}
	for _, r := range held[:min(len(held), MaxProbed)] {
		p.Held = append(p.Held, r.Sig)
	}
	return p
}

// Nonce returns the value to send.
func (p *Probe) Nonce() Nonce {
	h := sha256.New()
	h.Write([]byte("keystead v2 probe\x00"))
	h.Write(p.Salt[:])
	for i := range p.Held {
		h.Write(p.Held[i][:])
	}
	return Nonce(h.Sum(nil))
}

// ShowsStale reports whether answer was signed after earlier, for the same life
// of the same box, and yet lacks a deposit that earlier lists. No honest mailbox
// signs such a pair. The caller verifies both signatures. A nil Probe shows nothing.
func (p *Probe) ShowsStale(earlier, answer *Receipt) bool {
	sameLife := earlier.Box == answer.Box && earlier.Incarnation == answer.Incarnation
	if p == nil || !sameLife || answer.Covers(earlier) {
		return false
	}
	return slices.Contains(p.Held, earlier.Sig) && p.Nonce() == answer.Nonce
}
