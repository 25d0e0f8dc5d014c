package replica

import (
	"bytes"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/txn"
)

// Making purges final draws a line under some history that has them all. That history is not read for Vanished, and is
// erased without going to the attic. But it also has the records that are alive, and a later purge of one can be
// undone. So the line is always drawn where a snapshot has those: the active checkpoint's, or else a floor, which
// is a snapshot that only this device's attic has.

var (
	finalKey = []byte("final purges")
	// oldFinalKey holds a position in the log, which is how the second release drew the line.
	oldFinalKey = []byte("final")
	// floorKey stands before each piece of a floor, in its AtticFile.
	floorKey = []byte("floor")
)

// finalLine is the value of finalKey.
type finalLine struct {
	Tips []format.Ref `cbor:"1,keyasint,omitempty"`
	// Unread lists the edits under Tips that could not be read, and so are not in the floor.
	Unread []format.Hash `cbor:"2,keyasint,omitempty"`
	// Old is the summary of what the records had seen of version 1. Those edits may come again in another seal.
	Old []byte `cbor:"3,keyasint,omitempty"`
	// Ended names the attic's files of the time. They are deleted only once the line is durable, so a kill can leave them.
	Ended []string `cbor:"4,keyasint,omitempty"`
}

// finality answers what lies under the line. It is valid until the graph is rebuilt.
type finality struct {
	finalLine
	r   *Replica
	set history.Set
	old *legacy.Summary
}

func (r *Replica) line() (line finalLine) {
	if data := r.tx.Optional(finalKey); data != nil && format.DecodeStored(data, &line) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	return line
}

func (r *Replica) saveLine(line finalLine) {
	r.tx.Put(kv.Meta, finalKey, format.Encode(&line))
	r.tx.Put(kv.Meta, oldFinalKey, nil)
	r.oldLine = nil
}

func (r *Replica) finality() *finality {
	f := &finality{finalLine: r.line(), r: r, old: new(legacy.Summary)}
	f.Tips = r.local.Graph.HeldPart(f.Tips)
	if r.oldLine != nil {
		f.Tips = r.checkpoints.CheckpointAt(r.oldLine)
	}
	if old, err := legacy.ParseSummary(f.Old); err == nil {
		f.old = old
	}
	f.set = r.local.Graph.Under(f.Tips)
	return f
}

// has reports whether a revision, of either version, lies under the line.
func (f *finality) has(ref format.Ref) bool {
	old := records.Origin{Author: ref.Author, Seq: ref.Seq, Rev: ref.Hash}
	return f.set.Has(ref) && !slices.Contains(f.Unread, ref.Hash) || f.old.Names(old)
}

// hasSeal reports whether a seal lies under the line, or has nothing but what does. Each device that is upgraded
// seals all the history that it has.
func (f *finality) hasSeal(n *history.Node) bool {
	if f.has(n.Ref) || f.Old == nil {
		return f.has(n.Ref)
	}
	seals, _ := f.r.lineage.Unpack([]*history.Node{n}, f.r.checkpoints.Applier())
	isNew := func(rev *format.Revision) bool { return !f.old.Knows(rev.Ref()) }
	return seals != nil && !slices.ContainsFunc(slices.Concat(legacy.EditsIn(seals), legacy.BasesIn(seals)), isNew)
}

// below reports whether the line lies below a checkpoint, whose snapshot then has nothing that is final.
func (f *finality) below(k *checkpoint.Checkpoint) bool {
	return history.HasAll(f.r.local.Graph.Under(f.r.local.Graph.HeldPart(k.Parents)), f.Tips)
}

// spares reports whether a checkpoint must go to the attic. One that has not seen all the final purges does so only
// if it is the last copy of something above the line.
func (f *finality) spares(k *checkpoint.Checkpoint) bool {
	return f.below(k) || k.Base && f.straddles(k)
}

