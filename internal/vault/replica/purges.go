package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// This file follows the purges that a device has heard of: that each gets its checkpoint, and who made it.

// adoptPurges makes a checkpoint due here for a purge whose author has written none. The records must be merged.
func (r *Replica) adoptPurges() {
	if r.state.Purge == 0 && slices.ContainsFunc(r.records.Purges(), r.isOrphan) {
		r.state.Purge = r.state.Pos
		r.tx.Mark(txn.Upkeep)
		r.cfg.Observer.CheckpointDue()
	}
}

// lookUnderStalled merges the records if a checkpoint has stopped coming, since only they tell whether it was for a purge.
func (r *Replica) lookUnderStalled() {
	stalled := func(k *checkpoint.Checkpoint) bool {
		return !slices.Contains(r.checkpoints.Usable(), k) && !r.isComing(k) && !r.checkpoints.SupersededBy(r.checkpoints.Active(), k)
	}
	if !r.merged() && slices.ContainsFunc(r.checkpoints.Unshed(), stalled) {
		_, _ = r.Records()
	}
}

// isComing reports whether the rest of a checkpoint is still expected.
func (r *Replica) isComing(k *checkpoint.Checkpoint) bool {
	return r.local.Since(k.Stored).Abs() <= peers.PurgePatience || r.peers.Speaks(r.peers.Get(k.Author)) || slices.Contains(r.aside.checkpoints, k)
}

// AwaitsPurgeCheckpoint reports whether this device will write a checkpoint unless another does within PurgePatience.
func (r *Replica) AwaitsPurgeCheckpoint() bool {
	return r.merged() && (len(r.checkpoints.Active()) > 1 && r.records.Crossed() || slices.ContainsFunc(r.records.Purges(), r.lacksCheckpoint))
}

// lacksCheckpoint reports whether another device's purge is under none that is usable, and could be.
func (r *Replica) lacksCheckpoint(purge records.Origin) bool {
	n := r.local.Graph.Get(purge.Rev)
	return n != nil && !n.Local && !r.isHidden(n) && !slices.ContainsFunc(r.checkpoints.Usable(), func(k *checkpoint.Checkpoint) bool { return k.MayCover(n) })
}

// isOrphan reports whether a purge's checkpoint is no longer expected. A device that has one to give is waited
// for only while it speaks: it may have left for good with part of that unsent.
func (r *Replica) isOrphan(purge records.Origin) bool {
	if !r.lacksCheckpoint(purge) {
		return false
	}
	n := r.local.Graph.Get(purge.Rev)
	coming := func(k *checkpoint.Checkpoint) bool { return k.MayCover(n) && r.isComing(k) }
	author := r.peers.Get(n.Author)
	if slices.ContainsFunc(r.checkpoints.All(), coming) || r.peers.Speaks(author) && r.MustFetchFrom(author) {
		return false
	}
	return r.local.Since(n.Stored).Abs() > peers.PurgePatience || author != nil && author.HasGap()
}

// mustJoin reports whether a purge may have crossed another checkpoint, whose snapshot then keeps the purged record
// on every disk until one supersedes both. One of their authors sees to that, and others only if it fails to.
func (r *Replica) mustJoin() bool {
	if len(r.checkpoints.Active()) < 2 || r.merged() && !r.records.Crossed() {
		return false
	}
	first := slices.MinFunc(r.checkpoints.Active(), func(a, b *checkpoint.Checkpoint) int { return a.Hash.Compare(b.Hash) })
	return first.Author == r.local.ID || r.local.Since(r.checkpoints.Active()[len(r.checkpoints.Active())-1].Stored) > peers.PurgePatience
}

// purgesKey holds a PurgeNote for each purge in the attic.
var purgesKey = []byte("purges")

// readKey lists this device's own stored checkpoints and the stored purges under them. It has read all that those stand
// for, and may be locked by the time that it erases them.
var readKey = []byte("purges read")

func (r *Replica) readPurges() (read []format.Hash) {
	if data := r.tx.Optional(readKey); data != nil && format.DecodeStored(data, &read) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	return read
}

// noteRead follows the writing of a checkpoint.
func (r *Replica) noteRead(k *checkpoint.Checkpoint) {
	read := slices.DeleteFunc(r.readPurges(), func(h format.Hash) bool { return r.checkpoints.Get(h) == nil })
	for _, n := range r.storedPurges(r.checkpoints.SetOf(k), nil) {
		read = append(read, n.Rev)
	}
	r.tx.Put(kv.Meta, readKey, format.Encode(append(read, k.Hash)))
}

// PurgeNote says who purged something, and when. It names no record.
type PurgeNote struct {
	_      struct{} `cbor:",toarray"`
	Author format.DeviceID
	Rev    format.Hash
	Time   int64
	// Unsure says that a checkpoint stands for edits that this device has not read, and that Author wrote it or one of those.
	Unsure bool
	Age    int64 // the store's, when it was erased
}

