package replica

import (
	"bytes"
	"compress/gzip"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/kv"
)

// UnpackList is for the tests outside the package.
var UnpackList = serverlist.Unpack

// EraseOnTimeout makes a device erase as earlier releases did: when every peer uses a checkpoint, or else after a week.
// Their stores are still opened, and a newcomer or a restored disk is as far behind as one that they left out.
func (r *Replica) EraseOnTimeout() {
	r.local.EarlierErasing = labhook.AfterAWeek
}

// Gzipped packs any bytes as an edition is packed.
func Gzipped(data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(data)
	_ = w.Close()
	return packed.Bytes()
}

// ForgetLedger leaves the store with no list of confirmed removals, as earlier releases did.
func (r *Replica) ForgetLedger() { r.tx.Put(kv.Meta, agreement.LedgerKey, nil) }

// MarkRestored stands for a device that has noticed a rollback.
func (r *Replica) MarkRestored() { r.rollback.RolledBack(r.rollback.Counter() + 1) }

func (r *Replica) HasContentKey(id format.KeyID) bool { return r.keys.Has(id) }

func (r *Replica) CarriedEntries() int { return len(r.carried.Entries()) }
