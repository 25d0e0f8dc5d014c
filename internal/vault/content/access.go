package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/peers"
)

// Access reads the grants for one device.
type Access struct {
	*shared

	grants  keys.Grants
	onPaper map[format.KeyID]bool // the answer of paperKeys
}

// An edit or a snapshot can arrive without its content key, which was granted only to the devices that its author
// knew. Until the key comes, this device warns and writes no checkpoint over it, since that would erase what it cannot read.
// If all of those devices are gone the paper key still has it, and a recovery passes it on.

// MayComeToRead reports whether an edit whose key is missing must be waited for. That no stored act names the key
// proves nothing, since that act may be on its way. Only a recovery that came after the edit shows it to be rubbish.
func (ak *Access) MayComeToRead(n *history.Node, body []byte) bool {
	return n.Pos > ak.trust.RecoveredAt() || ak.trust.Roster().Get(n.Author).Paired() || ak.ExpectsKey(body)
}

// AheadOfTheirKeys counts the authors whose latest edit is under a key that no stored act gives them or this device.
// An author that has caught up with that act descends from it, so earlier bodies need not be read.
func (ak *Access) AheadOfTheirKeys() (count int) {
	for _, author := range ak.local.Graph.Authors() {
		for _, n := range slices.Backward(ak.local.Graph.Chain(author)) {
			if n.Kind != format.Edit {
				continue
			}
			if id, ok := ak.local.KeyOf(n); ok && n.Pos > ak.trust.RecoveredAt() {
				if !ak.grants.To(ak.trust.Roster(), ak.local.ID)[id] && !ak.grants.To(ak.trust.Roster(), author)[id] && !ak.awaitsKey(id) && !ak.checkpoints.SetOf(ak.checkpoints.Active()...).Has(n.Ref) {
					count++
				}
			}
			break
		}
	}
	return count
}

// ExpectsKey reports whether the key of some encrypted content has yet to arrive, and still can.
func (ak *Access) ExpectsKey(content []byte) bool {
	return len(content) >= len(format.KeyID{}) && ak.awaitsKey(format.KeyID(content))
}

func (ak *Access) awaitsKey(id format.KeyID) bool {
	if ak.grants.To(ak.trust.Roster(), ak.local.ID)[id] {
		return false
	}
	return ak.peers.Any(func(p *peers.Peer) bool { return ak.grants.To(ak.trust.Roster(), p.ID)[id] }) || ak.paperKeys()[id]
}

// LacksExpectedKey reports whether this device awaits any content key. It spares reading bodies.
func (ak *Access) LacksExpectedKey() bool {
	own := ak.grants.To(ak.trust.Roster(), ak.local.ID)
	lacksOneOf := func(keys map[format.KeyID]bool) bool {
		for id := range keys {
			if !own[id] {
				return true
			}
		}
		return false
	}
	return lacksOneOf(ak.paperKeys()) || ak.peers.Any(func(p *peers.Peer) bool { return lacksOneOf(ak.grants.To(ak.trust.Roster(), p.ID)) })
}

// paperKeys returns the content keys that were granted to the paper key, but for the grants that this device's own
// recovery has opened: a key that those did not yield is a thief's rubbish. The caller must not change the result.
func (ak *Access) paperKeys() map[format.KeyID]bool {
	if ak.onPaper != nil {
		return ak.onPaper
	}
	recovered := ak.trust.RecoveredAt()
	ak.onPaper = map[format.KeyID]bool{}
	for _, a := range ak.trust.Roster().Of(format.Keys) {
		for _, g := range a.Op.Grants {
			if g.To != ak.trust.Roster().Paper.ID || ak.trust.Get(a.Hash).Pos < recovered {
				continue
			}
			for _, id := range g.IDs {
				ak.onPaper[id] = true
			}
		}
	}
	return ak.onPaper
}

// AwaitsKeyOfBase reports whether a snapshot that may have all that is left of some holes will become readable.
func (ak *Access) AwaitsKeyOfBase() bool {
	return slices.ContainsFunc(ak.checkpoints.UnusableBases(), func(k *checkpoint.Checkpoint) bool {
		return k.Verdict != checkpoint.Refuted && !ak.checkpoints.SupersededBy(ak.checkpoints.Active(), k) && slices.ContainsFunc(k.Op.Keys, ak.awaitsKey)
	})
}

// HasKeys reports whether this device has some content keys, or while locked, whether it was granted them.
func (ak *Access) HasKeys(ids []format.KeyID) bool {
	return !slices.ContainsFunc(ids, func(id format.KeyID) bool {
		if ak.local.Locked {
			return !ak.grants.Opens(ak.trust.Roster(), ak.local.ID, id[:])
		}
		return !ak.keys.Has(id)
	})
}

// ForgetGrants follows a change of the roster.
func (ak *Access) ForgetGrants() { ak.grants, ak.onPaper = keys.Grants{}, nil }
