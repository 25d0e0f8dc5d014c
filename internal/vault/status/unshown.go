package status

import (
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A device may store a newer value than it shows: one that is held, or that it cannot read. The
// owner must hear of it even from a locked device, which has only headers and acts to go by.

// Unread counts the stored edits that this device cannot read, so that any record may be out of date.
type Unread struct {
	// Unreadable counts those whose key or contents have not arrived, and Newer those in a later format.
	Unreadable, Newer int
	// Absent is how many of Unreadable wait for more history, and not for a key.
	Absent int
}

// Unread is exact once Records has been called, and otherwise goes by headers.
func (rp *Reporter) Unread() Unread {
	later := len(rp.peers.That(peers.SentLater)) // Each has written at least one thing.
	_, unfinished := rp.unfinished.Hidden()
	absent := len(rp.checkpoints.Holes().Edits) + len(rp.checkpoints.Provisional()) + rp.unshownByPairing() + unfinished + rp.unfinished.MayEndInPart() + rp.peers.MissedByCuts()
	keyless := 0
	if rp.access.AwaitsKeyOfBase() {
		keyless = len(rp.checkpoints.Holes().Edits) // The snapshot that has them needs only its key.
	}
	isKeyless := rp.IsKeyless()
	for _, o := range rp.carried.Orphans() {
		if isKeyless(&o) && !o.IsParked() && !rp.local.Graph.Holds(o.Ref) { // One that a peer has brought counts like any edit.
			absent, keyless = absent+1, keyless+1
		}
	}
	if rp.joining.GaveUpOnSponsor() {
		absent++
	}
	if rp.current.Merged() {
		return Unread{Unreadable: rp.current.Unreadable() + absent, Newer: rp.current.State().NewerCount() + later, Absent: absent - keyless + min(len(rp.checkpoints.SealsToCome()), rp.current.Unreadable())}
	}
	absent += len(rp.checkpoints.SealsToCome())
	u := Unread{Unreadable: absent + rp.access.AheadOfTheirKeys(), Absent: absent - keyless}
	applies, lacksKey := rp.checkpoints.Applier(), rp.access.LacksExpectedKey()
	for _, n := range rp.local.Graph.Log() {
		switch {
		case n.Kind != format.Edit:
		case n.BodyVersion > codec.Version && applies(n.Ref):
			u.Newer++
		case lacksKey && rp.access.ExpectsKey(rp.local.Body(n)):
			u.Unreadable++
		}
	}
	u.Newer = max(u.Newer, rp.current.Newer()) + later
	return u
}

// IsKeyless returns a test of whether a stored edit that the history lacks waits for its key. A locked device has not tried to
// open what a sweep has found, but the grants name their keys.
func (rp *Reporter) IsKeyless() func(*carried.Entry) bool {
	granted := sync.OnceValue(func() map[format.KeyID]bool {
		return keys.GrantedBy(slices.Concat(rp.trust.Roster().Of(format.Keys), rp.carried.LostGrants()), rp.local.ID)
	})
	return func(o *carried.Entry) bool {
		return o.Waiting || o.Lost && o.IsEdit() && len(o.Body) >= len(format.KeyID{}) && !granted()[format.KeyID(o.Body)]
	}
}

// HeldCount counts the held values, or while they cannot be counted, the edits that may have some.
func (rp *Reporter) HeldCount() int {
	if !rp.current.Uncounted() {
		return rp.current.Held()
	}
	count, _ := rp.Unsettled()
	return max(count, rp.current.Held())
}

// Unsettled counts the edits that do not apply and that no Settle act answers, and returns the act that would.
func (rp *Reporter) Unsettled() (count int, settle *format.Op) {
	var tips []format.Ref
	answered, roster := map[format.Hash]bool{}, rp.trust.LastRoster()
	for _, a := range rp.trust.Roster().Of(format.Settle) {
		// It can arrive ahead of the edits that settled the values.
		if rp.trust.Roster().Counts(a) && rp.local.Graph.Holds(a.Ref()) {
			tips = append(tips, rp.checkpoints.StillSettled(a, roster)...)
			for _, h := range a.Op.After {
				answered[h] = true
			}
		}
	}
	settle = new(format.Op)
	for _, a := range rp.trust.Roster().Of(format.HandOver) {
		held := 0
		for _, b := range a.Op.Brought {
			held += int(b.Held)
		}
		// The act can arrive ahead of the copies that it counts, and must not be answered without them.
		arrived := rp.local.Graph.Holds(a.Ref())
		if held == 0 || answered[a.Hash] || !arrived && !rp.trust.Roster().Get(a.Author).Paired() {
			continue
		}
		if count += held; arrived && len(settle.After) < format.MaxMembers {
			settle.After = append(settle.After, a.Hash)
		}
	}
	for _, m := range roster.Members {
		// Copies can also arrive ahead of the act, which always follows them.
		if chain := rp.local.Graph.Chain(m.ID); len(chain) > 0 && chain[len(chain)-1].Original != nil {
			count = max(count, 1)
		}
		if m.Paired() || m.ID == rp.local.ID {
			continue
		}
		late := rp.local.Graph.EditsOutside(m.ID, slices.Concat(rp.checkpoints.Kept(m), history.Of(tips, m.ID)))
		if count += late; late > 0 {
			settle.Settled = append(settle.Settled, rp.local.Graph.Tips(m.ID)...)
			settle.Applied = append(settle.Applied, rp.local.Graph.Meet(m.ID, rp.checkpoints.Kept(m), rp.local.Graph.Tips(m.ID))...)
		}
		old := rp.lineage.OldUnsettled(m, tips)
		count, settle.Settled = count+len(old), append(settle.Settled, rp.lineage.OldEnds(rp.lineage.OldMerged(old))...)
	}
	// Salvaged values stay held even if their edits have come to apply.
	for _, k := range rp.checkpoints.Active() {
		if k.Op.Salvaged && !answered[k.Hash] && len(settle.After) < format.MaxMembers {
			count, settle.After = max(count, 1), append(settle.After, k.Hash)
		}
	}
	if rp.checkpoints.MayMakeUp() || rp.basis.OwesGivenUp() || rp.basis.ShowsGivenUpEdits() {
		count = max(count, 1) // No settle has seen what makes up for a hole.
	}
	if merge, doubtful := rp.lineage.DoubtfulMerge(); doubtful && !answered[merge] && len(settle.After) < format.MaxMembers {
		count, settle.After = max(count, 1), append(settle.After, merge)
	}
	settle.Settled = settle.Settled[:min(len(settle.Settled), format.MaxMembers)]
	settle.Applied = settle.Applied[:min(len(settle.Applied), format.MaxMembers)]
	return count, settle
}

// unshownByPairing counts the edits that an unlocked device's records lack because pairing again is not over.
func (rp *Reporter) unshownByPairing() int {
	switch {
	case rp.local.Locked || !rp.carried.HandingOver():
		return 0
	case rp.local.Joining != nil:
		return max(rp.local.Graph.Lag(rp.local.Joining), 1)
	}
	return rp.carried.ToHandOver()
}
