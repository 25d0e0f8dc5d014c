package erase

import (
	"cmp"
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
)

// An edit was made no later than it arrived, whatever its author's clock says. That dates it for `log` and
// `undo --since` also after it is erased, so a base remembers when its revisions came.

// maxArrivals bounds what a base remembers of one author, and maxAllArrivals of all. A revision's time bounds all before it.
const (
	maxArrivals    = 256
	maxAllArrivals = 4096
)

// arrivalsUnder returns when the revisions came that a checkpoint stands for.
// Those revisions, and the checkpoints that it supersedes, are about to be erased.
func (er *Eraser) arrivalsUnder(k *checkpoint.Checkpoint, superseded []*checkpoint.Checkpoint) (remembered []checkpoint.Arrival) {
	set, by := er.checkpoints.SetOf(k), map[format.DeviceID][]checkpoint.Arrival{}
	note := func(all ...checkpoint.Arrival) {
		for _, a := range all {
			if set.Has(a.Ref) {
				by[a.Ref.Author] = append(by[a.Ref.Author], a)
			}
		}
	}
	note(k.Arrivals...)
	for _, n := range er.local.Graph.Log() {
		if n.Kind.HasValues() || n.Kind == format.Checkpoint {
			note(checkpoint.Arrival{Ref: n.Ref, Pos: n.Pos, Stored: n.Stored})
		}
	}
	for _, earlier := range superseded {
		note(earlier.Arrivals...)
		for _, t := range earlier.Parents {
			note(checkpoint.Arrival{Ref: t, Pos: earlier.Pos, Stored: earlier.Stored})
		}
	}
	for _, author := range er.local.Graph.Authors() {
		remembered = append(remembered, thinned(by[author])...)
	}
	// Those who wrote long ago make room.
	slices.SortStableFunc(remembered, func(a, b checkpoint.Arrival) int { return cmp.Compare(a.Pos, b.Pos) })
	return remembered[max(len(remembered)-maxAllArrivals, 0):]
}

// thinned bounds one author's arrivals. It drops those that came closest before the next, since that one's time
// says nearly the same. So a flood of later edits does not push out the earlier ones.
func thinned(all []checkpoint.Arrival) []checkpoint.Arrival {
	// Of several for one revision, the earliest counts.
	slices.SortFunc(all, func(a, b checkpoint.Arrival) int { return cmp.Or(a.Ref.Compare(b.Ref), cmp.Compare(a.Pos, b.Pos)) })
	all = slices.CompactFunc(all, func(a, b checkpoint.Arrival) bool { return a.Ref == b.Ref })
	if len(all) <= maxArrivals {
		return all
	}
	slices.SortStableFunc(all, func(a, b checkpoint.Arrival) int { return cmp.Compare(a.Pos, b.Pos) })
	pause := func(i int) int64 {
		if i == len(all)-1 {
			return math.MaxInt64
		}
		return all[i+1].Stored - all[i].Stored
	}
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(pause(b), pause(a)), a-b) })
	kept := make([]checkpoint.Arrival, maxArrivals)
	for i := range kept {
		kept[i] = all[order[i]]
	}
	return kept
}
