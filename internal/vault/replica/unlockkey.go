package replica

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// keyedAuthorKey is where Meta holds the author seed under the unlock key. Backups leave it out.
var keyedAuthorKey = []byte("keyed author")

// SetUnlockKey stores the author keys under a second secret, beside the passphrase.
func (r *Replica) SetUnlockKey(key crypt.Secret) error {
	if r.author == nil {
		return ErrLocked
	}
	r.tx.Put(kv.Meta, keyedAuthorKey, key.Derive("unlock key").Seal(r.cfg.Rand, nil, r.author.Seed[:], r.id[:]))
	r.tx.Mark(txn.Scrub)
	return nil
}

// RemoveUnlockKey erases what SetUnlockKey stored.
func (r *Replica) RemoveUnlockKey() {
	if r.keyedAuthor() != nil {
		r.tx.Put(kv.Meta, keyedAuthorKey, nil)
		r.tx.Mark(txn.Scrub)
	}
}

func (r *Replica) keyedAuthor() []byte {
	sealed, err := r.tx.Stored().Get(kv.Meta, keyedAuthorKey)
	r.tx.Fail(err)
	return sealed
}

// AuthorByKey returns the author keys that SetUnlockKey stored, or nil if the key does not open them.
func (r *Replica) AuthorByKey(key crypt.Secret) (*crypt.Author, error) {
	seed, err := key.Derive("unlock key").Open(r.keyedAuthor(), r.id[:])
	if err != nil || len(seed) != len(crypt.Secret{}) {
		return nil, r.tx.Err()
	}
	return crypt.NewAuthor(crypt.Secret(seed)), nil
}
