package recovery

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peering"
)

// Any past member can seal a file to the paper key, and fill it with an old history and edits of its
// own. So a backup ends with its writer's signature, and a recovery says whose that is.

var BackupSignatureKey = []byte("backup signature")

// BackupSignature says that the device named in a backup wrote it at a time of its own clock.
type BackupSignature struct {
	_    struct{} `cbor:",toarray"`
	Time int64
	Sig  format.Signature
}

var errBackupSignature = errors.New("the backup is not signed by the device that it names")

// HashDump is Dump without some keys of the Meta table, and returns what a signature of it at some time covers.
func HashDump(d Scanner, vault format.Hash, time int64, omit [][]byte, visit func(kv.Write) error) (format.Hash, error) {
	entries := sha256.New()
	err := Dump(d, func(w kv.Write) error {
		isKey := func(key []byte) bool { return bytes.Equal(w.Key, key) }
		if w.Table == kv.Meta && (isKey(BackupSignatureKey) || slices.ContainsFunc(omit, isKey)) {
			return nil
		}
		entries.Write(format.Encode([]any{w.Table, w.Key, len(w.Value)}))
		entries.Write(w.Value)
		return visit(w)
	})
	return format.Sum("backup signature", vault[:], entries.Sum(nil), format.Encode(time)), err
}

// BackupSigner returns who signed the backup that was just loaded, and when. It returns nil
// for one that has no signature, as those of an earlier release do not.
func (au *Auditor) BackupSigner() (signer *membership.Member, time int64, err error) {
	data, err := au.tx.Stored().Get(kv.Meta, BackupSignatureKey)
	if data == nil || err != nil {
		return nil, 0, err
	}
	var signature BackupSignature
	if format.Decode(data, &signature) != nil {
		return nil, 0, errBackupSignature
	}
	sum, err := HashDump(au.tx.Stored(), au.local.Vault, signature.Time, nil, func(kv.Write) error { return nil })
	if err != nil {
		return nil, 0, err
	}
	if !au.trust.Self().LinkSign.Signed(sum, signature.Sig) {
		return nil, 0, errBackupSignature
	}
	au.tx.Put(kv.Meta, BackupSignatureKey, nil)
	return au.trust.Self(), min(max(signature.Time, 0), peering.LastPrintable), nil
}
