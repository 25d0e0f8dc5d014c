package core

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/records"
)

// Dump visits what a backup holds: the whole store, without this device's keys.
// Written to an empty disk, it opens as a copy that only Recover can put to use.
func Dump(d Disk, visit func(Write) error) error {
	for t := range NumTables {
		err := d.Scan(t, func(key, value []byte) error {
			if t == Meta && slices.Equal(key, identityKey) {
				var self identity
				if format.Decode(value, &self) != nil {
					return ErrDamaged
				}
				value = format.Encode(&identity{Vault: self.Vault, Device: self.Device})
			}
			return visit(Write{Table: t, Key: key, Value: value})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Inherit carries over the edits of old, this folder's earlier device, that never
// reached the vault. Both must be unlocked.
func (c *Core) Inherit(old *Core) error {
	state, err := c.Records()
	if err != nil {
		return err
	}
	var sure, doubtful []records.Batch
	for _, n := range old.graph.Log() {
		if !n.Local || n.Kind != format.Edit || c.graph.Get(n.Hash) != nil || n.Seq <= c.graph.Floor(n.Author) && n.Pos <= old.state.Acked {
			continue
		}
		b, err := old.openEdit(n, old.body(n), false)
		if errors.Is(err, crypt.ErrNoKey) {
			return err
		}
		if n.Seq <= c.graph.Floor(n.Author) {
			doubtful = append(doubtful, b)
		} else {
			sure = append(sure, b)
		}
		c.inheritChunks(old, n)
	}
	if old.err != nil {
		return old.err
	}
	if _, err = c.Save(state.Reissue(sure)); err != nil {
		return err
	}
	if state, err = c.Records(); err != nil {
		return err
	}
	_, err = c.Save(state.Quarantine(doubtful))
	return err
}

func (c *Core) inheritChunks(old *Core, n *history.Node) {
	for _, h := range n.Chunks {
		if data, err := old.Chunk(h); err == nil {
			c.PutChunk(data)
		}
	}
}
