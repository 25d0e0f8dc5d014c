package erase

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
)

// Horizon is one device's line, and its notes of the purges above that.
type Horizon struct {
	*shared

	oldLine []byte // the value of oldFinalKey
	// purging says of some stored edits whether they have a purge, to spare reading them again.
	purging map[format.Hash]bool
}

// OldLine returns the line as release 0.4.0 drew it, or nil once it has been drawn anew.
func (ln *Horizon) OldLine() []byte { return ln.oldLine }

// Making purges final draws a line under some history that has them all. That history is not read for Vanished, and is
// erased without going to the attic. But it also has the records that are alive, and a later purge of one can be
// undone. So the line is always drawn where a snapshot has those: the active checkpoint's, or else a floor, which
// is a snapshot that only this device's attic has.

var (
	finalKey = []byte("final purges")
	// oldFinalKey holds a position in the log, which is how release 0.4.0 drew the line.
	oldFinalKey = []byte("final")
	// floorKey stands before each piece of a floor, in its AtticFile.
	floorKey = []byte("floor")
)

// StoredHorizon is the value of finalKey.
type StoredHorizon struct {
	Tips []format.Ref `cbor:"1,keyasint,omitempty"`
	// Unread lists the edits under Tips that could not be read, and so are not in the floor.
	Unread []format.Hash `cbor:"2,keyasint,omitempty"`
	// Old is the summary of what the records had seen of version 1. Those edits may come again in another seal.
	Old []byte `cbor:"3,keyasint,omitempty"`
	// Ended names the attic's files of the time. They are deleted only once the line is durable, so a kill can leave them.
	Ended []string `cbor:"4,keyasint,omitempty"`
}

// Finality answers what lies under the line. It is valid until the graph is rebuilt.
type Finality struct {
	StoredHorizon
	r   *Horizon
	Set history.Set
	old *legacy.Summary
}

func (ln *Horizon) Stored() (line StoredHorizon) {
	if data := ln.tx.Optional(finalKey); data != nil && format.DecodeStored(data, &line) != nil {
		ln.tx.Fail(kv.ErrDamaged)
	}
	return line
}

func (ln *Horizon) SaveLine(line StoredHorizon) {
	ln.tx.Put(kv.Meta, finalKey, format.Encode(&line))
	ln.tx.Put(kv.Meta, oldFinalKey, nil)
	ln.oldLine = nil
}

func (ln *Horizon) Finality() *Finality {
	f := &Finality{StoredHorizon: ln.Stored(), r: ln, old: new(legacy.Summary)}
	f.Tips = ln.local.Graph.HeldPart(f.Tips)
	if ln.oldLine != nil {
		f.Tips = ln.checkpoints.CheckpointAt(ln.oldLine)
	}
	if old, err := legacy.ParseSummary(f.Old); err == nil {
		f.old = old
	}
	f.Set = ln.local.Graph.Under(f.Tips)
	return f
}

// Has reports whether a revision, of either version, lies under the line.
func (f *Finality) Has(ref format.Ref) bool {
	old := records.Origin{Author: ref.Author, Seq: ref.Seq, Rev: ref.Hash}
	return f.Set.Has(ref) && !slices.Contains(f.Unread, ref.Hash) || f.old.Names(old)
}

// hasSeal reports whether a seal lies under the line, or has nothing but what does. Each device that is upgraded
// seals all the history that it has.
func (f *Finality) hasSeal(n *history.Node) bool {
	if f.Has(n.Ref) || f.Old == nil {
		return f.Has(n.Ref)
	}
	seals, _ := f.r.lineage.Unpack([]*history.Node{n}, f.r.checkpoints.Applier())
	isNew := func(rev *format.Revision) bool { return !f.old.Knows(rev.Ref()) }
	return seals != nil && !slices.ContainsFunc(slices.Concat(legacy.EditsIn(seals), legacy.BasesIn(seals)), isNew)
}

// below reports whether the line lies below a checkpoint, whose snapshot then has nothing that is final.
func (f *Finality) below(k *checkpoint.Checkpoint) bool {
	return history.HasAll(f.r.local.Graph.Under(f.r.local.Graph.HeldPart(k.Parents)), f.Tips)
}

// Spares reports whether a checkpoint must go to the attic. One that has not seen all the final purges does so only
// if it is the last copy of something above the line.
func (f *Finality) Spares(k *checkpoint.Checkpoint) bool {
	return f.below(k) || k.Base && f.straddles(k)
}

// straddles reports whether a checkpoint has something from above the line, but not all that is under it.
func (f *Finality) straddles(k *checkpoint.Checkpoint) bool {
	return !f.below(k) && !history.HasAll(f.Set, k.Parents)
}

// FloorOf seals a snapshot under a content key, since anyone can seal a file to the paper key.
func (ln *Horizon) FloorOf(state *records.State) *checkpoint.Erasure {
	pieces, attachments := state.Pieces()
	floor := &checkpoint.Erasure{Attachments: slices.DeleteFunc(attachments, func(h format.Hash) bool { return !ln.chunks.Has(h) })}
	if ids := keys.SortedIDs(ln.keys.Keyring); len(ids) > 0 {
		for _, piece := range pieces {
			floor.Add(kv.Meta, floorKey, ln.keys.Seal(ln.rand, ids[0], ln.FloorContext(), piece))
		}
	}
	return floor
}

func (ln *Horizon) FloorContext() format.Hash { return format.Sum("floor", ln.local.Vault[:]) }

// EditCount counts the edits and seals that this device holds, whole or as links.
func (ln *Horizon) EditCount() (count int) {
	for _, author := range ln.local.Graph.Authors() {
		count += ln.local.Graph.EditsOutside(author, nil)
	}
	return count
}

// StoresFinalHistory reports whether history that EmptyAttic has made final is still in the store, for want of
// a checkpoint that every peer uses.
func (ln *Horizon) StoresFinalHistory() bool {
	final := ln.Finality()
	return slices.ContainsFunc(ln.local.Graph.Log(), func(n *history.Node) bool { return n.Kind.HasValues() && final.Has(n.Ref) }) ||
		slices.ContainsFunc(ln.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return !final.below(k) })
}

// IsErasedForGood reports whether an author's revision has been erased, and lies under the line.
func (ln *Horizon) IsErasedForGood(author format.DeviceID, seq uint64) bool {
	if seq > ln.local.Graph.Floor(author) {
		return false
	}
	tips := ln.Finality().Tips
	return tips != nil && seq <= history.TopOf(tips, author)
}

// settleLine keeps the line from rising above the checkpoint that has just taken the floor's place.
func (ln *Horizon) settleLine() {
	if line := ln.Stored(); !ln.local.Graph.HoldsAll(line.Tips) {
		line.Tips = ln.local.Graph.HeldPart(line.Tips)
		ln.SaveLine(line)
	}
}

// loadLine reads the line as release 0.4.0 drew it, if the store has that.
func (ln *Horizon) loadLine() { ln.oldLine = ln.tx.Optional(oldFinalKey) }
