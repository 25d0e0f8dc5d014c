package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/txn"
)

// An heir's signature has another copy of the vault destroyed. So its notes of what it has are not enough: it must have the
// bytes, also of what only `undo --paper` could bring back, and must have just read them.

var errCannotUndo = errors.New("that device can undo purges that this one may not: run `keystead purge --now` and `keystead devices retire` there")

// damage is what reading back has found, for one request. Only a new start mends it, so the disk is not read again at each step.
type damage struct {
	request format.Hash
	err     error
}

// purgedChunks names the attachments that are stored, and that no record has any longer. A peer does not fetch those.
func (r *Replica) purgedChunks() (names []format.Digest, err error) {
	state, err := r.Records()
	if err != nil {
		return nil, err
	}
	var all []format.Hash
	for _, f := range r.attic.Files() {
		all = append(all, f.Attachments...)
	}
	for _, n := range r.local.Graph.Log() {
		if n.Kind == format.Edit {
			all = append(all, n.Chunks...)
		}
	}
	for _, k := range r.checkpoints.All() {
		all = append(all, k.Attachments()...)
	}
	inUse := state.AttachmentsWithout(func(format.Hash) bool { return false })
	for _, h := range r.local.StoredOf(all) {
		if _, used := slices.BinarySearchFunc(inUse, h, format.Hash.Compare); !used {
			names = append(names, h.Short())
		}
	}
	if len(names) > format.MaxPurgedChunks {
		return nil, ErrSolePurges
	}
	return names, nil
}

func (r *Replica) canUndo(leaving *format.Leaving) error {
	if len(leaving.Purges) == 0 {
		return nil
	}
	notes, err := r.eraser.Purges()
	if err != nil {
		return err
	}
	own := map[format.Digest]bool{}
	for _, n := range notes {
		own[n.Rev.Short()] = !n.Unsure
	}
	for h := range r.local.Chunks.Known() {
		own[h.Short()] = r.local.Chunks.Has(h) && !r.local.Chunks.IsRotted(h)
	}
	if slices.ContainsFunc(slices.Concat(leaving.Purges, leaving.Chunks), func(d format.Digest) bool { return !own[d] }) {
		return errCannotUndo
	}
	return nil
}

// readBack reads all that this device keeps. A rotted chunk is no error here: it then counts as missing, and the leaver sends it.
func (r *Replica) readBack(request *format.Revision) error {
	if r.damage.request == request.Hash {
		return r.damage.err
	}
	var err error
	if r.cfg.Audit != nil {
		if err = r.cfg.Audit(); err != nil {
			err = fmt.Errorf("restart this device, which rebuilds its store: %w", err)
		}
	}
	if err == nil && len(request.Op.Leaving.Purges) > 0 && slices.ContainsFunc(r.attic.Files(), r.isDamagedInAttic) {
		err = errCannotUndo
	}
	if err != nil {
		r.damage = damage{request.Hash, err}
		return err
	}
	r.readback.Check(r.readback.Stored())
	return r.tx.Err()
}

func (r *Replica) isDamagedInAttic(f checkpoint.AtticFile) bool {
	if r.cfg.ReadAttic == nil || slices.ContainsFunc(r.tx.Peek().Attic, func(due txn.AtticFile) bool { return due.Name == f.Name }) {
		return false
	}
	data, err := r.cfg.ReadAttic(f.Name)
	return err != nil || !checkpoint.IsSoundAtticFile(txn.AtticFile{Name: f.Name, Data: data})
}
