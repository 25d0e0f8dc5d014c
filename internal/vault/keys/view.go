package keys

import (
	"keystead.example/keystead/internal/proto/crypt"
)

// View is all that the layers above the replica may call of the Own.
type View interface {
	WrappedAuthor() crypt.Wrapped
	Rewrap(wrapped crypt.Wrapped)
	SetUnlockKey(author *crypt.Author, key crypt.Secret)
	RemoveUnlockKey()
	AuthorByKey(key crypt.Secret) (*crypt.Author, error)
	PushSecret(removals uint64) crypt.Secret
}
