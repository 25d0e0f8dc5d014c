package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Wrapped returns this device's author keys under its passphrase.
func (r *Replica) Wrapped() crypt.Wrapped { return r.self.Wrapped }

// Rewrap stores the author keys under another passphrase.
func (r *Replica) Rewrap(wrapped crypt.Wrapped) {
	r.self.Wrapped = wrapped
	r.tx.Mark(txn.Scrub)
	r.tx.Put(kv.Meta, keys.IdentityKey, format.Encode(&r.self))
}

// Unlock hands the core this device's author keys.
func (r *Replica) Unlock(author *crypt.Author) {
	r.unlocked = unlocked{author: author, keys: keys.NewRing(r.self.Vault, nil)}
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

// SetUnlockKey stores the author keys under a second secret, beside the passphrase.
func (r *Replica) SetUnlockKey(key crypt.Secret) error {
	if r.author == nil {
		return ErrLocked
	}
	keys.SetUnlockKey(r.tx, r.cfg.Rand, r.local.ID, r.author, key)
	return nil
}

// RemoveUnlockKey erases what SetUnlockKey stored.
func (r *Replica) RemoveUnlockKey() { keys.RemoveUnlockKey(r.tx) }

// AuthorByKey returns the author keys that SetUnlockKey stored, or nil if the key does not open them.
func (r *Replica) AuthorByKey(key crypt.Secret) (*crypt.Author, error) {
	return keys.AuthorByKey(r.tx, r.local.ID, key)
}

func (r *Replica) openGrants() {
	if r.author != nil {
		r.keys.OpenGrants(r.trust.Roster(), r.local.ID, r.author)
	}
}

// shareKeys signs the grants that paired members lack. With forWriting it also settles on a key to write under.
func (r *Replica) shareKeys(forWriting bool) error {
	plan, err := r.keys.PlanGrants(keys.Facts{Roster: r.trust.Roster(), History: r.local.Graph, ForWriting: forWriting, Rand: r.cfg.Rand, Seal: r.cfg.Seal})
	if err != nil {
		return err
	}
	if plan.Op != nil {
		// This device's own grants change no record.
		merged := r.records
		if _, err := r.write(r.asSelf(), format.Header{Kind: format.Keys, Op: plan.Op}, nil); err != nil {
			return err
		}
		r.records = merged
	}
	if plan.WriteKey != nil {
		r.writeKey = plan.WriteKey
	}
	return nil
}

// hasKeys reports whether this device has some content keys, or while locked, whether it was granted them.
func (r *Replica) hasKeys(ids []format.KeyID) bool {
	return !slices.ContainsFunc(ids, func(id format.KeyID) bool {
		if r.author == nil {
			return !r.grants.Opens(r.trust.Roster(), r.local.ID, id[:])
		}
		return !r.keys.Has(id)
	})
}
