package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// Each removal brings a new content key, and every member needs them all. So a new key seals the
// earlier ones, and a grant of one key gives the whole chain.

func earlierIDs(a *format.Revision) []format.KeyID {
	if a.Op.Fresh == nil || a.Op.Earlier == nil {
		return nil
	}
	return a.Op.Earlier.IDs
}

func (r *Replica) sealEarlier(fresh crypt.Secret, ids []format.KeyID) *format.SealedKeys {
	if len(ids) == 0 {
		return nil
	}
	var keys []byte
	for _, id := range ids {
		key := r.keys[id]
		keys = append(keys, key[:]...)
	}
	return &format.SealedKeys{IDs: ids, Sealed: fresh.Derive("earlier keys").Seal(r.cfg.Rand, nil, keys, r.self.Vault[:])}
}

// followChain adds to some keys all that they lead to. next returns the keys that an act seals under its own.
func (r *Replica) followChain(keys map[format.KeyID]bool, next func(*format.Revision) []format.KeyID) {
	sealers := map[format.KeyID][]*format.Revision{}
	for _, a := range r.roster.Of(format.Keys) {
		if earlierIDs(a) != nil {
			sealers[*a.Op.Fresh] = append(sealers[*a.Op.Fresh], a)
		}
	}
	for todo := slices.Collect(maps.Keys(keys)); len(todo) > 0; todo = todo[1:] {
		for _, a := range sealers[todo[0]] {
			for _, id := range next(a) {
				if !keys[id] {
					keys[id], todo = true, append(todo, id)
				}
			}
		}
	}
}

// openEarlier adds the keys that are sealed under those that this device has.
func (r *Replica) openEarlier() {
	if r.sealedUnder == nil {
		r.sealedUnder = map[format.Hash][]format.KeyID{}
	}
	held := make(map[format.KeyID]bool, len(r.keys))
	for id := range r.keys {
		held[id] = true
	}
	r.followChain(held, func(a *format.Revision) []format.KeyID {
		found, opened := r.sealedUnder[a.Hash]
		if !opened {
			plain, _ := r.keys[*a.Op.Fresh].Derive("earlier keys").Open(a.Op.Earlier.Sealed, r.self.Vault[:])
			found = r.addKeys(plain, a.Op.Earlier.IDs)
			r.sealedUnder[a.Hash] = found
		}
		return found
	})
}

// addKeys adds keys to this device's, and returns their IDs. A key proves itself by its ID. One that
// is not listed is left out, or nobody would know who else has it.
func (r *Replica) addKeys(plain []byte, listed []format.KeyID) (added []format.KeyID) {
	for part := range slices.Chunk(plain, len(crypt.Secret{})) {
		if len(part) != len(crypt.Secret{}) {
			break
		}
		key := crypt.Secret(part)
		if id := key.ID(); slices.Contains(listed, id) {
			r.keys[id], added = key, append(added, id)
		}
	}
	return added
}

// outerKeys returns keys from which all of this device's follow, by acts that it has opened itself.
func (r *Replica) outerKeys() []format.KeyID {
	inner, reached := map[format.KeyID]bool{}, map[format.KeyID]bool{}
	for _, ids := range r.sealedUnder {
		for _, id := range ids {
			inner[id] = true
		}
	}
	for id := range r.keys {
		if !inner[id] {
			reached[id] = true
		}
	}
	r.followChain(reached, func(a *format.Revision) []format.KeyID { return r.sealedUnder[a.Hash] })
	// A thief can seal keys under each other in a ring, to which nothing leads.
	outer := maps.Clone(r.keys)
	maps.DeleteFunc(outer, func(id format.KeyID, _ crypt.Secret) bool { return inner[id] && reached[id] })
	return sortedKeyIDs(outer)
}

// keysGiven returns the keys that the acts say a device has. The caller must not change the result.
func (r *Replica) keysGiven(to format.DeviceID) map[format.KeyID]bool {
	if keys, known := r.given[to]; known {
		return keys
	}
	keys := map[format.KeyID]bool{}
	for _, a := range r.roster.Of(format.Keys) {
		for _, g := range a.Op.Grants {
			if g.To != to {
				continue
			}
			for _, id := range g.IDs {
				keys[id] = true
			}
		}
	}
	r.followChain(keys, earlierIDs)
	if r.given == nil {
		r.given = map[format.DeviceID]map[format.KeyID]bool{}
	}
	r.given[to] = keys
	return keys
}
