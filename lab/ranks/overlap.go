package ranks

import "math/rand/v2"

// Quorum is how many of some mailboxes an author writes, and a reader reads.
type Quorum struct{ Of, Write, Read int }

// CanMiss reports whether both can have their number and share no mailbox, if so many are common to their editions.
func (q Quorum) CanMiss(common int) bool {
	apart := q.Of - common
	return max(q.Write-apart, 0)+max(q.Read-apart, 0) <= common
}

// SparesOne reports whether one dead mailbox fails neither.
func (q Quorum) SparesOne() bool { return q.Write < q.Of && q.Read < q.Of }

// Eras is the rules for changing anchors. The design has all three.
type Eras struct {
	// Fence: a device does not count an anchor that knows of a later era than its own.
	Fence bool
	// Confirm: the wait begins only once the other two groups know of the change.
	Confirm bool
	// Wait: a changed group counts for nothing until seven days have passed.
	Wait bool
}

type anchorEdition struct {
	era       int
	machines  [3]int
	unsettled int // a group, or -1
}

type deposit struct {
	day      int
	machines map[int]bool
}

// Run follows one vault's anchors while they are replaced again and again. Replaced ones stay up and never hear of it.
// Each author and reader has any edition so far, and reaches any of its anchors. It returns how many times a reader
// succeeded within seven days of a deposit that counted as left, and in how many of those it missed the deposit.
func (e Eras) Run(seed uint64, days int) (pairs, missed int) {
	const retention = 7
	lot := rand.New(rand.NewPCG(seed, 1))
	editions, knows, confirmed := []anchorEdition{{machines: [3]int{0, 1, 2}, unsettled: -1}}, []int{0, 0, 0}, -1
	visit := func() map[int]bool {
		ed, counted := editions[max(0, len(editions)-1-lot.IntN(1+lot.IntN(12)))], map[int]bool{}
		for group, m := range ed.machines {
			if lot.IntN(4) > 0 && group != ed.unsettled && (!e.Fence || knows[m] <= ed.era) {
				counted[m] = true
			}
		}
		return counted
	}
	var left []deposit
	for day := range days {
		next, told := editions[len(editions)-1], true
		for group, m := range next.machines {
			if lot.IntN(6) == 0 {
				knows[m] = next.era
			}
			told = told && (group == next.unsettled || knows[m] == next.era)
		}
		switch {
		case next.unsettled < 0 && lot.IntN(3) == 0:
			next.era, next.unsettled, confirmed = next.era+1, lot.IntN(3), -1
			next.machines[next.unsettled], knows = len(knows), append(knows, next.era)
			editions = append(editions, next)
		case next.unsettled < 0:
		case confirmed < 0 && (told || !e.Confirm):
			confirmed = day
		case confirmed >= 0 && (!e.Wait || day >= confirmed+retention):
			next.unsettled = -1
			editions = append(editions, next)
		}
		for len(left) > 0 && left[0].day < day-retention {
			left = left[1:]
		}
		if written := visit(); len(written) >= 2 {
			left = append(left, deposit{day, written})
		}
		read := visit()
		if len(read) < 2 {
			continue
		}
		for _, d := range left {
			met := false
			for m := range read {
				met = met || d.machines[m]
			}
			if pairs++; !met {
				missed++
			}
		}
	}
	return pairs, missed
}
