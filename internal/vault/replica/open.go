package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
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
	if format.DecodeStored(data, &r.self) != nil || format.DecodeStored(r.tx.Get(kv.Meta, stateKey), &r.state) != nil {
		return kv.ErrDamaged
	}
	switch {
	case r.state.Layout > stateLayout:
		return format.VersionError{Got: int(r.state.Layout)}
	case r.state.Layout < oldestLayout:
		return r.loadOld(foreign)
	}
	upgraded := r.state.Layout < stateLayout
	r.state.Layout = stateLayout
	if err = r.loadTables(foreign); err == nil && upgraded && !foreign {
		// An earlier release may have let damage spread. From now on the disk's own checks suffice, which cost a start far less.
		for _, n := range r.graph.Log() {
			if !n.Kind.IsAct() {
				r.checkBody(n)
			}
		}
		if err := r.tx.Err(); err != nil {
			return err
		}
		r.noteUnreserved()
		r.forgetUnreadSlots()
		r.heedStoredRolls()
	}
	return err
}

func (r *Replica) loadTables(foreign bool) error {
	r.savedAge = r.state.Age
	r.growOlder()
	if err := r.loadCheckpoints(); err != nil {
		return err
	}
	if r.backup = foreign; foreign {
		r.state = state{Layout: r.state.Layout, Rejudged: r.state.Rejudged, Head: r.state.Head, Pos: r.state.Pos, Joining: r.state.Joining}
		r.state.makeMaps()
		if err := r.auditDisk(); err != nil {
			return fmt.Errorf("the backup is not genuine: %w", err)
		}
	}
	if r.state.Trusted == 0 {
		// It is opened for the first time, or an earlier release wrote it, so nothing casts doubt on its pairings.
		r.state.Trusted = r.state.Pos
	}
	if err := r.load(); err != nil {
		return err
	}
	if r.Self() == nil || r.Self().Paper {
		return kv.ErrDamaged
	}
	r.become(r.self)
	r.chooseCheckpoints()
	return nil
}

// scanned is a stored revision on its way through scan.
type scanned struct {
	key, value []byte
	entry
	revision *format.Revision
	err      error
}

func (s *scanned) decode(vault format.Hash) {
	if len(s.key) != 8 || format.DecodeStored(s.value, &s.entry) != nil {
		s.err = kv.ErrDamaged
	} else if s.revision, s.err = format.ParseRevision(vault, s.Signed); s.err != nil {
		s.err = fmt.Errorf("%w: %w", kv.ErrDamaged, s.err)
	}
}

// scan visits a table's revisions in order. Decoding is most of a start, so a batch of
// them is decoded on all processors.
func (r *Replica) scan(t kv.Table, visit func(pos uint64, e *entry, rev *format.Revision) error) error {
	const batchSize, leastShare = 2048, 64
	var batch []*scanned
	drain := func() error {
		parallel.Share(batch, len(batch)/leastShare, func(share iter.Seq2[int, *scanned]) {
			for _, s := range share {
				s.decode(r.self.Vault)
			}
		})
		for _, s := range batch {
			if s.err != nil {
				return s.err
			}
			if err := visit(binary.BigEndian.Uint64(s.key), &s.entry, s.revision); err != nil {
				return err
			}
		}
		batch = batch[:0]
		return nil
	}
	err := r.tx.Stored().Scan(t, func(key, value []byte) error {
		if batch = append(batch, &scanned{key: key, value: value}); len(batch) < batchSize {
			return nil
		}
		return drain()
	})
	if err != nil {
		return err
	}
	return drain()
}

// load reads every table but Meta. Signatures were checked when the data arrived.
func (r *Replica) load() error {
	r.id = r.self.Device
	err := r.scan(kv.Acts, func(pos uint64, e *entry, rev *format.Revision) error {
		r.acts[rev.Hash] = &act{Revision: rev, pos: pos, stored: e.Stored}
		return nil
	})
	if err != nil {
		return err
	}
	if r.acts[r.self.Vault] == nil {
		return fmt.Errorf("%w: its first revision is missing", kv.ErrDamaged)
	}
	bodies := map[string]int{}
	err = r.tx.Stored().Sizes(kv.Bodies, func(key []byte, size int) { bodies[string(key)] = size })
	if err = errors.Join(err, r.tx.Stored().Sizes(kv.Chunks, r.chunks.Load)); err != nil {
		return err
	}
	r.graph = r.emptyGraph()
	err = errors.Join(
		r.scan(kv.Log, func(pos uint64, e *entry, rev *format.Revision) error {
			if rev.Kind.IsAct() && r.acts[rev.Hash] == nil || r.graph.Add(newNode(rev, pos, e)) != nil {
				return fmt.Errorf("%w: a revision is missing", kv.ErrDamaged)
			}
			if size, has := bodies[string(posKey(pos))]; !rev.Kind.IsAct() && (!has || e.Signed.Size()+size != e.Size) {
				return errNoBody
			}
			return nil
		}),
		scanInto(r.tx.Stored(), kv.Findings, &r.findings),
		scanInto(r.tx.Stored(), kv.CarriedEdits, &r.carriedEdits),
		r.loadAttic(),
		r.tx.Err(),
	)
	if err != nil {
		return err
	}
	if r.graph.Head() != r.state.Head {
		return fmt.Errorf("%w: its history does not lead to its head", kv.ErrDamaged)
	}
	r.secret = addressSecret(r.acts[r.self.Vault].Revision)
	r.buildRoster()
	r.spareNeeded()
	return errors.Join(r.loadRotted(), r.loadProvisional())
}

var errNoBody = fmt.Errorf("%w: the contents of a revision are missing", kv.ErrDamaged)

func scanInto[T any](d kv.Disk, t kv.Table, into *[]T) error {
	return d.Scan(t, func(_, value []byte) error {
		var v T
		if format.DecodeStored(value, &v) != nil {
			return kv.ErrDamaged
		}
		*into = append(*into, v)
		return nil
	})
}

func newNode(r *format.Revision, pos uint64, e *entry) *history.Node {
	n := &history.Node{
		Link: r.Link(), Kind: r.Kind, Parents: r.Parents, Chunks: r.Chunks, Time: r.Time,
		Stored: e.Stored, Pos: pos, Size: e.Size, Local: e.Local,
	}
	if r.Op != nil {
		n.Original, n.BodyVersion, n.More = r.Op.Original, r.Op.BodyVersion, r.Op.More && r.Kind == format.Edit
		n.Continues = r.Op.Continues && r.Kind == format.Edit
	}
	return n
}
