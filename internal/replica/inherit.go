package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
)

// CanBequeath says why a successor in this folder could not inherit this device's edits.
func (r *Replica) CanBequeath() error {
	if r.graph.Floor(r.id) > 0 && r.state.Acked == 0 && r.erasedAlone(r.id) > 0 {
		return errors.New("this folder holds old edits that no other device has: export them, and join in a new folder")
	}
	return nil
}

// heirloomKey protects inherited edits until they are written again. The content keys
// of the earlier device may be known to no one else.
func (r *Replica) heirloomKey() (crypt.Keyring, format.KeyID) {
	key := r.author.Seed.Derive("inherited edits")
	return crypt.Keyring{key.ID(): key}, key.ID()
}

// Inherit takes over, as orphans, the edits written on old, this folder's earlier device.
// Those that turn out not to be in the vault are written again. Both must be unlocked.
func (r *Replica) Inherit(old *Replica) error {
	orphans := slices.Clone(old.orphans)
	for _, n := range old.graph.Log() {
		if n.Local && n.Kind == format.Edit {
			orphans = append(orphans, orphan{Ref: n.Ref, Time: n.Time, Body: old.body(n), Chunks: n.Chunks, Delivered: old.delivered(n)})
		}
	}
	keys, id := r.heirloomKey()
	for _, o := range orphans {
		b, err := old.decryptOrphan(o)
		if err != nil {
			return errors.Join(old.err, err)
		}
		o.Body, o.Inherited = keys.Seal(r.cfg.Rand, id, o.Ref.Hash, b.Body), true
		r.orphans = append(r.orphans, o)
		r.put(kv.Orphans, o.Ref.Hash[:], format.Encode(&o))
		for _, h := range o.Chunks {
			if data, err := old.Chunk(h); err == nil && !r.HoldsChunk(h) {
				r.storeChunk(h, data)
			}
		}
	}
	return old.err
}

func (r *Replica) decryptOrphan(o orphan) (records.Batch, error) {
	n := &history.Node{Ref: o.Ref, Time: o.Time}
	if !o.Inherited {
		return r.openEdit(n, o.Body, o.Held)
	}
	keys, _ := r.heirloomKey()
	data, err := keys.Open(o.Ref.Hash, o.Body)
	if err != nil {
		err = crypt.ErrOpen // No grant will ever bring this key.
	}
	return records.Batch{Origin: origin(n), Held: o.Held, Body: data}, err
}

var errInVault = errors.New("the edit is in the vault already")

// openOrphan decrypts an orphan that is to be written again, and settles whether it is doubtful.
func (r *Replica) openOrphan(o *orphan) (records.Batch, error) {
	if o.Inherited && r.graph.Holds(o.Ref) {
		if o.Delivered || r.graph.Get(o.Ref.Hash) != nil {
			return records.Batch{}, errInVault
		}
		o.Doubtful = true
	}
	return r.decryptOrphan(*o)
}
