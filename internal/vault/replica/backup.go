package replica

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/recovery"
)

// A SignedDump is Dump of a device's disk, followed by its signature.
type SignedDump func(visit func(kv.Write) error) error

// DumpOf works while locked. d must show this device's disk. The result touches nothing of the replica's,
// which may take input meanwhile.
func (r *Replica) DumpOf(d recovery.Scanner) SignedDump { return r.dumpWithout(d, erase.AtticKeys) }

func (r *Replica) dumpWithout(d recovery.Scanner, omit [][]byte) SignedDump {
	r.Tick()
	if r.local.Left {
		return func(func(kv.Write) error) error { return local.ErrLeft }
	}
	self, link, now := r.self, r.link, r.local.Wall
	if self.Link != (crypt.Secret{}) {
		var err error
		if d, err = recovery.WithOpeningKey(d, link.OpeningKey(), r.trust.Roster().Paper.Identity, r.cfg.Seal); err != nil {
			return func(func(kv.Write) error) error { return err }
		}
	}
	return func(visit func(kv.Write) error) error {
		sum, err := recovery.HashDump(withoutSpares{d}, self.Vault, now, omit, visit)
		if err != nil || self.Link == (crypt.Secret{}) {
			return err // A store whose keystore has lost its link key cannot sign.
		}
		signature := recovery.BackupSignature{Time: now, Sig: link.Sign(sum)}
		return visit(kv.Write{Table: kv.Meta, Key: recovery.BackupSignatureKey, Value: format.Encode(&signature)})
	}
}

type withoutSpares struct{ recovery.Scanner }

func (d withoutSpares) Scan(t kv.Table, visit func(key, value []byte) error) error {
	return d.Scanner.Scan(t, func(key, value []byte) error {
		if recovery.IsSpare(t, key) {
			return nil
		}
		return visit(key, value)
	})
}

// LoadBackup reads a dump that has been written to an empty disk, as a copy that only
// Recover can put to use. Any past member could have made it, so all is checked anew.
func (r *Replica) LoadBackup() error {
	if err := r.loadAs(true); err != nil {
		return err
	}
	if r.unfinished.MayEndInPart() > 0 { // Its writer told that by its peers' statements.
		for _, p := range r.peers.All() {
			r.recallStatement(p.ID)
		}
	}
	return nil
}
