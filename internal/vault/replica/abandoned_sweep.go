package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/txn"
)

// takeLost holds the edits that lie in a swept slot, unless their author is paired. The writer may have passed on the only copy
// of another's edit. Nothing enters the history but copies.
func (r *Replica) takeLost(a *servers.Abandoned, writer format.DeviceID, all []*format.Revision) {
	r.findHeirs(a, all)
	for _, rev := range all {
		if r.local.Graph.Holds(rev.Ref()) || !rev.Whole() {
			continue
		}
		// Who signed a grant does not matter, since it only opens edits that are then held.
		if rev.Kind == format.Keys && !r.places.HasGrant(rev) && r.places.MayTake(a, writer) {
			r.places.KeepGrant(rev)
			r.places.Charge(a, writer, servers.Share{Bytes: rev.Raw.Size(), Revisions: 1})
		}
		if (rev.Kind == format.Servers || rev.Kind == format.Serve) && r.gate.AuthenticWith(a.Heirs, rev) == nil {
			r.places.FollowServers(rev)
		}
		if rev.Kind == format.Remove && r.trust.Get(rev.Hash) == nil && r.gate.AuthenticWith(a.Heirs, rev) == nil {
			r.places.FollowRemoval(rev)
			if rev.Author == a.Writer && r.trust.Roster().Get(a.Writer).Standing() == membership.Removed {
				r.nameForgotten(rev, append(r.trust.OwnIdentities(), a.Writer))
			}
		}
		if rev.Kind != format.Edit || len(rev.Raw.Body) < len(format.KeyID{}) || a.HasSetAside(rev.Ref()) || r.carried.IsCopied(rev.Ref()) {
			continue
		}
		if r.isLostAuthors(a, writer, rev) && r.places.MayTake(a, writer) {
			r.places.SetAside(a, rev.Ref())
			r.places.Charge(a, writer, servers.Share{Bytes: rev.Raw.Size(), Revisions: 1})
			r.carried.Hold(rev, true)
		}
	}
	r.offerGrants()
}

// isLostAuthors reports whether no paired device will bring an edit, and the owner has not spurned its author.
func (r *Replica) isLostAuthors(a *servers.Abandoned, writer format.DeviceID, rev *format.Revision) bool {
	author := r.trust.Roster().Get(rev.Author)
	if author.Paired() && (a.Staying == nil || a.Staying[rev.Author]) || r.places.IsSpurned(rev.Author) {
		return false
	}
	if author != nil || a.Heirs[rev.Author] != nil {
		return r.gate.AuthenticWith(a.Heirs, rev) == nil
	}
	// A slot has only what its readers lacked, so after a recovery the author's admission may be nowhere. The writer could
	// have signed any edit itself, so nothing is risked by taking its word.
	return (!a.Others[rev.Author] || a.Staying != nil) && !r.places.IsSpurned(writer)
}

// TakePaperGrants takes that page of a deposit of this folder's own. A restore may have made it forget the key of the edits there.
func (r *Replica) TakePaperGrants(page *Mail) {
	for _, rev := range page.ParsedRevisions {
		r.keepOwnGrant(rev)
	}
}

func (r *Replica) keepOwnGrant(rev *format.Revision) {
	if rev.Kind == format.Keys && len(r.places.Grants()) < maxOwnGrants {
		r.places.KeepGrant(rev)
		r.tx.Mark(txn.Upkeep)
	}
}

// maxOwnGrants bounds what a thief with this folder's keys can make it store in that way.
const maxOwnGrants = 64

// offerGrants puts the swept grants beside the edits that lack a key. The next hand-over tries them.
func (r *Replica) offerGrants() {
	lacksKey := func(o carried.Entry) bool {
		return o.Orphan && o.IsEdit() && !o.IsParked() && len(o.Body) >= len(format.KeyID{}) && !r.access.HasKeys([]format.KeyID{format.KeyID(o.Body)})
	}
	if grants := r.places.Grants(); grants != nil && slices.ContainsFunc(r.carried.Entries(), lacksKey) {
		r.carried.KeepLostGrants(grants)
	}
}

// HasSwept reports whether a sweep has had a revision that a head names, or has no need of it.
func (r *Replica) HasSwept(a *servers.Abandoned, tip format.Ref) bool {
	return r.local.Graph.Holds(tip) || a.HasSetAside(tip) || r.trust.Roster().Get(tip.Author).Paired() || r.carried.IsCopied(tip) || r.places.IsSpurned(tip.Author)
}

// tendSweep comes before a hand-over.
func (r *Replica) tendSweep() {
	r.places.Sweep()
	r.offerGrants()
	r.dropLost(func(o *carried.Entry) bool {
		return r.carried.IsCopied(o.First()) || r.local.Graph.Holds(o.Ref) || r.places.IsSpurned(o.Ref.Author)
	})
}

func (r *Replica) dropLost(drops func(*carried.Entry) bool) (some bool) {
	if some = r.carried.DropLost(drops); some {
		r.wanted.DropChunks()
	}
	return some
}

// HeldWriters returns the devices that wrote the held values.
func (r *Replica) HeldWriters() (writers []format.DeviceID) {
	if state, err := r.Records(); err == nil {
		for _, v := range state.Held() {
			if !slices.Contains(writers, v.Writer) {
				writers = append(writers, v.Writer)
			}
		}
	}
	return writers
}

// Spurn follows a discard, and takes what HeldWriters returned before it. No later sweep, on any device, holds the edits of
// a writer whose last held value that was.
func (r *Replica) Spurn(writers []format.DeviceID) error {
	if !r.places.HasSwept() || r.writable() != nil || r.carried.HasLost() {
		return nil
	}
	op, left := new(format.Op), r.HeldWriters()
	for _, id := range writers {
		if !slices.Contains(left, id) && !r.trust.Roster().Get(id).Paired() && !r.places.IsSpurned(id) && len(op.Spurned) < format.MaxMembers {
			op.Spurned = append(op.Spurned, r.places.SpurnedName(id))
		}
	}
	if op.Spurned == nil {
		return nil
	}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Settle, Op: op}, nil)
	return err
}
