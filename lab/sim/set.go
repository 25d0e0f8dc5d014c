package sim

import (
	"iter"
	"math/big"
	"math/bits"
)

// set is a set of revisions. It is never changed in place.
type set struct{ bits big.Int }

func (s set) has(r *revision) bool { return s.bits.Bit(r.index) == 1 }
func (s set) empty() bool          { return s.bits.Sign() == 0 }
func (s set) key() string          { return string(s.bits.Bytes()) }

func (s set) with(r *revision) (out set) {
	out.bits.SetBit(&s.bits, r.index, 1)
	return out
}

func (s set) union(o set) (out set) {
	out.bits.Or(&s.bits, &o.bits)
	return out
}

func (s set) intersect(o set) (out set) {
	out.bits.And(&s.bits, &o.bits)
	return out
}

func (s set) minus(o set) (out set) {
	out.bits.AndNot(&s.bits, &o.bits)
	return out
}

func (s set) count() (n int) {
	for _, word := range s.bits.Bits() {
		n += bits.OnesCount(uint(word))
	}
	return n
}

// in yields the revisions of a set, in the order in which they were signed.
func (w *world) in(s set) iter.Seq[*revision] {
	return func(yield func(*revision) bool) {
		for i, word := range s.bits.Bits() {
			for ; word != 0; word &= word - 1 {
				if !yield(w.revisions[i*bits.UintSize+bits.TrailingZeros(uint(word))]) {
					return
				}
			}
		}
	}
}
