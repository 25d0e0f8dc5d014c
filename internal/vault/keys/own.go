package keys

import (
	"encoding/binary"
	"io"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Own is this device's Identity, and writes each change of it to the store.
type Own struct {
	Identity
	tx   *txn.Tx
	rand io.Reader
}

// NewOwn returns one that has no Identity yet.
func NewOwn(tx *txn.Tx, rand io.Reader) *Own { return &Own{tx: tx, rand: rand} }

// Save stores the Identity.
func (o *Own) Save() { o.tx.Put(kv.Meta, IdentityKey, format.Encode(&o.Identity)) }

// WrappedAuthor returns this device's author keys under its passphrase.
func (o *Own) WrappedAuthor() crypt.Wrapped { return o.Wrapped }

// Rewrap stores the author keys under another passphrase.
func (o *Own) Rewrap(wrapped crypt.Wrapped) {
	o.Wrapped = wrapped
	o.tx.Mark(txn.Scrub)
	o.Save()
}

// PushSecret returns the secret behind the keys of a subscription that is made after some removals.
func (o *Own) PushSecret(removals uint64) crypt.Secret {
	return o.Link.Derive("push", binary.BigEndian.AppendUint64(nil, removals))
}
