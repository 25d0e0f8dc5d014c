package core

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
func (c *Core) CanBequeath() error {
	if c.graph.Floor(c.id) > 0 && c.state.Acked == 0 && c.erasedAlone(c.id) > 0 {
		return errors.New("this folder holds old edits that no other device has: export them, and join in a new folder")
	}
	return nil
}

// heirloomKey protects inherited edits until they are written again. The content keys
// of the earlier device may be known to no one else.
func (c *Core) heirloomKey() (crypt.Keyring, format.KeyID) {
	key := c.author.Seed.Derive("inherited edits")
	return crypt.Keyring{key.ID(): key}, key.ID()
}

// Inherit takes over, as orphans, the edits written on old, this folder's earlier device.
// Those that turn out not to be in the vault are written again. Both must be unlocked.
func (c *Core) Inherit(old *Core) error {
	orphans := slices.Clone(old.orphans)
	for _, n := range old.graph.Log() {
		if n.Local && n.Kind == format.Edit {
			orphans = append(orphans, orphan{Ref: n.Ref, Time: n.Time, Body: old.body(n), Chunks: n.Chunks, Delivered: old.delivered(n)})
		}
	}
	keys, id := c.heirloomKey()
	for _, o := range orphans {
		b, err := old.decryptOrphan(o)
		if err != nil {
			return errors.Join(old.err, err)
		}
		o.Body, o.Inherited = keys.Seal(c.cfg.Rand, id, o.Ref.Hash, b.Body), true
		c.orphans = append(c.orphans, o)
		c.put(kv.Orphans, o.Ref.Hash[:], format.Encode(&o))
		for _, h := range o.Chunks {
			if data, err := old.Chunk(h); err == nil && !c.holdsChunk(h) {
				c.storeChunk(h, data)
			}
		}
	}
	return old.err
}

func (c *Core) decryptOrphan(o orphan) (records.Batch, error) {
	n := &history.Node{Ref: o.Ref, Time: o.Time}
	if !o.Inherited {
		return c.openEdit(n, o.Body, o.Held)
	}
	keys, _ := c.heirloomKey()
	data, err := keys.Open(o.Ref.Hash, o.Body)
	if err != nil {
		err = crypt.ErrOpen // No grant will ever bring this key.
	}
	return records.Batch{Origin: origin(n), Held: o.Held, Body: data}, err
}

var errInVault = errors.New("the edit is in the vault already")

// openOrphan decrypts an orphan that is to be written again, and settles whether it is doubtful.
func (c *Core) openOrphan(o *orphan) (records.Batch, error) {
	if o.Inherited && c.graph.Holds(o.Ref) {
		if o.Delivered || c.graph.Get(o.Ref.Hash) != nil {
			return records.Batch{}, errInVault
		}
		o.Doubtful = true
	}
	return c.decryptOrphan(*o)
}
