package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// fairWake is long enough for a device to read every mailbox that it would.
const fairWake = 10 * time.Second

// Stranded is a vault in which a device woke, had time, and went back to sleep without what it had missed.
// If none of its mailboxes was honest, that breaks no promise.
type Stranded struct {
	Vault int `json:"vault"`
	// Wakes is the most such wakes of one device, and Honest how many of its first six mailboxes were honest during the first.
	Wakes  int `json:"wakes"`
	Honest int `json:"honest_of_first_six"`
}

func (v *vault) findStranded() {
	var worst Stranded
	for _, m := range v.members {
		s := Stranded{Vault: v.id}
		for _, w := range m.wakes {
			session, ok := m.active.around(w.at)
			if !ok || w.at <= 0 || session.to >= v.end || session.to-w.at < fairWake || v.currentAt(m, w.at) <= session.to {
				continue
			}
			if s.Wakes++; s.Wakes == 1 {
				s.Honest = v.honestOfFirstSix(m, span{w.at, session.to})
			}
		}
		if s.Wakes > worst.Wakes {
			worst = s
		}
	}
	if worst.Wakes > 0 {
		v.stranded = append(v.stranded, worst)
	}
}

// honestOfFirstSix takes a device's ranks from the order in which it first used them.
func (v *vault) honestOfFirstSix(m *member, when span) (n int) {
	used := slices.DeleteFunc(slices.Sorted(maps.Keys(m.links)), func(node record.Node) bool {
		return v.servers[node] == nil || v.servers[node].role != record.Mailbox || len(m.links[node]) == 0
	})
	slices.SortStableFunc(used, func(a, b record.Node) int { return cmp.Compare(m.links[a][0].from, m.links[b][0].from) })
	for _, node := range used[:min(len(used), 6)] {
		if v.servers[node].honest.touches(when.from, when.to) {
			n++
		}
	}
	return n
}
