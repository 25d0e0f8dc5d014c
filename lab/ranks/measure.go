package ranks

import (
	"math"
	"slices"
)

func shares(pool []Server) []float64 {
	out, total := make([]float64, len(pool)), 0.0
	for _, s := range pool {
		total += float64(s.Weight)
	}
	for i, s := range pool {
		out[i] = float64(s.Weight) / total
	}
	return out
}

// loads returns each server's share of the usual seats of a range of sample vaults.
func loads(servers int, rank Ranker, usual, from, to int) []float64 {
	out := make([]float64, servers)
	for n := from; n < to; n++ {
		for _, i := range rank(Sample(n), usual) {
			out[i] += 1 / float64(usual*(to-from))
		}
	}
	return out
}

// Load returns the least and the most that a server carries, as a multiple of its weight's share.
func Load(pool []Server, rank Ranker, role Role, vaults int) (least, most float64) {
	least, want := math.Inf(1), shares(pool)
	for i, got := range loads(len(pool), rank, role.Usual, 0, vaults) {
		least, most = min(least, got/want[i]), max(most, got/want[i])
	}
	return least, most
}

// LoadInOutage is the most that a survivor carries while every third server is dead, as a multiple of its share among survivors.
// With anchorsStandIn a vault's anchors are its fourth to sixth mailboxes.
func LoadInOutage(pool []Server, anchorsStandIn bool, vaults int) float64 {
	var alive []Server
	at := map[int]int{}
	for i, s := range pool {
		if i%3 != i/3%3 { // so that the dead are not one group of anchors
			at[i], alive = len(alive), append(alive, s)
		}
	}
	rank := Chosen(pool, Mailbox)
	_, most := Load(alive, func(v Vault, depth int) (used []int) {
		order := rank(v, 12)
		if anchorsStandIn {
			anchors := Anchors(pool, v)
			first := int(v(new([32]byte)) % 3)
			order = slices.Concat(order[:3], anchors[first:], anchors[:first], order[3:])
		}
		for _, i := range order {
			if j, ok := at[i]; ok && len(used) < depth && !slices.Contains(used, j) {
				used = append(used, j)
			}
		}
		return used
	}, Mailbox, vaults)
	return most
}

// common counts the servers of a, in one edition, that are among b in another.
func common(before []Server, a []int, after []Server, b []int) (n int) {
	for _, i := range a {
		if slices.ContainsFunc(b, func(j int) bool { return after[j].Key == before[i].Key }) {
			n++
		}
	}
	return n
}

// Moves returns the share of usual seats that a change moves, and the share that it must move for load to follow weight.
func Moves(before, after []Server, c Candidate, role Role, vaults int) (moved, must float64) {
	was, now := c(before, role), c(after, role)
	for n := range vaults {
		moved += float64(role.Usual - common(before, was(Sample(n), role.Usual), after, now(Sample(n), role.Usual)))
	}
	kept := map[[32]byte]float64{}
	for i, share := range shares(after) {
		kept[after[i].Key] = share
	}
	for i, share := range shares(before) {
		must += max(0, share-kept[before[i].Key])
	}
	return moved / float64(role.Usual*vaults), must
}

// Fraction returns the share of vaults whose first servers pass a test.
func Fraction(rank Ranker, depth, vaults int, pass func(seated []int) bool) float64 {
	passed := 0
	for n := range vaults {
		if pass(rank(Sample(n), depth)) {
			passed++
		}
	}
	return float64(passed) / float64(vaults)
}

// Hostile counts the seats that Capture's servers have taken.
func Hostile(pool []Server, seated []int) (n int) {
	for _, i := range seated {
		if pool[i].hostile {
			n++
		}
	}
	return n
}