// Purges lists the purges in the store and the attic that are not final, newest first.
func (r *Replica) Purges() ([]PurgeNote, error) {
	if r.author == nil {
		return nil, ErrLocked
	}
	r.review()
	all := append(r.erasedPurges(), r.storedPurges(r.local.Graph.Under(r.local.Graph.Frontier()), r.checkpoints.Usable())...)
	slices.SortFunc(all, func(a, b PurgeNote) int { return cmp.Or(cmp.Compare(b.Time, a.Time), a.Rev.Compare(b.Rev)) })
	// One that came with the folder may be in this store's history too.
	return slices.CompactFunc(all, func(a, b PurgeNote) bool { return a.Rev == b.Rev }), r.tx.Err()
}

// inheritPurges takes over the notes of the folder's earlier store, whose attic and history are in this one's attic.
func (r *Replica) inheritPurges(old *Replica) {
	notes, err := old.Purges()
	// A folder that had not heard of its removal took its own later purges for done.
	// This store has no history yet, so only their numbers can be compared. A purge by keys that the vault
	// has never heard of is handed over as a copy, and that is listed if it applies.
	notes = slices.DeleteFunc(notes, func(note PurgeNote) bool {
		n, author := old.local.Graph.Get(note.Rev), r.trust.Roster().Get(note.Author)
		past := func(b *membership.Bound) bool { return n.Seq > history.TopOf(b.Tips, n.Author) }
		return n != nil && (author == nil || n.Local && !author.Paired() && slices.ContainsFunc(author.Bounds, past))
	})
	if r.tx.Fail(err); len(notes) == 0 {
		return
	}
	for i := range notes {
		notes[i].Age += r.state.Age - old.state.Age
	}
	r.tx.Put(kv.Meta, purgesKey, format.Encode(notes))
}

func (r *Replica) erasedPurges() (notes []PurgeNote) {
	if data := r.tx.Optional(purgesKey); data != nil && format.DecodeStored(data, &notes) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	return slices.DeleteFunc(notes, func(n PurgeNote) bool { return r.ageOf(n.Age) >= attic.KeptFor })
}

// forgetPurgesOf drops the notes of what was erased when the store had some age.
func (r *Replica) forgetPurgesOf(age int64) {
	if notes := r.erasedPurges(); len(notes) > 0 {
		r.tx.Put(kv.Meta, purgesKey, format.Encode(slices.DeleteFunc(notes, func(n PurgeNote) bool { return n.Age == age })))
	}
}

// storedPurges returns the purges in a set, and those of some checkpoints that may stand for one which cannot be read.
func (r *Replica) storedPurges(set history.Set, checkpoints []*checkpoint.Checkpoint) (notes []PurgeNote) {
	final, applies, read := r.finality(), r.checkpoints.Applier(), r.readPurges()
	isPurge := func(n *history.Node) bool {
		if r.author == nil {
			return slices.Contains(read, n.Hash)
		}
		purges, known := r.purging[n.Hash]
		if !known {
			b, err := r.openEdit(n, r.local.Body(n), false)
			purges = err == nil && purgesForItself(b.Body)
		}
		return purges && history.AllApply(r.local.Followed(n), applies)
	}
	for _, n := range r.local.Graph.Log() {
		if n.Kind == format.Edit && set.Has(n.Ref) && !final.has(n.Ref) && applies(n.Ref) && isPurge(n) {
			notes = append(notes, PurgeNote{Author: n.Author, Rev: n.Hash, Time: n.Time, Age: r.state.Age})
		}
	}
	for _, k := range checkpoints {
		// A newcomer's first checkpoint has taken nothing from it.
		crossed := k.Base && r.checkpoints.HadValuesBefore(k)
		if !k.Erased && (r.author == nil && !slices.Contains(read, k.Hash) || crossed) && !history.HasAll(final.set, k.Parents) {
			notes = append(notes, PurgeNote{Author: k.Author, Rev: k.Hash, Time: k.Time, Unsure: true, Age: r.state.Age})
			for _, t := range r.checkpoints.OtherEditorsUnder(k) {
				notes = append(notes, PurgeNote{Author: t.Author, Rev: t.Hash, Time: k.Time, Unsure: true, Age: r.state.Age})
			}
		}
	}
	return notes
}

// notePurges remembers the purges that are about to be erased to a checkpoint.
func (r *Replica) notePurges(k *checkpoint.Checkpoint, superseded []*checkpoint.Checkpoint) {
	if notes := r.storedPurges(r.checkpoints.SetOf(k), append(slices.Clip(superseded), k)); notes != nil {
		r.tx.Put(kv.Meta, purgesKey, format.Encode(append(r.erasedPurges(), notes...)))
	}
}
