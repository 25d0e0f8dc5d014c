package core

import (
	"bytes"
	"maps"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// Wrapped returns this device's author keys under its passphrase.
func (c *Core) Wrapped() crypt.Wrapped { return c.self.Wrapped }

// Rewrap stores the author keys under another passphrase.
func (c *Core) Rewrap(wrapped crypt.Wrapped) {
	c.self.Wrapped, c.out.Scrub = wrapped, true
	c.put(kv.Meta, identityKey, format.Encode(&c.self))
}

// Unlock hands the core this device's author keys.
func (c *Core) Unlock(author *crypt.Author) {
	c.unlocked = unlocked{author: author, keys: crypt.Keyring{}}
	c.openGrants()
	c.chores, c.out.StatusChanged, c.state.Refuted = true, true, nil
}

// Lock forgets the author keys and all that they opened.
func (c *Core) Lock() {
	c.countRecords()
	c.unlocked, c.out.StatusChanged = unlocked{}, true
}

// Author returns the keys given to Unlock, or nil while locked.
func (c *Core) Author() *crypt.Author { return c.author }

func (c *Core) contentContext(label string, device format.DeviceID) format.Hash {
	return format.Sum(label, c.self.Vault[:], device[:])
}

func (c *Core) openGrants() {
	if c.author != nil {
		c.openGrantsOf(c.id, c.author)
	}
}

// openGrantsOf adds the keys granted to a member. A key proves itself by its ID. One
// that its grant does not list is left out, or nobody would know who else has it.
func (c *Core) openGrantsOf(id format.DeviceID, author *crypt.Author) {
	unknown := func(id format.KeyID) bool { _, ok := c.keys[id]; return !ok }
	for _, a := range c.roster.Of(format.Keys) {
		for _, g := range a.Op.Grants {
			if g.To != id || !slices.ContainsFunc(g.IDs, unknown) {
				continue
			}
			keys, _ := author.Open(c.contentContext("grant", id), g.Sealed)
			for key := range slices.Chunk(keys, len(crypt.Secret{})) {
				if len(key) == len(crypt.Secret{}) && slices.Contains(g.IDs, crypt.Secret(key).ID()) {
					c.keys[crypt.Secret(key).ID()] = crypt.Secret(key)
				}
			}
		}
	}
}

// shareKeys grants every paired member the content keys that it lacks. With forWriting
// it also settles on a key that only paired members know, making one if need be.
func (c *Core) shareKeys(forWriting bool) error {
	type holding struct {
		member format.DeviceID
		key    format.KeyID
	}
	granted, recent, exposed := map[holding]bool{}, map[format.KeyID]bool{}, map[format.KeyID]bool{}
	removals := uint64(len(c.roster.Of(format.Remove)))
	for _, a := range c.roster.Of(format.Keys) {
		trusted := c.roster.Get(a.Author).Paired()
		// A removal may arrive ahead of the grant that gave its target an older key.
		if a.Op.Fresh != nil && trusted && a.Op.Generation >= removals {
			recent[*a.Op.Fresh] = true
		}
		for _, g := range a.Op.Grants {
			for _, id := range g.IDs {
				// What an unpaired device sealed may be rubbish, so it is granted again.
				granted[holding{g.To, id}] = granted[holding{g.To, id}] || trusted
				exposed[id] = exposed[id] || !trusted || !c.roster.Get(g.To).Paired()
			}
		}
	}
	ids := slices.SortedFunc(maps.Keys(c.keys), func(a, b format.KeyID) int { return bytes.Compare(a[:], b[:]) })
	i := slices.IndexFunc(ids, func(id format.KeyID) bool { return recent[id] && !exposed[id] })
	op := new(format.Op)
	if i < 0 && forWriting {
		key := crypt.NewSecret(c.cfg.Rand)
		c.keys[key.ID()] = key
		i, ids = len(ids), append(ids, key.ID())
		op.Fresh, op.Generation = new(key.ID()), removals
	}
	for _, m := range c.roster.Members {
		g := format.Grant{To: m.ID}
		var keys []byte
		for _, id := range ids {
			if key := c.keys[id]; m.Paired() && !granted[holding{m.ID, id}] {
				g.IDs, keys = append(g.IDs, id), append(keys, key[:]...)
			}
		}
		if keys == nil {
			continue
		}
		var err error
		if g.Sealed, err = c.cfg.Seal(m.Identity, c.contentContext("grant", m.ID), keys); err != nil {
			return err
		}
		op.Grants = append(op.Grants, g)
	}
	if op.Grants != nil {
		// This device's own grants change no record.
		merged := c.records
		if _, err := c.write(c.asSelf(), format.Header{Kind: format.Keys, Op: op}, nil); err != nil {
			return err
		}
		c.records = merged
	}
	if i >= 0 {
		c.writeKey = &ids[i]
	}
	return nil
}

// granted reports whether a device has been given the key of some encrypted content.
func (c *Core) granted(to format.DeviceID, content []byte) bool {
	gives := func(g format.Grant) bool { return g.To == to && slices.Contains(g.IDs, format.KeyID(content)) }
	return len(content) >= len(format.KeyID{}) && slices.ContainsFunc(c.roster.Acts, func(a *format.Revision) bool {
		return a.Kind == format.Keys && slices.ContainsFunc(a.Op.Grants, gives)
	})
}

// expectsKey reports whether a peer has yet to pass on the key of some content.
func (c *Core) expectsKey(content []byte) bool {
	return !c.granted(c.id, content) && slices.ContainsFunc(c.peers, func(p *peer) bool { return c.granted(p.ID, content) })
}
