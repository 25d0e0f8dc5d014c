package keys

import (
	"io"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// keyedAuthorKey is where Meta holds the author seed under the unlock key. Backups leave it out.
var keyedAuthorKey = []byte("keyed author")

// SetUnlockKey stores a device's author keys under a second secret, beside the passphrase.
func SetUnlockKey(tx *txn.Tx, random io.Reader, device format.DeviceID, author *crypt.Author, key crypt.Secret) {
	tx.Put(kv.Meta, keyedAuthorKey, key.Derive("unlock key").Seal(random, nil, author.Seed[:], device[:]))
	tx.Mark(txn.Scrub)
}

// RemoveUnlockKey erases what SetUnlockKey stored.
func RemoveUnlockKey(tx *txn.Tx) {
	if keyedAuthor(tx) != nil {
		tx.Put(kv.Meta, keyedAuthorKey, nil)
		tx.Mark(txn.Scrub)
	}
}

func keyedAuthor(tx *txn.Tx) []byte {
	sealed, err := tx.Stored().Get(kv.Meta, keyedAuthorKey)
	tx.Fail(err)
	return sealed
}

// AuthorByKey returns the author keys that SetUnlockKey stored, or nil if the key does not open them.
func AuthorByKey(tx *txn.Tx, device format.DeviceID, key crypt.Secret) (*crypt.Author, error) {
	seed, err := key.Derive("unlock key").Open(keyedAuthor(tx), device[:])
	if err != nil || len(seed) != len(crypt.Secret{}) {
		return nil, tx.Err()
	}
	return crypt.NewAuthor(crypt.Secret(seed)), nil
}
