package keys

import (
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// Facts is what PlanGrants is told.
type Facts struct {
	Roster *membership.Roster
	// History is what the device holds.
	History interface{ Holds(format.Ref) bool }
	// ForWriting asks for a key that only paired members know, and so for a new one if there is none.
	ForWriting bool
	Rand       io.Reader
	Seal       crypt.SealFunc
}

// Plan is what a device should do about content keys.
type Plan struct {
	// Op is to be signed as a Keys revision. It is nil if no member lacks a key.
	Op *format.Op
	// WriteKey is the key to encrypt under, once Op is signed. It may be nil, unless the plan is for writing.
	WriteKey *format.KeyID
}

// PlanGrants grants every paired member the content keys that it lacks. If it makes a new key, the ring keeps that.
func (r *Ring) PlanGrants(f Facts) (plan Plan, err error) {
	roster := f.Roster
	type holding struct {
		member format.DeviceID
		key    format.KeyID
	}
	r.openEarlier(roster.Of(format.Keys))
	granted, recent, exposed := map[holding]bool{}, map[format.KeyID]bool{}, map[format.KeyID]bool{}
	removals := roster.Exclusions()
	for _, a := range roster.Of(format.Keys) {
		trusted := roster.Get(a.Author).Paired()
		// A removal may arrive ahead of the grant that gave its target an older key.
		// A key may arrive ahead of its history too. An edit would not follow that act, and could reach a peer without it.
		if a.Op.Fresh != nil && trusted && a.Op.Generation >= removals && f.History.Holds(a.Ref()) {
			recent[*a.Op.Fresh] = true
		}
		// Whoever has the key that seals these has them too.
		for _, id := range earlierIDs(a) {
			exposed[id] = true
		}
		for _, g := range a.Op.Grants {
			for _, id := range g.IDs {
				// What an unpaired device sealed may be rubbish, so it is granted again.
				granted[holding{g.To, id}] = granted[holding{g.To, id}] || trusted
				exposed[id] = exposed[id] || !trusted || !roster.Get(g.To).Paired()
			}
		}
	}
	ids := r.outerKeys(roster)
	i := slices.IndexFunc(ids, func(id format.KeyID) bool { return recent[id] && !exposed[id] })
	op := new(format.Op)
	if i < 0 && f.ForWriting {
		key := crypt.NewSecret(f.Rand)
		r.Keyring[key.ID()] = key
		op.Fresh, op.Generation, op.Earlier = new(key.ID()), removals, r.sealEarlier(f.Rand, key, ids)
		i, ids = 0, []format.KeyID{key.ID()}
	}
	for _, m := range roster.Members {
		g := format.Grant{To: m.ID}
		var keys []byte
		for _, id := range ids {
			if key := r.Keyring[id]; m.Paired() && !granted[holding{m.ID, id}] {
				g.IDs, keys = append(g.IDs, id), append(keys, key[:]...)
			}
		}
		if keys == nil {
			continue
		}
		if g.Sealed, err = f.Seal(m.Identity, r.grantContext(m.ID), keys); err != nil {
			return Plan{}, err
		}
		op.Grants = append(op.Grants, g)
	}
	if op.Grants != nil {
		plan.Op = op
	}
	if i >= 0 {
		plan.WriteKey = &ids[i]
	}
	return plan, nil
}

func (r *Ring) sealEarlier(random io.Reader, fresh crypt.Secret, ids []format.KeyID) *format.SealedKeys {
	if len(ids) == 0 {
		return nil
	}
	var keys []byte
	for _, id := range ids {
		key := r.Keyring[id]
		keys = append(keys, key[:]...)
	}
	return &format.SealedKeys{IDs: ids, Sealed: fresh.Derive("earlier keys").Seal(random, nil, keys, r.vault[:])}
}

// outerKeys returns keys from which all of this device's follow, by acts that it has opened itself.
func (r *Ring) outerKeys(roster *membership.Roster) []format.KeyID {
	inner, reached := map[format.KeyID]bool{}, map[format.KeyID]bool{}
	for _, ids := range r.sealedUnder {
		for _, id := range ids {
			inner[id] = true
		}
	}
	for id := range r.Keyring {
		if !inner[id] {
			reached[id] = true
		}
	}
	followChain(roster.Of(format.Keys), reached, func(a *format.Revision) []format.KeyID { return r.sealedUnder[a.Hash] })
	// A thief can seal keys under each other in a ring, to which nothing leads.
	outer := maps.Clone(r.Keyring)
	maps.DeleteFunc(outer, func(id format.KeyID, _ crypt.Secret) bool { return inner[id] && reached[id] })
	return SortedIDs(outer)
}
