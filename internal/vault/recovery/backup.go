package recovery

import (
	"bytes"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Auditor checks a backup that is being loaded.
type Auditor struct {
	local       *local.Store
	trust       *trust.Acts
	checkpoints *checkpoint.Set
	gate        *mail.Gate
	tx          *txn.Tx
}

// NewAuditor returns a replica's Auditor.
func NewAuditor(local *local.Store, trust *trust.Acts, checkpoints *checkpoint.Set, gate *mail.Gate) *Auditor {
	return &Auditor{local: local, trust: trust, checkpoints: checkpoints, gate: gate, tx: local.Tx}
}

var backupTables = []kv.Table{kv.Meta, kv.Log, kv.Bodies, kv.Acts, kv.Chunks, kv.CarriedEdits, kv.Checkpoints}

// Scanner is the part of kv.Disk that Dump needs.
type Scanner interface {
	Scan(t kv.Table, visit func(key, value []byte) error) error
}

// adding is a store with one more entry in Meta. That takes its place in the order of keys, as it will where the signature is checked.
type adding struct {
	store      Scanner
	key, value []byte
}

func (a adding) Scan(t kv.Table, visit func(key, value []byte) error) error {
	due := t == kv.Meta
	err := a.store.Scan(t, func(key, value []byte) error {
		if due && bytes.Compare(key, a.key) >= 0 {
			due = false
			// An earlier release leaves such an entry of the backup that it recovered from in the store.
			if err := visit(a.key, a.value); err != nil || bytes.Equal(key, a.key) {
				return err
			}
		}
		return visit(key, value)
	})
	if err == nil && due {
		return visit(a.key, a.value)
	}
	return err
}

// Dump visits what a backup holds: the store, without this device's keys and findings.
func Dump(d Scanner, visit func(kv.Write) error) error {
	for _, t := range backupTables {
		err := d.Scan(t, func(key, value []byte) error {
			w, keep, err := keys.ForBackup(kv.Write{Table: t, Key: key, Value: value})
			if !keep {
				return err
			}
			return visit(w)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// InBackup reports whether a write is one that Dump could have made.
func InBackup(w kv.Write) bool { return slices.Contains(backupTables, w.Table) && w.Value != nil }

// AuditDisk checks every revision and checkpoint of a backup that has been written to the disk.
func (au *Auditor) AuditDisk() error {
	var acts, others []*format.Revision
	err := errors.Join(
		au.local.Scan(kv.Acts, func(_ uint64, _ *local.Entry, rev *format.Revision) error {
			if acts = append(acts, rev); !rev.Whole() && rev.Kind != format.Remove {
				return mail.ErrBody
			}
			return nil
		}),
		au.local.Scan(kv.Log, func(pos uint64, _ *local.Entry, rev *format.Revision) error {
			if rev.Kind.IsAct() {
				return nil // load finds it among the acts
			}
			rev.Raw.Body = au.tx.Get(kv.Bodies, kv.PosKey(pos))
			if !rev.Whole() || pos > au.local.Pos || rev.Version < format.Version {
				return mail.ErrBody
			}
			rev.Raw.Body, others = nil, append(others, rev)
			return nil
		}),
	)
	if err == nil {
		err = au.gate.Audit(acts)
	}
	if err != nil {
		return err
	}
	roster := membership.Build(acts)
	for _, k := range au.checkpoints.All() {
		others = append(others, k.Revision)
	}
	for _, rev := range others {
		if err := au.gate.Authentic(roster, rev); err != nil {
			return err
		}
	}
	au.tx.Put(kv.Meta, agreement.LedgerKey, nil) // It could list removals that are yet to come.
	return au.checkpoints.AuditCheckpoints(roster)
}
