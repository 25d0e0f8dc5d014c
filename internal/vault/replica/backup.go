package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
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
	for _, k := range r.checkpoints {
		others = append(others, k.Revision)
	}
	for _, rev := range others {
		if err := r.authentic(roster, rev); err != nil {
			return err
		}
	}
	r.tx.Put(kv.Meta, confirmedKey, nil) // It could list removals that are yet to come.
	return r.auditCheckpoints(roster)
}

// auditCheckpoints proves the spines again, since what a backup says of them is its writer's word.
func (r *Replica) auditCheckpoints(roster *membership.Roster) error {
	r.trust.AssumeRoster(roster)
	var proved []history.Spine
	for _, k := range r.checkpoints {
		proved = append(proved, k.Spine)
		k.Spine, k.Age, k.Agreed, k.Shed = nil, 0, false, k.Shed && !k.Base
	}
	for i, k := range r.checkpoints {
		if proved[i] == nil && !k.Base || k.Shed {
			continue // The history will prove it.
		}
		spine, links, err := history.ReadSpine(k.Parents, r.cfg.SpineSpan, k.spineChunks(), r.local.ReadChunk)
		unknown := func(t format.Ref) bool { return roster.Get(t.Author) == nil }
		if err != nil || !slices.Equal(spine, proved[i]) || slices.ContainsFunc(k.Parents, unknown) || !r.parentsSigned(k, links) {
			return history.ErrFalseSpine
		}
		k.Spine = spine
		r.saveCheckpoint(k)
	}
	return nil
}
