package ranks

import (
	"cmp"
	"math/bits"
	"slices"
)

// Named is a candidate and its row in the tables.
type Named struct {
	Name string
	Make Candidate
}

// Candidates lists every rank that was tried.
var Candidates = []Named{
	{"today", Today},
	{"weights alone", WeightsAlone},
	{"names", Names},
	{"line", Line},
	{"lanes", Lanes},
	{"logarithm", Logarithm},
	{"one in three", OneInThree},
	{"fitted", Fitted},
	{"chosen", Chosen},
}

func byName(pool []Server) penalty {
	return func(seated []int, i int) (kin int) {
		for _, j := range seated {
			if pool[i].Operator != 0 && pool[i].Operator == pool[j].Operator {
				kin++
			}
		}
		return kin
	}
}

// Today is the rank of versions 1 and 2: no weights, and names are believed.
func Today(pool []Server, _ Role) Ranker {
	return bySeat(pool, func(draw, _ uint64) uint64 { return draw }, byName(pool))
}

// WeightsAlone has no cap of any kind.
func WeightsAlone(pool []Server, _ Role) Ranker {
	return bySeat(pool, quotient, func([]int, int) int { return 0 })
}

// Names is Today with weights.
func Names(pool []Server, _ Role) Ranker { return bySeat(pool, quotient, byName(pool)) }

// Logarithm is Chosen with the usual score of weighted rendezvous hashing, which is exact for the first seat only.
func Logarithm(pool []Server, role Role) Ranker {
	return bySeat(pool, func(draw, weight uint64) uint64 { return minusLog2(^draw|1) << 24 / weight }, caps(pool, role))
}

// minusLog2 returns -log2(x / 2^64) with 24 bits of fraction. Each squaring yields one bit.
func minusLog2(x uint64) uint64 {
	zeros := bits.LeadingZeros64(x)
	m, fraction := x<<zeros>>32, uint64(0)
	for range 24 {
		m *= m
		bit := m >> 63
		m, fraction = m>>(31+bit), fraction<<1|bit
	}
	return uint64(zeros+1)<<24 - fraction
}

// OneInThree allows one stranger among the usual mailboxes, and one on standby.
func OneInThree(pool []Server, role Role) Ranker {
	role.Window, role.Strangers = role.Usual, 1
	return Chosen(pool, role)
}

// Fitted has the keeper try its edition on sample vaults, and bend the weights until the loads are right.
func Fitted(pool []Server, role Role) Ranker {
	const sample, rounds = 30000, 8
	bent, want := slices.Clone(pool), shares(pool)
	for i := range bent {
		bent[i].Weight <<= 10
	}
	for range rounds {
		got := loads(len(pool), Chosen(bent, role), role.Usual, -sample, 0)
		for i := range bent {
			bent[i].Weight = max(1, uint64(float64(bent[i].Weight)*min(max(want[i]/max(got[i], 1e-9), 0.5), 2)))
		}
	}
	return Chosen(bent, role)
}

// Lanes has the keeper put each operator in one lane, and all strangers in the last. A vault takes from each lane in turn.
func Lanes(pool []Server, role Role) Ranker {
	return bySeat(pool, quotient, func(seated []int, i int) int {
		return (pool[i].lane + role.Usual - len(seated)%role.Usual) % role.Usual
	})
}

// Line lays the weights end to end, group by group, and takes evenly spaced points. Shares are exact, but every change shifts the line.
func Line(pool []Server, role Role) Ranker {
	order := make([]int, len(pool))
	for i := range order {
		order[i] = i
	}
	place := func(i int) int {
		if pool[i].Vouched {
			return pool[i].Operator
		}
		return -pool[i].Network
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(place(a), place(b)), slices.Compare(pool[a].Key[:], pool[b].Key[:]))
	})
	ends, total := make([]uint64, len(pool)), uint64(0)
	for n, i := range order {
		total += pool[i].Weight
		ends[n] = total
	}
	return func(v Vault, depth int) (seated []int) {
		start, step := v(new([32]byte)), ^uint64(0)/uint64(role.Usual)
		for seat := range min(depth, len(pool)) {
			point, _ := bits.Mul64(start+uint64(seat)*step+uint64(seat/role.Usual)*(step/2), total)
			n, _ := slices.BinarySearch(ends, point+1)
			for slices.Contains(seated, order[n]) {
				n = (n + 1) % len(order)
			}
			seated = append(seated, order[n])
		}
		return seated
	}
}
