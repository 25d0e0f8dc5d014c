package trust

import (
	"bytes"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// A removal lists the tips of the device that it removes, and descends from them. So whoever holds the
// removal holds those too, and need not say so for ever: in statements, in parents or in a welcome. The
// tips that a statement gives lead to removals, whose cuts give more tips, which lead to earlier removals.

// retired returns the removed devices whose tips here are those that their removal lists. It leaves out those
// of the latest removals, so that a reader which has missed only one removal still has all that it needs.
func (ac *Acts) retired() map[format.DeviceID]bool {
	superseded := map[format.Hash]bool{}
	for _, a := range ac.roster.Of(format.Remove) {
		if !ac.local.Graph.Holds(a.Ref()) {
			continue // It has come ahead of its history.
		}
		for _, h := range a.Op.After {
			superseded[h] = true
		}
	}
	if len(superseded) == 0 {
		return nil
	}
	// A reader goes by the first cut of each device, whichever binds.
	retired, judged := map[format.DeviceID]bool{}, map[format.DeviceID]bool{ac.local.ID: true}
	for _, c := range ac.cutsOfMembers() {
		if judged[c.Device] || ac.roster.Get(c.Device).Standing() != membership.Removed {
			continue
		}
		judged[c.Device] = true
		if superseded[c.removal.Hash] && slices.Equal(ac.local.Graph.Tips(c.Device), c.Tips) && ac.local.Graph.Holds(c.removal.Ref()) {
			retired[c.Device] = true
		}
	}
	return retired
}

// BriefFrontier returns the frontier without the tips that the rest imply.
func (ac *Acts) BriefFrontier() []format.Ref { return ac.WithoutRetired(ac.local.Graph.Frontier()) }

func (ac *Acts) WithoutRetired(tips []format.Ref) []format.Ref {
	if !slices.ContainsFunc(tips, func(t format.Ref) bool { return !ac.roster.Get(t.Author).Paired() }) {
		return tips
	}
	retired := ac.retired()
	return slices.DeleteFunc(tips, func(t format.Ref) bool { return retired[t.Author] })
}

// LeaveOutRetired shortens a statement of this device's.
func (ac *Acts) LeaveOutRetired(s *format.Statement) {
	retired := ac.retired()
	if len(retired) == 0 {
		return
	}
	var left []format.Row
	s.Rows = slices.DeleteFunc(s.Rows, func(row format.Row) bool {
		if !retired[row.Device] || row.Gap != 0 || row.Hole != 0 {
			return false
		}
		left = append(left, row)
		return true
	})
	if left == nil {
		return
	}
	s.Retired = digestOfRows(left)
	// A thief's cut may list tips that nobody has. An empty row says that this device is one of those.
	for _, row := range impliedBy(s.Rows, ac.cutsOfMembers()) {
		if !retired[row.Device] {
			s.Rows = append(s.Rows, format.Row{Device: row.Device})
		}
	}
	slices.SortFunc(s.Rows, byDevice)
}

func byDevice(a, b format.Row) int { return a.Device.Compare(b.Device) }

func digestOfRows(rows []format.Row) []byte {
	digest := format.Sum("retired", format.Encode(format.TipsOf(rows))).Short()
	return digest[:]
}

// removalCut is one cut of a removal.
type removalCut struct {
	format.Cut
	removal *format.Revision
}

// cuts returns those that list tips, of the removals that stand, in order of the removals' hashes.
func (ac *Acts) cuts() []removalCut {
	return ac.cutsIn(slices.DeleteFunc(ac.roster.Of(format.Remove), ac.roster.Void))
}

func (ac *Acts) cutsIn(removals []*format.Revision) (cuts []removalCut) {
	for _, a := range removals {
		for _, c := range a.Op.Cuts {
			if len(c.Tips) > 0 && c.Device != ac.roster.Paper.ID {
				cuts = append(cuts, removalCut{c, a})
			}
		}
	}
	return cuts
}

// cutsOfMembers leaves out the cuts of devices that no stored act admits, which a thief can make up without limit.
func (ac *Acts) cutsOfMembers() []removalCut {
	return slices.DeleteFunc(ac.cuts(), func(c removalCut) bool { return ac.roster.Get(c.Device) == nil })
}

// impliedBy returns the rows that follow from some others by some cuts, going by numbers alone.
func impliedBy(given []format.Row, cuts []removalCut) (implied []format.Row) {
	hasRow := make(map[format.DeviceID]bool, len(given))
	for _, row := range given {
		hasRow[row.Device] = true
	}
	cutBy := map[format.DeviceID][]int{}
	for i, c := range cuts {
		if !hasRow[c.Device] {
			cutBy[c.removal.Author] = append(cutBy[c.removal.Author], i)
		}
	}
	// The rows' signer may lack a removal that is stored here, so the first that they reach is the one.
	first, rows := map[format.DeviceID]int{}, map[format.DeviceID]format.Row{}
	for todo := slices.Clone(given); len(todo) > 0; todo = todo[1:] {
		top := history.TopOf(format.TipsOf(todo[:1]), todo[0].Device)
		for _, i := range cutBy[todo[0].Device] {
			c := cuts[i]
			if earlier, found := first[c.Device]; c.removal.Seq > top || found && earlier <= i {
				continue
			}
			row := format.Row{Device: c.Device}
			for _, t := range c.Tips {
				row.Tips = append(row.Tips, format.Tip{Seq: t.Seq, Hash: t.Hash})
			}
			first[c.Device], rows[c.Device], todo = i, row, append(todo, row)
		}
	}
	implied = slices.Collect(maps.Values(rows))
	slices.SortFunc(implied, byDevice)
	return implied
}

// Complete fills in the rows that a statement leaves out, and reports whether it could. It cannot
// while this device lacks some of the removals, and then leaves the statement as it is.
func (ac *Acts) Complete(s *format.SignedStatement) bool {
	if len(s.Retired) == 0 {
		return true
	}
	fit := func(cuts []removalCut) bool {
		implied := impliedBy(s.Rows, cuts)
		if !bytes.Equal(digestOfRows(implied), s.Retired) {
			return false
		}
		s.Implied = implied
		return true
	}
	fitButForATwin := func(cuts []removalCut) bool {
		return fit(cuts) || slices.ContainsFunc(ac.twinRemovals(), func(twin *format.Revision) bool {
			return fit(slices.DeleteFunc(slices.Clone(cuts), func(c removalCut) bool { return c.removal == twin }))
		})
	}
	ofMembers := ac.cutsOfMembers()
	if fitButForATwin(ofMembers) {
		return true
	}
	// A removal travels ahead of its target's admission.
	all := ac.cuts()
	// And the signer may not have heard that one is void.
	if withVoid := ac.cutsIn(ac.roster.Of(format.Remove)); len(withVoid) > len(all) && fitButForATwin(withVoid) {
		return true
	}
	return len(all) > len(ofMembers) && fitButForATwin(all)
}

// twinRemovals returns a few of the removals that share their author and number with another, as those of two
// recoveries made apart do. A row may reach that number by the other one.
func (ac *Acts) twinRemovals() (twins []*format.Revision) {
	const most = 8
	removals, count := ac.roster.Of(format.Remove), map[format.Ref]int{}
	for _, a := range removals {
		count[format.Ref{Author: a.Author, Seq: a.Seq}]++
	}
	for _, a := range removals {
		if count[format.Ref{Author: a.Author, Seq: a.Seq}] > 1 && len(twins) < most {
			twins = append(twins, a)
		}
	}
	return twins
}

// CompleteAfter is Complete for a peer's next statement. Failing that, what the last one said of removed
// devices stands for now.
func (ac *Acts) CompleteAfter(last, s *format.SignedStatement) bool {
	if ac.Complete(s) {
		return true
	}
	s.Implied = slices.DeleteFunc(slices.Concat(last.Rows, last.Implied), func(row format.Row) bool {
		return last.Restored || len(row.Tips) == 0 || row.Device == ac.local.ID || s.Statement.Row(row.Device) != nil
	})
	slices.SortFunc(s.Implied, byDevice)
	return false
}
