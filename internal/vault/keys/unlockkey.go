package keys

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// keyedAuthorKey is where Meta holds the author seed under the unlock key. Backups leave it out.
var keyedAuthorKey = []byte("keyed author")

// SetUnlockKey stores the author keys under a second secret, beside the passphrase.
func (o *Own) SetUnlockKey(author *crypt.Author, key crypt.Secret) {
	o.tx.Put(kv.Meta, keyedAuthorKey, key.Derive("unlock key").Seal(o.rand, nil, author.Seed[:], o.Device[:]))
	o.tx.Mark(txn.Scrub)
}

// RemoveUnlockKey erases what SetUnlockKey stored.
func (o *Own) RemoveUnlockKey() {
	if o.keyedAuthor() != nil {
		o.tx.Put(kv.Meta, keyedAuthorKey, nil)
		o.tx.Mark(txn.Scrub)
	}
}

func (o *Own) keyedAuthor() []byte {
	sealed, err := o.tx.Stored().Get(kv.Meta, keyedAuthorKey)
	o.tx.Fail(err)
	return sealed
}

// AuthorByKey returns the author keys that SetUnlockKey stored, or nil if the key does not open them.
func (o *Own) AuthorByKey(key crypt.Secret) (*crypt.Author, error) {
	seed, err := key.Derive("unlock key").Open(o.keyedAuthor(), o.Device[:])
	if err != nil || len(seed) != len(crypt.Secret{}) {
		return nil, o.tx.Err()
	}
	return crypt.NewAuthor(crypt.Secret(seed)), nil
}
