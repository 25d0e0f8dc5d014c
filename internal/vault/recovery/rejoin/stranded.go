package rejoin

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/recovery/carried"
	"keystead.example/keystead/internal/vault/txn"
)

// attachStranded puts back into the history the revisions of a salvaged store whose parents have come. It needs no key.
// What is still stranded when the device has caught up is handed over as copies.
func (rj *Rejoiner) attachStranded() {
	if !slices.ContainsFunc(rj.carried.Entries(), func(o carried.Entry) bool { return o.Stranded }) {
		return
	}
	defer rj.replica.Enact()
	var left []carried.Entry
	for _, o := range rj.carried.Entries() {
		if o.Stranded && !rj.local.Graph.Holds(o.Ref) {
			rev, err := format.ParseRevision(rj.local.Vault, format.Signed{Header: o.Signed.Header, Sig: o.Signed.Sig, Body: o.Body})
			if err == nil && rj.local.Graph.HoldsAll(rev.Parents) && rj.gate.Authentic(rj.trust.Roster(), rev) == nil {
				_ = rj.replica.Attach(rev, false) // Otherwise it stays stranded.
			}
		}
		if o.Stranded && !o.Vouched && rj.hasRevision(o.Ref) {
			rj.tx.Put(kv.CarriedEdits, o.Key(), nil)
			rj.tx.Mark(txn.Status)
		} else {
			left = append(left, o)
		}
	}
	rj.carried.Keep(left)
}

// openBody decrypts a body whose header is lost, and notes whose it is.
func (rj *Rejoiner) openBody(o *carried.Entry, keys crypt.Keyring) (data []byte, err error) {
	for _, m := range rj.trust.Roster().Members {
		if data, err = keys.Open(rj.local.ContentContext("body", m.ID), o.Body); err == nil {
			o.Ref.Author = m.ID
			break
		}
	}
	return data, err
}
