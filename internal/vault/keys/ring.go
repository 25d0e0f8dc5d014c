package keys

import (
	"bytes"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// Ring is the content keys that a device has opened. The zero Ring is that of a locked device, and opens nothing.
type Ring struct {
	crypt.Keyring
	vault       format.Hash
	sealedUnder map[format.Hash][]format.KeyID // the keys that were found in each act's Earlier
}

// NewRing returns a ring of a vault's that begins with some keys, or with none.
func NewRing(vault format.Hash, held crypt.Keyring) Ring {
	if held == nil {
		held = crypt.Keyring{}
	}
	return Ring{Keyring: held, vault: vault}
}

// Has reports whether the ring has a key.
func (r *Ring) Has(id format.KeyID) bool {
	_, ok := r.Keyring[id]
	return ok
}

func (r *Ring) grantContext(to format.DeviceID) format.Hash {
	return format.Sum("grant", r.vault[:], to[:])
}

// OpenGrants adds the keys granted to a member, and all that those lead to.
func (r *Ring) OpenGrants(roster *membership.Roster, id format.DeviceID, author *crypt.Author) {
	r.OpenGrantsOf(roster.Of(format.Keys), id, author.Open)
}

// OpenGrantsOf is OpenGrants for some Keys revisions.
func (r *Ring) OpenGrantsOf(acts []*format.Revision, id format.DeviceID, open func(context format.Hash, sealed []byte) ([]byte, error)) {
	unknown := func(id format.KeyID) bool { return !r.Has(id) }
	for _, a := range acts {
		for _, g := range a.Op.Grants {
			if g.To != id || !slices.ContainsFunc(g.IDs, unknown) {
				continue
			}
			keys, _ := open(r.grantContext(id), g.Sealed)
			r.addKeys(keys, g.IDs)
		}
	}
	r.openEarlier(acts)
}

// openEarlier adds the keys that are sealed under those that this device has.
func (r *Ring) openEarlier(acts []*format.Revision) {
	if r.sealedUnder == nil {
		r.sealedUnder = map[format.Hash][]format.KeyID{}
	}
	held := make(map[format.KeyID]bool, len(r.Keyring))
	for id := range r.Keyring {
		held[id] = true
	}
	followChain(acts, held, func(a *format.Revision) []format.KeyID {
		found, opened := r.sealedUnder[a.Hash]
		if !opened {
			plain, _ := r.Keyring[*a.Op.Fresh].Derive("earlier keys").Open(a.Op.Earlier.Sealed, r.vault[:])
			found = r.addKeys(plain, a.Op.Earlier.IDs)
			r.sealedUnder[a.Hash] = found
		}
		return found
	})
}

// addKeys adds keys to this device's, and returns their IDs. A key proves itself by its ID. One that
// is not listed is left out, or nobody would know who else has it.
func (r *Ring) addKeys(plain []byte, listed []format.KeyID) (added []format.KeyID) {
	for part := range slices.Chunk(plain, len(crypt.Secret{})) {
		if len(part) != len(crypt.Secret{}) {
			break
		}
		key := crypt.Secret(part)
		if id := key.ID(); slices.Contains(listed, id) {
			r.Keyring[id], added = key, append(added, id)
		}
	}
	return added
}

// SortedIDs lists the IDs of some keys, ascending.
func SortedIDs(keys crypt.Keyring) []format.KeyID {
	return slices.SortedFunc(maps.Keys(keys), func(a, b format.KeyID) int { return bytes.Compare(a[:], b[:]) })
}
