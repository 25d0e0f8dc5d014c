package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/membership"
)

// Any past member can seal a file to the paper key, and fill it with an old history and edits of its
// own. So a backup ends with its writer's signature, and a recovery says whose that is.

var signatureKey = []byte("backup signature")

// backupSignature says that the device named in a backup wrote it at a time of its own clock.
type backupSignature struct {
	_    struct{} `cbor:",toarray"`
	Time int64
	Sig  format.Signature
}

var errBackupSignature = errors.New("the backup is not signed by the device that it names")

// hashDump is Dump without some keys of the Meta table, and returns what a signature of it at some time covers.
func (r *Replica) hashDump(time int64, omit [][]byte, visit func(kv.Write) error) (format.Hash, error) {
	entries := sha256.New()
	err := Dump(r.cfg.Disk, func(w kv.Write) error {
		isKey := func(key []byte) bool { return bytes.Equal(w.Key, key) }
		if w.Table == kv.Meta && (isKey(signatureKey) || slices.ContainsFunc(omit, isKey)) {
			return nil
		}
		entries.Write(format.Encode([]any{w.Table, w.Key, len(w.Value)}))
		entries.Write(w.Value)
		return visit(w)
	})
	return format.Sum("backup signature", r.self.Vault[:], entries.Sum(nil), format.Encode(time)), err
}

// DumpSigned is Dump of this device's disk, followed by its signature. It works while locked.
func (r *Replica) DumpSigned(visit func(kv.Write) error) error {
	return r.dumpSigned(atticKeys, visit)
}

func (r *Replica) dumpSigned(omit [][]byte, visit func(kv.Write) error) error {
	r.Tick()
	sum, err := r.hashDump(r.wall, omit, visit)
	if err != nil || r.self.Link == (crypt.Secret{}) {
		return err // A store whose keystore has lost its link key cannot sign.
	}
	signature := backupSignature{Time: r.wall, Sig: r.link.Sign(sum)}
	return visit(kv.Write{Table: kv.Meta, Key: signatureKey, Value: format.Encode(&signature)})
}

// BackupSigner returns who signed the backup that was just loaded, and when. It returns nil
// for one that has no signature, as those of an earlier release do not.
func (r *Replica) BackupSigner() (signer *membership.Member, time int64, err error) {
	data, err := r.cfg.Disk.Get(kv.Meta, signatureKey)
	if data == nil || err != nil {
		return nil, 0, err
	}
	var signature backupSignature
	if format.Decode(data, &signature) != nil {
		return nil, 0, errBackupSignature
	}
	sum, err := r.hashDump(signature.Time, nil, func(kv.Write) error { return nil })
	if err != nil {
		return nil, 0, err
	}
	if !r.Self().LinkSign.Signed(sum, signature.Sig) {
		return nil, 0, errBackupSignature
	}
	r.put(kv.Meta, signatureKey, nil)
	return r.Self(), min(max(signature.Time, 0), lastPrintable), nil
}
