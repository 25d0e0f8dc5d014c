package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Current is one device's merged records, and what it remembers of them.
type Current struct {
	*shared
	outdateWork func()

	state      *StoredCounts
	records    *records.State // nil until needed
	unreadable int            // edits of paired devices whose key has not arrived
	// oldMerged is what went into the records of version 1.
	oldMerged *legacy.Merged
	shown     shownRecords
}

// StoredCounts is this package's share of the stored state.
type StoredCounts struct {
	// The last counts seen unlocked.
	Conflicts int  `cbor:"14,keyasint,omitempty"`
	Held      int  `cbor:"15,keyasint,omitempty"`
	Uncounted bool `cbor:"17,keyasint,omitempty"` // they may have changed since
	Newer     int  `cbor:"30,keyasint,omitempty"` // edits in a later format
	Rivals    int  `cbor:"618,keyasint,omitempty"`
	// Moves are the edits that tell of a move to a new vault, or take that back, in the order in which they came.
	Moves []wordOfMove `cbor:"612,keyasint,omitempty"`
}

// OldMerged returns what has gone into the records of format version 1, or nil.
func (cr *Current) OldMerged() *legacy.Merged { return cr.oldMerged }

// State returns the merged records, or nil if they must be merged anew. They may still be loading.
func (cr *Current) State() *records.State { return cr.records }

// Conflicts is the last count of conflicts.
func (cr *Current) Conflicts() int { return cr.state.Conflicts }

// Held is the last count of held values.
func (cr *Current) Held() int { return cr.state.Held }

// Newer is the last count of edits in a later format.
func (cr *Current) Newer() int { return cr.state.Newer }

// Uncounted reports whether the counts may have changed since they were taken.
func (cr *Current) Uncounted() bool { return cr.state.Uncounted }

// Unreadable counts the edits of paired devices whose keys have not arrived.
func (cr *Current) Unreadable() int { return cr.unreadable }

// UnreadToLeaveOut returns the edits outside the checkpoints whose key may never come: it may be a removed thief's
// rubbish, or has been awaited for a week from devices that stay away or locked. So checkpoints go on without them, and they stay stored.
func (cr *Current) UnreadToLeaveOut() (unread []*history.Node) {
	if cr.unreadable == 0 {
		return nil
	}
	for _, n := range cr.lineage.Outside(cr.checkpoints.Active()) {
		expected := cr.trust.Roster().Get(n.Author).Standing() != membership.Removed && cr.local.Since(n.Stored) <= peers.CheckpointGrace
		if n.Kind != format.Edit || expected || cr.local.Graph.FollowsAny(n, unread) {
			continue
		}
		if body := cr.local.Body(n); !cr.keys.Fits(body) && cr.access.MayComeToRead(n, body) {
			unread = append(unread, n)
		}
	}
	return unread
}

// HasReadLeftOut reports whether such edits no longer wait, so that a purge of their values can now be erased.
func (cr *Current) HasReadLeftOut() bool {
	return cr.Merged() && cr.unreadable == 0 && slices.ContainsFunc(cr.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return k.LeftUnread })
}

// WatchRecords has the merged records, if they are in memory, note which of them change from now on.
func (cr *Current) WatchRecords() {
	if cr.Merged() {
		cr.records.Watch()
	}
}

// Merged reports whether the records can be read with no more work.
func (cr *Current) Merged() bool {
	return cr.records != nil && !cr.records.Loading() && !cr.records.Unordered()
}

// Drop follows a change after which they must be merged anew.
func (cr *Current) Drop() {
	cr.records, cr.state.Uncounted = nil, true
	cr.outdateWork()
}

// RestoredChanged follows the start or the end of being restored.
func (cr *Current) RestoredChanged() {
	if cr.checkpoints.StillWithout() != nil {
		cr.Drop()
		cr.tx.Mark(txn.Records)
	}
}

func (cr *Current) OldErasable() bool {
	return cr.records != nil && cr.oldMerged != nil && cr.oldMerged.Erasable || cr.lineage.MissedSeals(cr.checkpoints.Active()...) != nil
}

// HasOld reports whether the records have merged an edit of version 1, and DoubtsOld whether they cannot tell.
func (cr *Current) HasOld(ref format.Ref) bool { return cr.oldMerged != nil && cr.oldMerged.Has(ref) }

func (cr *Current) DoubtsOld(ref format.Ref) bool {
	return cr.oldMerged != nil && cr.oldMerged.Doubts(ref) && !cr.HasOld(ref)
}

// mayBeInSealHole reports whether a revision is of version 1, and may be in a seal that is held only as a link.
func (cr *Current) mayBeInSealHole(ref format.Ref) bool {
	if !cr.trust.BeganOld() || cr.local.Graph.Holds(ref) || cr.HasOld(ref) {
		return false
	}
	for _, hole := range cr.checkpoints.Holes().Edits {
		if link, _ := cr.local.Graph.Link(hole); link.Imprint.Kind() == format.Seal {
			return true
		}
	}
	return false
}

// Use takes records that have been merged anew. unreadable counts the edits whose keys may yet come.
func (cr *Current) Use(state *records.State, unreadable int) {
	cr.records, cr.unreadable = state, unreadable
}

// UseOld notes what has gone into them of format version 1.
func (cr *Current) UseOld(old *legacy.Merged) { cr.oldMerged = old }

// Replace puts others in their place, or none, where the counts still hold.
func (cr *Current) Replace(state *records.State) { cr.records = state }

// NoteUnreadable counts one more edit whose key has not arrived.
func (cr *Current) NoteUnreadable() { cr.unreadable++ }

// Forget drops all that keys have opened.
func (cr *Current) Forget() { cr.records, cr.shown, cr.unreadable = nil, shownRecords{}, 0 }
