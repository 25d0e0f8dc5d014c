package replica

import (
	"bytes"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Wrapped returns this device's author keys under its passphrase.
func (r *Replica) Wrapped() crypt.Wrapped { return r.self.Wrapped }

// Rewrap stores the author keys under another passphrase.
func (r *Replica) Rewrap(wrapped crypt.Wrapped) {
	r.self.Wrapped = wrapped
	r.tx.Mark(txn.Scrub)
	r.tx.Put(kv.Meta, identityKey, format.Encode(&r.self))
}

// Unlock hands the core this device's author keys.
func (r *Replica) Unlock(author *crypt.Author) {
	r.unlocked = unlocked{author: author, keys: crypt.Keyring{}}
	r.openGrants()
	r.retryChecks()
	r.tx.Mark(txn.Upkeep | txn.Status)
}

// Lock forgets the author keys and all that they opened.
func (r *Replica) Lock() {
	r.countRecords()
	r.unlocked = unlocked{}
	r.tx.Mark(txn.Status)
	r.retryChecks()
}

// Author returns the keys given to Unlock, or nil while locked.
func (r *Replica) Author() *crypt.Author { return r.author }

func (r *Replica) contentContext(label string, device format.DeviceID) format.Hash {
	return format.Sum(label, r.self.Vault[:], device[:])
}

func (r *Replica) openGrants() {
	if r.author != nil {
		r.openGrantsOf(r.id, r.author)
	}
}

// openGrantsOf adds the keys granted to a member.
func (r *Replica) openGrantsOf(id format.DeviceID, author *crypt.Author) {
	unknown := func(id format.KeyID) bool { _, ok := r.keys[id]; return !ok }
	for _, a := range r.roster.Of(format.Keys) {
		for _, g := range a.Op.Grants {
			if g.To != id || !slices.ContainsFunc(g.IDs, unknown) {
				continue
			}
			keys, _ := author.Open(r.contentContext("grant", id), g.Sealed)
			r.addKeys(keys, g.IDs)
		}
	}
	r.openEarlier()
}

// shareKeys grants every paired member the content keys that it lacks. With forWriting
// it also settles on a key that only paired members know, making one if need be.
func (r *Replica) shareKeys(forWriting bool) error {
	type holding struct {
		member format.DeviceID
		key    format.KeyID
	}
	r.openEarlier()
	granted, recent, exposed := map[holding]bool{}, map[format.KeyID]bool{}, map[format.KeyID]bool{}
	removals := r.roster.Exclusions()
	for _, a := range r.roster.Of(format.Keys) {
		trusted := r.roster.Get(a.Author).Paired()
		// A removal may arrive ahead of the grant that gave its target an older key.
		// A key may arrive ahead of its history too. An edit would not follow that act, and could reach a peer without it.
		if a.Op.Fresh != nil && trusted && a.Op.Generation >= removals && r.graph.Holds(a.Ref()) {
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
				exposed[id] = exposed[id] || !trusted || !r.roster.Get(g.To).Paired()
			}
		}
	}
	ids := r.outerKeys()
	i := slices.IndexFunc(ids, func(id format.KeyID) bool { return recent[id] && !exposed[id] })
	op := new(format.Op)
	if i < 0 && forWriting {
		key := crypt.NewSecret(r.cfg.Rand)
		r.keys[key.ID()] = key
		op.Fresh, op.Generation, op.Earlier = new(key.ID()), removals, r.sealEarlier(key, ids)
		i, ids = 0, []format.KeyID{key.ID()}
	}
	for _, m := range r.roster.Members {
		g := format.Grant{To: m.ID}
		var keys []byte
		for _, id := range ids {
			if key := r.keys[id]; m.Paired() && !granted[holding{m.ID, id}] {
				g.IDs, keys = append(g.IDs, id), append(keys, key[:]...)
			}
		}
		if keys == nil {
			continue
		}
		var err error
		if g.Sealed, err = r.cfg.Seal(m.Identity, r.contentContext("grant", m.ID), keys); err != nil {
			return err
		}
		op.Grants = append(op.Grants, g)
	}
	if op.Grants != nil {
		// This device's own grants change no record.
		merged := r.records
		if _, err := r.write(r.asSelf(), format.Header{Kind: format.Keys, Op: op}, nil); err != nil {
			return err
		}
		r.records = merged
	}
	if i >= 0 {
		r.writeKey = &ids[i]
	}
	return nil
}

func sortedKeyIDs(keys crypt.Keyring) []format.KeyID {
	return slices.SortedFunc(maps.Keys(keys), func(a, b format.KeyID) int { return bytes.Compare(a[:], b[:]) })
}

// granted reports whether a device has been given the key of some encrypted content.
func (r *Replica) granted(to format.DeviceID, content []byte) bool {
	return len(content) >= len(format.KeyID{}) && r.keysGiven(to)[format.KeyID(content)]
}

// hasKeys reports whether this device has some content keys, or while locked, whether it was granted them.
func (r *Replica) hasKeys(ids []format.KeyID) bool {
	return !slices.ContainsFunc(ids, func(id format.KeyID) bool {
		if r.author == nil {
			return !r.granted(r.id, id[:])
		}
		_, ok := r.keys[id]
		return !ok
	})
}
