package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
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
func (r *Replica) Unread() Unread {
	later := len(r.peers.That(peers.SentLater)) // Each has written at least one thing.
	_, unfinished := r.unfinished()
	absent := len(r.checkpoints.Holes().Edits) + len(r.checkpoints.Provisional()) + r.unshownByPairing() + unfinished + r.mayEndInPart() + r.peers.MissedByCuts()
	keyless := 0
	if r.awaitsKeyOfBase() {
		keyless = len(r.checkpoints.Holes().Edits) // The snapshot that has them needs only its key.
	}
	if r.gaveUpOnSponsor() {
		absent++
	}
	if r.merged() {
		return Unread{Unreadable: r.unreadable + absent, Newer: r.records.NewerCount() + later, Absent: absent - keyless + min(len(r.checkpoints.SealsToCome()), r.unreadable)}
	}
	absent += len(r.checkpoints.SealsToCome())
	u := Unread{Unreadable: absent + r.aheadOfTheirKeys(), Absent: absent - keyless}
	applies, lacksKey := r.checkpoints.Applier(), r.lacksExpectedKey()
	for _, n := range r.local.Graph.Log() {
		switch {
		case n.Kind != format.Edit:
		case n.BodyVersion > codec.Version && applies(n.Ref):
			u.Newer++
		case lacksKey && r.expectsKey(r.local.Body(n)):
			u.Unreadable++
		}
	}
	u.Newer = max(u.Newer, r.state.Newer) + later
	return u
}

// held counts the held values, or while they cannot be counted, the edits that may have some.
func (r *Replica) held() int {
	if !r.state.Uncounted {
		return r.state.Held
	}
	count, _ := r.unsettled()
	return max(count, r.state.Held)
}

// unsettled counts the edits that do not apply and that no Settle act answers, and returns the act that would.
func (r *Replica) unsettled() (count int, settle *format.Op) {
	var tips []format.Ref
	answered, roster := map[format.Hash]bool{}, r.trust.LastRoster()
	for _, a := range r.trust.Roster().Of(format.Settle) {
		// It can arrive ahead of the edits that settled the values.
		if r.trust.Roster().Counts(a) && r.local.Graph.Holds(a.Ref()) {
			tips = append(tips, r.checkpoints.StillSettled(a, roster)...)
			for _, h := range a.Op.After {
				answered[h] = true
			}
		}
	}
	settle = new(format.Op)
	for _, a := range r.trust.Roster().Of(format.HandOver) {
		held := 0
		for _, b := range a.Op.Brought {
			held += int(b.Held)
		}
		// The act can arrive ahead of the copies that it counts, and must not be answered without them.
		arrived := r.local.Graph.Holds(a.Ref())
		if held == 0 || answered[a.Hash] || !arrived && !r.trust.Roster().Get(a.Author).Paired() {
			continue
		}
		if count += held; arrived && len(settle.After) < format.MaxMembers {
			settle.After = append(settle.After, a.Hash)
		}
	}
	for _, m := range roster.Members {
		// Copies can also arrive ahead of the act, which always follows them.
		if chain := r.local.Graph.Chain(m.ID); len(chain) > 0 && chain[len(chain)-1].Original != nil {
			count = max(count, 1)
		}
		if m.Paired() || m.ID == r.local.ID {
			continue
		}
		late := r.local.Graph.EditsOutside(m.ID, slices.Concat(r.checkpoints.Kept(m), history.Of(tips, m.ID)))
		if count += late; late > 0 {
			settle.Settled = append(settle.Settled, r.local.Graph.Tips(m.ID)...)
			settle.Applied = append(settle.Applied, r.local.Graph.Meet(m.ID, r.checkpoints.Kept(m), r.local.Graph.Tips(m.ID))...)
		}
		old := r.lineage.OldUnsettled(m, tips)
		count, settle.Settled = count+len(old), append(settle.Settled, r.lineage.OldEnds(r.lineage.OldMerged(old))...)
	}
	// Salvaged values stay held even if their edits have come to apply.
	for _, k := range r.checkpoints.Active() {
		if k.Op.Salvaged && !answered[k.Hash] && len(settle.After) < format.MaxMembers {
			count, settle.After = max(count, 1), append(settle.After, k.Hash)
		}
	}
	if r.checkpoints.MayMakeUp() || r.owesGivenUp || r.showsGivenUpEdits() {
		count = max(count, 1) // No settle has seen what makes up for a hole.
	}
	if merge, doubtful := r.lineage.DoubtfulMerge(); doubtful && !answered[merge] && len(settle.After) < format.MaxMembers {
		count, settle.After = max(count, 1), append(settle.After, merge)
	}
	settle.Settled = settle.Settled[:min(len(settle.Settled), format.MaxMembers)]
	settle.Applied = settle.Applied[:min(len(settle.Applied), format.MaxMembers)]
	return count, settle
}

// signSettle tells locked devices that nothing is held any more, if they would think otherwise.
func (r *Replica) signSettle() {
	_, settle := r.unsettled()
	if settle.After == nil && settle.Settled == nil || r.writable() != nil {
		return
	}
	if r.checkpoints.MayMakeUp() || r.owesGivenUp {
		return // Peers go on holding the salvaged values until they have the checkpoint that is due.
	}
	state, err := r.Records()
	if err != nil || r.Unread() != (Unread{}) {
		return
	}
	if _, _, held := state.Counts(); held == 0 {
		r.countRecords() // The act drops the records, and the device may be locked before they are merged again.
		_, err := r.write(r.asSelf(), format.Header{Kind: format.Settle, Op: settle}, nil)
		r.tx.Fail(err)
	}
}