// straddles reports whether a checkpoint has something from above the line, but not all that is under it.
func (f *finality) straddles(k *checkpoint.Checkpoint) bool {
	return !f.below(k) && !history.HasAll(f.set, k.Parents)
}

// EmptyAttic makes all purges so far final on this device, also those whose history it has yet to erase.
// A locked device can do so only if it has no edit outside its checkpoint. The caller names the attic's files, and
// deletes them after the commit.
func (r *Replica) EmptyAttic(files ...string) error {
	r.WriteCheckpoint() // The one for a purge that was just made spares a floor.
	r.review()
	purges, unread, err := r.readAll(r.lineage.Outside(r.checkpoints.Active()))
	if err != nil {
		return err
	}
	line := finalLine{Tips: checkpoint.ParentsOf(r.checkpoints.Active())}
	var floor *attic.Erasure
	if purges || len(r.checkpoints.Active()) > 1 || r.checkpoints.UnusableBases() != nil {
		state, err := r.Records()
		if err != nil {
			return err
		}
		line, floor = finalLine{Tips: r.local.Graph.Frontier(), Unread: unread}, r.floorOf(state)
		if r.old.merged != nil {
			line.Old = r.old.merged.MarshalSummary()
		}
		r.state.Purge = r.state.Pos // Only a checkpoint lets this history be erased.
		r.tx.Mark(txn.Upkeep)
	} else if len(r.checkpoints.Active()) == 1 {
		line.Old = bytes.Join(slices.Collect(checkpoint.ContentsOf(r.checkpoints.Active()[0].SummaryChunks(), r.local.ReadChunk)), nil)
	}
	line.Ended = files
	r.saveLine(line)
	r.tx.Put(kv.Meta, purgesKey, nil)
	r.dropFromAttic(func(attic.File) bool { return true })
	if floor != nil {
		r.attic.StoreFrom(floor, attic.NotYet)
	}
	return r.tx.Err()
}

// readAll reports whether some revisions may have a purge, and lists those that it cannot read.
func (r *Replica) readAll(nodes []*history.Node) (purges bool, unread []format.Hash, err error) {
	for _, n := range nodes {
		switch {
		case !n.Kind.HasValues():
		case r.author == nil:
			return false, nil, ErrLocked
		case n.Kind == format.Seal:
			purges = true
		default:
			b, err := r.openEdit(n, r.local.Body(n), false)
			if errors.Is(err, crypt.ErrNoKey) || codec.IsNewer(b.Body) {
				unread = append(unread, n.Hash)
			}
			purges = purges || records.HasPurge(b.Body)
		}
	}
	return purges, unread, r.tx.Err()
}

// floorOf seals a snapshot under a content key, since anyone can seal a file to the paper key.
func (r *Replica) floorOf(state *records.State) *attic.Erasure {
	pieces, attachments := state.Pieces()
	floor := &attic.Erasure{Attachments: slices.DeleteFunc(attachments, func(h format.Hash) bool { return !r.chunks.Has(h) })}
	if ids := keys.SortedIDs(r.keys.Keyring); len(ids) > 0 {
		for _, piece := range pieces {
			floor.Add(kv.Meta, floorKey, r.keys.Seal(r.cfg.Rand, ids[0], r.floorContext(), piece))
		}
	}
	return floor
}

func (r *Replica) floorContext() format.Hash { return format.Sum("floor", r.self.Vault[:]) }

// EditCount counts the edits and seals that this device holds, whole or as links.
func (r *Replica) EditCount() (count int) {
	for _, author := range r.local.Graph.Authors() {
		count += r.local.Graph.EditsOutside(author, nil)
	}
	return count
}

// StoresFinalHistory reports whether history that EmptyAttic has made final is still in the store, for want of
// a checkpoint that every peer uses.
func (r *Replica) StoresFinalHistory() bool {
	final := r.finality()
	return slices.ContainsFunc(r.local.Graph.Log(), func(n *history.Node) bool { return n.Kind.HasValues() && final.has(n.Ref) }) ||
		slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return !final.below(k) })
}
