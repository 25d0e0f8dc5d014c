package replica

import (
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// Load reads a device from its disk, locked.
func (r *Replica) Load() error { return r.loadAs(false) }

func (r *Replica) loadAs(foreign bool) error {
	data, err := r.tx.Stored().Get(kv.Meta, keys.IdentityKey)
	if err != nil {
		return err
	}
	if data == nil {
		return kv.ErrNoVault
	}
	if format.DecodeStored(data, &r.self.Identity) != nil || format.DecodeStored(r.tx.Get(kv.Meta, local.StateKey), &r.state) != nil {
		return kv.ErrDamaged
	}
	r.local.Vault = r.self.Vault
	switch {
	case r.state.Layout > stateLayout:
		return format.VersionError{Got: int(r.state.Layout)}
	case r.state.Layout < oldestLayout:
		r.state.Layout = stateLayout
		return r.migrator.LoadOld(foreign)
	}
	was := r.state.Layout
	r.state.Layout = stateLayout
	if err = r.loadTables(foreign); err != nil || was == stateLayout || foreign {
		return err
	}
	r.boxes.NoteUpgrade()
	if was == oldestLayout {
		return r.repairOldestLayout()
	}
	return nil
}

// repairOldestLayout makes up for what releases 0.4.0 and 0.5.0 did not do.
func (r *Replica) repairOldestLayout() error {
	// They may have let damage spread. From now on the disk's own checks suffice, which cost a start far less.
	for _, n := range r.local.Graph.Log() {
		if !n.Kind.IsAct() {
			r.local.CheckBody(n)
		}
	}
	if err := r.tx.Err(); err != nil {
		return err
	}
	r.repairer.NoteUnreserved()
	r.alarms.HeedStoredRolls()
	return nil
}

func (r *Replica) loadTables(foreign bool) error {
	r.timeline.NoteAgeSaved()
	r.timeline.GrowOlder()
	if err := r.checkpoints.Load(); err != nil {
		return err
	}
	if r.local.Backup = foreign; foreign {
		was := r.state
		r.state = state{Layout: was.Layout, StoredJudgement: was.StoredJudgement, Standing: local.Standing{Head: was.Head, Pos: was.Pos, Joining: was.Joining, GivenUp: was.GivenUp}}
		r.state.makeMaps()
		r.link = crypt.NewLink(r.self.Link)
		if err := r.auditor.AuditDisk(); err != nil {
			return fmt.Errorf("the backup is not genuine: %w", err)
		}
	}
	r.rollback.TrustFirstPairings()
	if err := r.load(); err != nil {
		return err
	}
	if r.trust.Self() == nil || r.trust.Self().Paper {
		return kv.ErrDamaged
	}
	r.become(r.self.Identity)
	r.chooseCheckpoints()
	return nil
}

// load reads every table but Meta. Signatures were checked when the data arrived.
func (r *Replica) load() error {
	r.local.ID = r.self.Device
	err := r.trust.Load()
	if err != nil {
		return err
	}
	if r.trust.Get(r.self.Vault) == nil {
		return fmt.Errorf("%w: its first revision is missing", kv.ErrDamaged)
	}
	bodies := map[string]int{}
	err = r.tx.Stored().Sizes(kv.Bodies, func(key []byte, size int) { bodies[string(key)] = size })
	if err = errors.Join(err, r.tx.Stored().Sizes(kv.Chunks, r.chunks.Load)); err != nil {
		return err
	}
	r.local.Graph = r.checkpoints.EmptyGraph()
	err = errors.Join(
		r.local.Scan(kv.Log, func(pos uint64, e *local.Entry, rev *format.Revision) error {
			if rev.Kind.IsAct() && r.trust.Get(rev.Hash) == nil || r.local.Graph.Add(local.NewNode(rev, pos, e)) != nil {
				return fmt.Errorf("%w: a revision is missing", kv.ErrDamaged)
			}
			if size, has := bodies[string(kv.PosKey(pos))]; !rev.Kind.IsAct() && (!has || e.Signed.Size()+size != e.Size) {
				return local.ErrNoBody
			}
			return nil
		}),
		r.findings.Load(),
		r.carried.Load(),
		r.eraser.LoadAttic(),
		r.tx.Err(),
	)
	if err != nil {
		return err
	}
	if r.local.Graph.Head() != r.state.Head {
		return fmt.Errorf("%w: its history does not lead to its head", kv.ErrDamaged)
	}
	r.places.SetHome(r.trust.Get(r.self.Vault).Revision)
	r.buildRoster()
	r.local.SpareNeeded()
	return errors.Join(r.checkpoints.LoadRotted(), r.checkpoints.LoadProvisional())
}
