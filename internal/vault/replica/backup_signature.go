package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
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
func hashDump(d Scanner, vault format.Hash, time int64, omit [][]byte, visit func(kv.Write) error) (format.Hash, error) {
	entries := sha256.New()
	err := Dump(d, func(w kv.Write) error {
		isKey := func(key []byte) bool { return bytes.Equal(w.Key, key) }
		if w.Table == kv.Meta && (isKey(signatureKey) || slices.ContainsFunc(omit, isKey)) {
			return nil
		}
		entries.Write(format.Encode([]any{w.Table, w.Key, len(w.Value)}))
		entries.Write(w.Value)
		return visit(w)
	})
	return format.Sum("backup signature", vault[:], entries.Sum(nil), format.Encode(time)), err
}

// A SignedDump is Dump of a device's disk, followed by its signature.
type SignedDump func(visit func(kv.Write) error) error

// DumpOf works while locked. d must show this device's disk. The result touches nothing of the replica's,
// which may take input meanwhile.
func (r *Replica) DumpOf(d Scanner) SignedDump { return r.dumpWithout(d, atticKeys) }

func (r *Replica) dumpWithout(d Scanner, omit [][]byte) SignedDump {
	r.Tick()
	self, link, now := r.self, r.link, r.local.Wall
	return func(visit func(kv.Write) error) error {
		sum, err := hashDump(d, self.Vault, now, omit, visit)
		if err != nil || self.Link == (crypt.Secret{}) {
			return err // A store whose keystore has lost its link key cannot sign.
		}
		signature := backupSignature{Time: now, Sig: link.Sign(sum)}
		return visit(kv.Write{Table: kv.Meta, Key: signatureKey, Value: format.Encode(&signature)})
	}
}

// BackupSigner returns who signed the backup that was just loaded, and when. It returns nil
// for one that has no signature, as those of an earlier release do not.
func (r *Replica) BackupSigner() (signer *membership.Member, time int64, err error) {
	data, err := r.tx.Stored().Get(kv.Meta, signatureKey)
	if data == nil || err != nil {
		return nil, 0, err
	}
	var signature backupSignature
	if format.Decode(data, &signature) != nil {
		return nil, 0, errBackupSignature
	}
	sum, err := hashDump(r.tx.Stored(), r.self.Vault, signature.Time, nil, func(kv.Write) error { return nil })
	if err != nil {
		return nil, 0, err
	}
	if !r.trust.Self().LinkSign.Signed(sum, signature.Sig) {
		return nil, 0, errBackupSignature
	}
	r.tx.Put(kv.Meta, signatureKey, nil)
	return r.trust.Self(), min(max(signature.Time, 0), lastPrintable), nil
}
