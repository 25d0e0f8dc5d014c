package replica

import (
	"bytes"
	"compress/gzip"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// For the tests outside the package.
var (
	UnpackList  = unpackList
	IdentityKey = identityKey
)

// EraseOnTimeout makes a device erase as earlier releases did: when every peer uses a checkpoint, or else after a week.
// Their stores are still opened, and a newcomer or a restored disk is as far behind as one that they left out.
func (r *Replica) EraseOnTimeout() {
	r.cfg.EarlierErasing = labhook.AfterAWeek
}

// Gzipped packs any bytes as an edition is packed.
func Gzipped(data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(data)
	_ = w.Close()
	return packed.Bytes()
}

// IdentityWith returns a stored identity that has only a link key.
func IdentityWith(link crypt.Secret) []byte { return format.Encode(&identity{Link: link}) }

// LinkIn returns the link key that a stored identity holds in the clear, or zero.
func LinkIn(stored []byte) crypt.Secret {
	var self storedIdentity
	_ = format.Decode(stored, &self)
	return self.Link
}

// ForgetLedger leaves the store with no list of confirmed removals, as earlier releases did.
func (r *Replica) ForgetLedger() { r.tx.Put(kv.Meta, confirmedKey, nil) }

// MarkRestored stands for a device that has noticed a rollback.
func (r *Replica) MarkRestored() { r.rolledBack(r.counter + 1) }
