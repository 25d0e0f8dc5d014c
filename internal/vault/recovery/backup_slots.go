package recovery

import (
	"errors"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// A lost device's mailbox slots may have the only copy of an edit, and nobody else reads them once it is removed. So its backup
// has the half of its link key that opens them. That is sealed once more, since a recovery writes each entry to its disk.

var (
	openingEntry   = []byte("backup opening key")
	openingContext = format.Sum("backup opening key")
	errOpeningKey  = errors.New("the backup's key to its writer's deposits is malformed")
)

// WithOpeningKey returns a store with that entry added.
func WithOpeningKey(d Scanner, key crypt.OpeningKey, paper *format.Identity, seal crypt.SealFunc) (Scanner, error) {
	sealed, err := seal(paper, openingContext, key[:])
	return adding{d, openingEntry, sealed}, err
}

// TakeOpeningKey returns, once, that of the backup that was just loaded. It returns nil for one of an earlier release.
func (au *Auditor) TakeOpeningKey(paper *crypt.Author) (*crypt.OpeningKey, error) {
	sealed, err := au.tx.Stored().Get(kv.Meta, openingEntry)
	if sealed == nil || err != nil {
		return nil, err
	}
	au.tx.Put(kv.Meta, openingEntry, nil)
	plain, err := paper.Open(openingContext, sealed)
	if err != nil || len(plain) != len(crypt.OpeningKey{}) {
		return nil, errOpeningKey
	}
	return (*crypt.OpeningKey)(plain), nil
}
