package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// An edit or a snapshot can arrive without its content key, which was granted only to the devices that its author
// knew. Until the key comes, this device warns and writes no checkpoint over it, since that would erase what it cannot read.
// If all of those devices are gone the paper key still has it, and a recovery passes it on.

// unreadToLeaveOut returns the edits outside the checkpoints whose key may never come: it may be a removed thief's
// rubbish, or has been awaited for a week from devices that stay away or locked. So checkpoints go on without them, and they stay stored.
func (r *Replica) unreadToLeaveOut() (unread []*history.Node) {
	if r.unreadable == 0 {
		return nil
	}
	for _, n := range r.lineage.Outside(r.checkpoints.Active()) {
		expected := r.trust.Roster().Get(n.Author).Standing() != membership.Removed && r.local.Since(n.Stored) <= peers.CheckpointGrace
		if n.Kind != format.Edit || expected || r.local.Graph.FollowsAny(n, unread) {
			continue
		}
		if body := r.local.Body(n); !r.keys.Fits(body) && r.mayComeToRead(n, body) {
			unread = append(unread, n)
		}
	}
	return unread
}

// hasReadLeftOut reports whether such edits no longer wait, so that a purge of their values can now be erased.
func (r *Replica) hasReadLeftOut() bool {
	return r.merged() && r.unreadable == 0 && slices.ContainsFunc(r.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return k.LeftUnread })
}

// mayComeToRead reports whether an edit whose key is missing must be waited for. That no stored act names the key
// proves nothing, since that act may be on its way. Only a recovery that came after the edit shows it to be rubbish.
func (r *Replica) mayComeToRead(n *history.Node, body []byte) bool {
	return n.Pos > r.trust.RecoveredAt() || r.trust.Roster().Get(n.Author).Paired() || r.expectsKey(body)
}

// aheadOfTheirKeys counts the authors whose latest edit is under a key that no stored act gives them or this device.
// An author that has caught up with that act descends from it, so earlier bodies need not be read.
func (r *Replica) aheadOfTheirKeys() (count int) {
	for _, author := range r.local.Graph.Authors() {
		for _, n := range slices.Backward(r.local.Graph.Chain(author)) {
			if n.Kind != format.Edit {
				continue
			}
			if body := r.local.Body(n); len(body) >= len(format.KeyID{}) && n.Pos > r.trust.RecoveredAt() {
				id := format.KeyID(body)
				if !r.grants.To(r.trust.Roster(), r.local.ID)[id] && !r.grants.To(r.trust.Roster(), author)[id] && !r.awaitsKey(id) && !r.checkpoints.SetOf(r.checkpoints.Active()...).Has(n.Ref) {
					count++
				}
			}
			break
		}
	}
	return count
}

// expectsKey reports whether the key of some encrypted content has yet to arrive, and still can.
func (r *Replica) expectsKey(content []byte) bool {
	return len(content) >= len(format.KeyID{}) && r.awaitsKey(format.KeyID(content))
}

func (r *Replica) awaitsKey(id format.KeyID) bool {
	if r.grants.To(r.trust.Roster(), r.local.ID)[id] {
		return false
	}
	return r.peers.Any(func(p *Peer) bool { return r.grants.To(r.trust.Roster(), p.ID)[id] }) || r.paperKeys()[id]
}

// lacksExpectedKey reports whether this device awaits any content key. It spares reading bodies.
func (r *Replica) lacksExpectedKey() bool {
	own := r.grants.To(r.trust.Roster(), r.local.ID)
	lacksOneOf := func(keys map[format.KeyID]bool) bool {
		for id := range keys {
			if !own[id] {
				return true
			}
		}
		return false
	}
	return lacksOneOf(r.paperKeys()) || r.peers.Any(func(p *Peer) bool { return lacksOneOf(r.grants.To(r.trust.Roster(), p.ID)) })
}

// paperKeys returns the content keys that were granted to the paper key, but for the grants that this device's own
// recovery has opened: a key that those did not yield is a thief's rubbish. The caller must not change the result.
func (r *Replica) paperKeys() map[format.KeyID]bool {
	if r.onPaper != nil {
		return r.onPaper
	}
	recovered := r.trust.RecoveredAt()
	r.onPaper = map[format.KeyID]bool{}
	for _, a := range r.trust.Roster().Of(format.Keys) {
		for _, g := range a.Op.Grants {
			if g.To != r.trust.Roster().Paper.ID || r.trust.Get(a.Hash).Pos < recovered {
				continue
			}
			for _, id := range g.IDs {
				r.onPaper[id] = true
			}
		}
	}
	return r.onPaper
}

// awaitsKeyOfBase reports whether a snapshot that may have all that is left of some holes will become readable.
func (r *Replica) awaitsKeyOfBase() bool {
	return slices.ContainsFunc(r.checkpoints.UnusableBases(), func(k *checkpoint.Checkpoint) bool {
		return k.Verdict != checkpoint.Refuted && !r.checkpoints.SupersededBy(r.checkpoints.Active(), k) && slices.ContainsFunc(k.Op.Keys, r.awaitsKey)
	})
}
