package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"keystead.example/keystead/internal/proto/signature"
)

// ID returns the slot's short name.
func (s *Slot) ID() SlotID { return SlotID(s.Key[:8]) }

func (s *Slot) signed(box Name) []byte {
	b := append([]byte("keystead v1 slot\x00"), box[:]...)
	return append(binary.BigEndian.AppendUint64(b, s.Counter), s.Digest[:]...)
}

// NewSlot signs head as the deposit with the given counter.
func NewSlot(key ed25519.PrivateKey, box Name, counter uint64, head []byte) Slot {
	s := Slot{Key: Key(key[ed25519.SeedSize:]), Counter: counter, Digest: sha256.Sum256(head), Head: head}
	s.Sig = signature.Make(key, s.signed(box))
	return s
}

// Verify checks the slot's signature and, if it has a head, that head's digest.
func (s *Slot) Verify(box Name) bool {
	if len(s.Head) > 0 && sha256.Sum256(s.Head) != s.Digest {
		return false
	}
	return signature.Check(s.Key, s.signed(box), s.Sig)
}

// Mark is one slot's line in a receipt.
type Mark struct {
	Slot    SlotID
	Counter uint64
	Digest  [8]byte
}

// Mark returns the line that a receipt must hold for this slot.
func (s *Slot) Mark() Mark { return Mark{s.ID(), s.Counter, [8]byte(s.Digest[:8])} }

// Receipt is a mailbox's signed word on the whole state of a box.
type Receipt struct {
	Box         Name
	Incarnation Incarnation
	Follows     Incarnation // the incarnation that the client presented, or zero
	Nonce       Nonce       // the one that the client sent
	Time        uint64      // Unix milliseconds, which never go back within an incarnation
	Marks       []Mark      // every slot, expired ones too, ascending by Slot
	Sig         [64]byte

	// Index and Path place the receipt in a batch that was signed as one. No frame carries them.
	Index uint8
	Path  [][32]byte
}

// Dated reports whether the receipt has a nonce or a time. Those of version 1,
// which live on in proofs, have neither.
func (r *Receipt) Dated() bool { return r.Time != 0 || r.Nonce != Nonce{} }

// signed returns what Sig is a signature of.
func (r *Receipt) signed() []byte {
	if len(r.Path) > 0 {
		return signedRoot(r.root())
	}
	return r.appendSigned(make([]byte, 0, 128+24*len(r.Marks)))
}

func (r *Receipt) appendSigned(b []byte) []byte {
	if r.Dated() {
		b = append(append(b, "keystead v2 receipt\x00"...), r.Nonce[:]...)
		b = binary.BigEndian.AppendUint64(b, r.Time)
	} else {
		b = append(b, "keystead v1 receipt\x00"...)
	}
	b = append(append(append(b, r.Box[:]...), r.Incarnation[:]...), r.Follows[:]...)
	for _, m := range r.Marks {
		b = append(binary.BigEndian.AppendUint64(append(b, m.Slot[:]...), m.Counter), m.Digest[:]...)
	}
	return b
}

// Sign signs the receipt by itself, with the mailbox's key.
func (r *Receipt) Sign(key ed25519.PrivateKey) {
	r.Index, r.Path = 0, nil
	r.Sig = signature.Make(key, r.signed())
}

// Verify checks that the receipt is well formed and signed by mailbox. It is the only
// check, wherever a receipt comes from, so that what one device accepts is proof to every other.
func (r *Receipt) Verify(mailbox Key) bool {
	if len(r.Path) > MaxDepth || r.Index>>len(r.Path) != 0 {
		return false
	}
	for i := 1; i < len(r.Marks); i++ {
		if bytes.Compare(r.Marks[i-1].Slot[:], r.Marks[i].Slot[:]) >= 0 {
			return false
		}
	}
	return len(r.Marks) <= MaxSlots && r.Incarnation != Incarnation{} && signature.Check(mailbox, r.signed(), r.Sig)
}

// Find returns the slot's line, or a zero Mark.
func (r *Receipt) Find(slot SlotID) Mark {
	for _, m := range r.Marks {
		if m.Slot == slot {
			return m
		}
	}
	return Mark{}
}

// Covers reports whether r shows every deposit of o, or a later one.
func (r *Receipt) Covers(o *Receipt) bool {
	for _, theirs := range o.Marks {
		if ours := r.Find(theirs.Slot); ours.Counter <= theirs.Counter && ours != theirs {
			return false
		}
	}
	return true
}

// Contradicts reports whether no honest mailbox could have signed both receipts:
// within one incarnation neither can be the later, or each of two incarnations
// was alive after the other began.
func (r *Receipt) Contradicts(o *Receipt) bool {
	if r.Box != o.Box {
		return false
	}
	if r.Incarnation == o.Incarnation {
		return !r.mayComeAfter(o) && !o.mayComeAfter(r)
	}
	return r.Follows == o.Incarnation && o.Follows == r.Incarnation
}

func (r *Receipt) mayComeAfter(o *Receipt) bool {
	earlier := r.Time != 0 && r.Time < o.Time
	return !earlier && r.Covers(o)
}
