package timeline

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/exposure"
	"keystead.example/keystead/internal/vault/txn"
)

// unaware is the edits that one author made after a device's removal, and before it heard of that. The removed device has their key.
type unaware struct {
	_               struct{} `cbor:",toarray"`
	Removed, Author format.DeviceID
	// Seq is the number of the last of them. From and To span their times.
	Seq      uint64
	From, To int64
}

// draftTime is how much earlier than its revision a value may be dated, in milliseconds. The clock is read once for each.
const draftTime = 1000

// Readers says, for each removed device, until when it could read.
func (tl *Timeline) Readers() (readers []exposure.Reader) {
	for _, m := range tl.trust.Roster().Members {
		removals, until := tl.shutOut(m)
		if removals == nil {
			continue
		}
		after, exact := tl.local.Graph.After(removals), tl.unerased(removals)
		late := slices.DeleteFunc(slices.Clone(tl.state.Unaware), func(u unaware) bool { return u.Removed != m.ID })
		if exact {
			late = tl.addUnaware(late, m.ID, until, after)
		}
		readers = append(readers, exposure.Reader{
			ID: m.ID, Name: m.Name, Until: until,
			Read: func(o records.Origin) bool {
				covers := func(u unaware) bool { return u.Author == o.Author && o.Seq <= u.Seq }
				return o.Author == m.ID || !after[o.Rev] && (exact || tl.MadeAt(o) <= until || slices.ContainsFunc(late, covers))
			},
			Late: func(date int64) bool {
				return slices.ContainsFunc(late, func(u unaware) bool { return u.From-draftTime <= date && date <= u.To })
			},
		})
	}
	return readers
}

// NoteUnaware precedes erasing, after which the history no longer shows who had heard of a removal.
func (tl *Timeline) NoteUnaware() {
	for _, m := range tl.trust.Roster().Members {
		if removals, until := tl.shutOut(m); removals != nil && tl.unerased(removals) {
			tl.state.Unaware = tl.addUnaware(tl.state.Unaware, m.ID, until, tl.local.Graph.After(removals))
			tl.tx.Mark(txn.State)
		}
	}
}

func (tl *Timeline) unerased(acts []*format.Revision) bool {
	return !slices.ContainsFunc(acts, func(a *format.Revision) bool { return a.Seq <= tl.local.Graph.Floor(a.Author) })
}

func (tl *Timeline) addUnaware(all []unaware, removed format.DeviceID, until int64, after map[format.Hash]bool) []unaware {
	for _, n := range tl.local.Graph.Log() {
		if n.Kind != format.Edit || after[n.Hash] || n.Time <= until && tl.stamped(n.Author, n.Time) <= until {
			continue
		}
		i := slices.IndexFunc(all, func(u unaware) bool { return u.Removed == removed && u.Author == n.Author })
		if i < 0 {
			i, all = len(all), append(all, unaware{Removed: removed, Author: n.Author, From: n.Time})
		}
		all[i].Seq, all[i].From, all[i].To = max(all[i].Seq, n.Seq), min(all[i].From, n.Time), max(all[i].To, n.Time)
	}
	return all
}

func (tl *Timeline) stamped(author format.DeviceID, time int64) int64 {
	return tl.peers.StampedAt(records.Origin{Author: author, Time: time})
}

// shutOut returns the removals after which another device got no new key, if there are any, and when that was.
func (tl *Timeline) shutOut(m *membership.Member) (removals []*format.Revision, until int64) {
	roster := tl.trust.Roster()
	if m == tl.trust.Self() || !isOusted(roster, m) {
		return nil, 0
	}
	// One that was suspended has been out since its sponsor was. Admissions could form a ring.
	for range roster.Members {
		removals = append(removals, m.Removals...)
		if m.Voucher != nil || m.Admission == nil {
			break
		}
		if m = roster.Get(m.Admission.Author); !isOusted(roster, m) {
			break
		}
	}
	// The first of the owner's counts, since the paper key repeats removals. A device that is out may have lied about the date.
	var sure []int64
	for _, a := range removals {
		at := tl.stamped(a.Author, a.Time)
		if until = max(until, at); !isOusted(roster, roster.Get(a.Author)) {
			sure = append(sure, at)
		}
	}
	if sure != nil {
		until = slices.Min(sure)
	}
	return removals, until
}

// isOusted reports whether a device, which may be nil, is removed for any reason but that its folder has new keys.
func isOusted(roster *membership.Roster, m *membership.Member) bool {
	if m == nil || len(m.Removals) == 0 {
		return false
	}
	succeeds := func(o *membership.Member) bool { return o.Admission != nil && roster.Predecessor(o.Admission) == m }
	return len(m.Removals) > 1 || !roster.Replaces(m.Removals[0], m.Cut()) || !slices.ContainsFunc(roster.Members, succeeds)
}
