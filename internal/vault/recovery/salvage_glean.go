package recovery

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
)

// A store without its genesis, or its own admission, has no members, and cannot be made to load. Its keys still open its values.

// Glean merges what a device's keys open in the remains of its store, with no history and no roster. It leaves out the
// seals of format version 1, and holds what lies past a cut that is left. The result is only to be exported.
func Glean(d SalvageDisk, doubtful []kv.Write, unwrap func(crypt.Wrapped) (*crypt.Author, error)) (*records.State, error) {
	if err := Fill(d, doubtful); err != nil {
		return nil, err
	}
	data, err := d.Get(kv.Meta, keys.IdentityKey)
	self, ok := decoded[keys.Identity](data)
	if err != nil || !ok {
		return nil, errors.Join(keys.ErrLost, err)
	}
	author, err := unwrap(self.Wrapped)
	if err != nil {
		return nil, err
	}
	g := gleaner{mender: &mender{disk: d, vault: self.Vault, bodies: map[uint64][]byte{}}, ring: keys.NewRing(self.Vault, nil), self: self.Device}
	if err := errors.Join(g.readTables(), local.ScanInto(d, kv.CarriedEdits, &g.carried)); err != nil {
		return nil, err
	}
	var grants []*format.Revision
	for _, a := range g.acts {
		if a.Kind == format.Keys {
			grants = append(grants, a.Revision)
		}
	}
	g.ring.OpenGrantsOf(grants, self.Device, author.Open)
	return records.Load(g.bases(), g.batches())
}

type gleaner struct {
	*mender
	carried []carried.Entry
	ring    keys.Ring
	self    format.DeviceID
}

func (g *gleaner) bases() (bases []records.Base) {
	add := func(pieces []format.Hash) {
		if sound := content.JoinSound(pieces, g.openPiece); sound != nil {
			bases = append(bases, records.Base{Snapshot: sound, Saw: content.SawNothing})
		}
	}
	for _, k := range g.checkpoints {
		if k.state.Base && k.state.Verdict != checkpoint.Refuted {
			add(k.Chunks[:k.Op.Snapshot])
		}
	}
	for _, o := range g.carried {
		if o.Source == carried.FromBase && !o.Held {
			add(o.Chunks)
		}
	}
	return bases
}

func (g *gleaner) openPiece(h format.Hash) []byte {
	plain, _ := g.ring.Open(content.SnapshotContext(g.vault), SalvageChunk(g.disk, h)) // It counts as lost.
	return plain
}

func (g *gleaner) batches() (batches []records.Batch) {
	add := func(o carried.Entry) {
		plain, err := g.ring.Open(local.ContentContext("body", g.vault, o.Ref.Author), o.Body)
		if err != nil {
			return
		}
		b := records.Batch{Origin: records.Origin{Author: o.Ref.Author, Seq: o.Ref.Seq, Rev: o.Ref.Hash, Time: o.Time}, Held: o.Held || g.isPastCut(o.Ref), Body: plain}
		if o.Original != nil {
			b.Original = *o.Original
		}
		batches = append(batches, b)
	}
	for _, r := range g.log {
		if r.Raw.Body = g.bodies[r.pos]; r.Kind == format.Edit && r.Whole() {
			add(carried.StrandedEntry(r.Revision))
		}
	}
	for _, o := range g.carried {
		if o.Source == carried.FromEdit {
			add(o)
		}
	}
	return batches
}

// isPastCut believes every removal of another device, since nothing says whose count.
func (g *gleaner) isPastCut(edit format.Ref) bool {
	leavesOut := func(c format.Cut) bool {
		return c.Device == edit.Author && edit.Seq > history.TopOf(c.Tips, c.Device)
	}
	return edit.Author != g.self && slices.ContainsFunc(g.acts, func(a *revision) bool {
		return a.Kind == format.Remove && slices.ContainsFunc(a.Op.Cuts, leavesOut)
	})
}

// SalvageChunk returns a sound copy of a chunk in the remains of a store, or nil.
func SalvageChunk(d kv.Disk, h format.Hash) []byte {
	data, _ := d.Get(kv.Chunks, h[:]) // It counts as lost.
	if data = local.ChunkInEntry(h[:], data); data == nil {
		return local.ChunkFromSpare(d, h)
	}
	return data
}
