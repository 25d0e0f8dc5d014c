package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
)

var backupTables = []kv.Table{kv.Meta, kv.Log, kv.Bodies, kv.Acts, kv.Chunks, kv.CarriedEdits, kv.Checkpoints}

// Scanner is the part of kv.Disk that Dump needs.
type Scanner interface {
	Scan(t kv.Table, visit func(key, value []byte) error) error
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

// LoadBackup reads a dump that has been written to an empty disk, as a copy that only
// Recover can put to use. Any past member could have made it, so all is checked anew.
func (r *Replica) LoadBackup() error { return r.loadAs(true) }

func (r *Replica) auditDisk() error {
	r.link = crypt.NewLink(r.self.Link)
	var acts, others []*format.Revision
	err := errors.Join(
		r.local.Scan(kv.Acts, func(_ uint64, _ *local.Entry, rev *format.Revision) error {
			if acts = append(acts, rev); !rev.Whole() && rev.Kind != format.Remove {
				return errBody
			}
			return nil
		}),
		r.local.Scan(kv.Log, func(pos uint64, _ *local.Entry, rev *format.Revision) error {
			if rev.Kind.IsAct() {
				return nil // load finds it among the acts
			}
			rev.Raw.Body = r.tx.Get(kv.Bodies, kv.PosKey(pos))
			if !rev.Whole() || pos > r.state.Pos || rev.Version < format.Version {
				return errBody
			}
			rev.Raw.Body, others = nil, append(others, rev)
			return nil
		}),
	)
	if err == nil {
		err = r.audit(acts)
	}
	if err != nil {
		return err
	}
	roster := membership.Build(acts)
	for _, k := range r.checkpoints.All() {
		others = append(others, k.Revision)
	}
	for _, rev := range others {
		if err := r.authentic(roster, rev); err != nil {
			return err
		}
	}
	r.tx.Put(kv.Meta, confirmedKey, nil) // It could list removals that are yet to come.
	return r.checkpoints.AuditCheckpoints(roster)
}
