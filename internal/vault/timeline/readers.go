package timeline

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/txn"
)

// unaware is the revisions that one author made before it heard of a device's removal. The removed device has their key.
type unaware struct {
	_               struct{} `cbor:",toarray"`
	Removed, Author format.DeviceID
	// Seq is the number of the last of them. From and To span the times of those that are dated after the removal, or are zero.
	Seq      uint64
	From, To int64
}

// Readers says, for each removed device, until when it could read. A second Reader has what this device cannot tell.
func (tl *Timeline) Readers() (readers []transfer.Reader) {
	doubt := tl.doubter()
	for _, m := range tl.trust.Roster().Members {
		removals, until := tl.shutOut(m)
		if removals == nil {
			continue
		}
		notes, after := tl.unawareOf(m.ID, removals, until)
		exact := tl.unerased(removals)
		sure := transfer.Reader{
			ID: m.ID, Name: m.Name, Until: until,
			Read: func(o records.Origin) bool {
				// No note is kept where the dates say as much.
				return o.Author == m.ID || !after[o.Rev] && (exact || covers(notes, o.Author, o.Seq) || tl.MadeAt(o) <= until)
			},
			Late: func(date int64) bool {
				return slices.ContainsFunc(notes, func(u unaware) bool { return u.To != 0 && u.From-transfer.DraftTime <= date && date <= u.To })
			},
		}
		if readers = append(readers, sure); !exact && doubt != nil {
			readers = append(readers, doubt(sure, removals))
		}
	}
	return readers
}

func covers(notes []unaware, author format.DeviceID, seq uint64) bool {
	return slices.ContainsFunc(notes, func(u unaware) bool { return u.Author == author && seq <= u.Seq })
}

// NoteUnaware precedes erasing to a checkpoint, after which the history no longer shows who had heard of a removal.
func (tl *Timeline) NoteUnaware(k *checkpoint.Checkpoint) {
	tl.noteUnseen(k)
	for _, m := range tl.trust.Roster().Members {
		if removals, until := tl.shutOut(m); removals != nil {
			notes, _ := tl.unawareOf(m.ID, removals, until)
			if !slices.ContainsFunc(notes, func(u unaware) bool { return u.To != 0 }) && (!tl.unerased(removals) || !tl.erasedCameAfter(until)) {
				continue // The dates say as much, and the state must not grow with every device that has gone.
			}
			tl.state.Unaware = append(slices.DeleteFunc(tl.state.Unaware, func(u unaware) bool { return u.Removed == m.ID }), notes...)
			tl.tx.Mark(txn.State)
		}
	}
}

// erasedCameAfter reports whether, by this device's clock, some edit that is already erased arrived after a time.
// Its date is no longer at hand, and may be later too.
func (tl *Timeline) erasedCameAfter(time int64) bool {
	late := func(a checkpoint.Arrival) bool { return a.Stored > time }
	return len(tl.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Base && (k.Stored > time || slices.ContainsFunc(k.Arrivals, late))
	})) > 0
}

// unerased reports whether the history shows what came after some acts. Those of version 1 are no part of it.
func (tl *Timeline) unerased(acts []*format.Revision) bool {
	return !slices.ContainsFunc(acts, func(a *format.Revision) bool {
		return a.Version != format.Version || a.Seq <= tl.local.Graph.Floor(a.Author)
	})
}

// unawareOf returns the notes on one removed device, with what the history adds to them, and the stored revisions whose authors had heard.
func (tl *Timeline) unawareOf(removed format.DeviceID, removals []*format.Revision, until int64) (notes []unaware, after map[format.Hash]bool) {
	graph := tl.local.Graph
	notes = slices.DeleteFunc(slices.Clone(tl.state.Unaware), func(u unaware) bool { return u.Removed != removed })
	add := func(author format.DeviceID, seq uint64) *unaware {
		i := slices.IndexFunc(notes, func(u unaware) bool { return u.Author == author })
		if i < 0 {
			i, notes = len(notes), append(notes, unaware{Removed: removed, Author: author})
		}
		notes[i].Seq = max(notes[i].Seq, seq)
		return &notes[i]
	}
	after = graph.After(removals)
	var unheard []*history.Node
	if tl.unerased(removals) {
		for _, author := range graph.Authors() {
			add(author, graph.Floor(author))
		}
		unheard = slices.DeleteFunc(slices.Clone(graph.Log()), func(n *history.Node) bool { return after[n.Hash] })
	} else {
		// Even a newcomer has the removal's parents. But of several removals, a later one follows edits that had heard of the first.
		if len(removals) == 1 && removals[0].Version == format.Version {
			for _, p := range removals[0].Parents {
				add(p.Author, p.Seq)
			}
		}
		unheard = tl.underKeysOf(removed)
	}
	for _, n := range unheard {
		u := add(n.Author, n.Seq)
		if n.Time <= until && tl.stamped(n.Author, n.Time) <= until {
			continue
		}
		switch n.Kind {
		case format.Edit:
			u.From, u.To = min(cmp.Or(u.From, n.Time), n.Time), max(u.To, n.Time)
		case format.Checkpoint: // It stands for edits of any earlier date.
			u.From, u.To = min(cmp.Or(u.From, until), until), max(u.To, n.Time)
		default:
		}
	}
	return notes, after
}

// underKeysOf returns the stored edits whose keys a removed device was given. An author who has left those keys
// does not go back to them, so its later edits need not be read.
func (tl *Timeline) underKeysOf(removed format.DeviceID) (edits []*history.Node) {
	given, left := new(keys.Grants).To(tl.trust.Roster(), removed), map[format.DeviceID]bool{}
	for _, n := range tl.local.Graph.Log() {
		if n.Kind != format.Edit || left[n.Author] {
			continue
		}
		if key, named := tl.local.KeyOf(n); given[key] {
			edits = append(edits, n)
		} else {
			left[n.Author] = named
		}
	}
	return edits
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
