package model

import (
	"iter"
	"math/big"
	"math/bits"
)

// Set is a set of revisions. It is never changed in place.
type Set struct{ Bits big.Int }

func (s Set) Has(r *Revision) bool { return s.Bits.Bit(r.index) == 1 }

func (s Set) Empty() bool { return s.Bits.Sign() == 0 }

func (s Set) key() string { return string(s.Bits.Bytes()) }

func (s Set) With(r *Revision) (out Set) {
	out.Bits.SetBit(&s.Bits, r.index, 1)
	return out
}

func (s Set) Union(o Set) (out Set) {
	out.Bits.Or(&s.Bits, &o.Bits)
	return out
}

func (s Set) Intersect(o Set) (out Set) {
	out.Bits.And(&s.Bits, &o.Bits)
	return out
}

func (s Set) Minus(o Set) (out Set) {
	out.Bits.AndNot(&s.Bits, &o.Bits)
	return out
}

func (s Set) Count() (n int) {
	for _, word := range s.Bits.Bits() {
		n += bits.OnesCount(uint(word))
	}
	return n
}

// In yields the revisions of a set, in the order in which they were signed.
func (mo *Model) In(s Set) iter.Seq[*Revision] {
	return func(yield func(*Revision) bool) {
		for i, word := range s.Bits.Bits() {
			for ; word != 0; word &= word - 1 {
				if !yield(mo.Revisions[i*bits.UintSize+bits.TrailingZeros(uint(word))]) {
					return
				}
			}
		}
	}
}
