package erase

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/txn"
)

// PurgesKey holds a PurgeNote for each purge in the attic.
var PurgesKey = []byte("purges")

// purgesReadKey lists this device's own stored checkpoints and the stored purges under them. It has read all that those stand
// for, and may be locked by the time that it erases them.
var purgesReadKey = []byte("purges read")

func (ln *Horizon) readPurges() (read []format.Hash) {
	if data := ln.tx.Optional(purgesReadKey); data != nil && format.DecodeStored(data, &read) != nil {
		ln.tx.Fail(kv.ErrDamaged)
	}
	return read
}

// NoteRead follows the writing of a checkpoint.
func (ln *Horizon) NoteRead(k *checkpoint.Checkpoint) {
	read := slices.DeleteFunc(ln.readPurges(), func(h format.Hash) bool { return ln.checkpoints.Get(h) == nil })
	for _, n := range ln.storedPurges(ln.checkpoints.SetOf(k), nil) {
		read = append(read, n.Rev)
	}
	ln.tx.Put(kv.Meta, purgesReadKey, format.Encode(append(read, k.Hash)))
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

func (ln *Horizon) erasedPurges() (notes []PurgeNote) {
	if data := ln.tx.Optional(PurgesKey); data != nil && format.DecodeStored(data, &notes) != nil {
		ln.tx.Fail(kv.ErrDamaged)
	}
	return slices.DeleteFunc(notes, func(n PurgeNote) bool { return ln.timeline.AgeOf(n.Age) >= checkpoint.AtticKeptFor })
}

// forgetPurgesOf drops the notes of what was erased when the store had some age.
func (ln *Horizon) forgetPurgesOf(age int64) {
	if notes := ln.erasedPurges(); len(notes) > 0 {
		ln.tx.Put(kv.Meta, PurgesKey, format.Encode(slices.DeleteFunc(notes, func(n PurgeNote) bool { return n.Age == age })))
	}
}

// storedPurges returns the purges in a set, and those of some checkpoints that may stand for one which cannot be read.
func (ln *Horizon) storedPurges(set history.Set, checkpoints []*checkpoint.Checkpoint) (notes []PurgeNote) {
	final, applies, read := ln.Finality(), ln.checkpoints.Applier(), ln.readPurges()
	isPurge := func(n *history.Node) bool {
		if ln.local.Locked {
			return slices.Contains(read, n.Hash)
		}
		purges, known := ln.purging[n.Hash]
		if !known {
			b, err := ln.reader.OpenEdit(n, ln.local.Body(n), false)
			purges = err == nil && purgesForItself(b.Body)
		}
		return purges && history.AllApply(ln.local.Followed(n), applies)
	}
	for _, n := range ln.local.Graph.Log() {
		if n.Kind == format.Edit && set.Has(n.Ref) && !final.Has(n.Ref) && applies(n.Ref) && isPurge(n) {
			notes = append(notes, PurgeNote{Author: n.Author, Rev: n.Hash, Time: n.Time, Age: ln.timeline.Age()})
		}
	}
	for _, k := range checkpoints {
		// A newcomer's first checkpoint has taken nothing from it.
		crossed := k.Base && ln.checkpoints.HadValuesBefore(k)
		if !k.Erased && (ln.local.Locked && !slices.Contains(read, k.Hash) || crossed) && !history.HasAll(final.Set, k.Parents) {
			notes = append(notes, PurgeNote{Author: k.Author, Rev: k.Hash, Time: k.Time, Unsure: true, Age: ln.timeline.Age()})
			for _, t := range ln.checkpoints.OtherEditorsUnder(k) {
				notes = append(notes, PurgeNote{Author: t.Author, Rev: t.Hash, Time: k.Time, Unsure: true, Age: ln.timeline.Age()})
			}
		}
	}
	return notes
}

// notePurges remembers the purges that are about to be erased to a checkpoint.
func (ln *Horizon) notePurges(k *checkpoint.Checkpoint, superseded []*checkpoint.Checkpoint) {
	if notes := ln.storedPurges(ln.checkpoints.SetOf(k), append(slices.Clip(superseded), k)); notes != nil {
		ln.tx.Put(kv.Meta, PurgesKey, format.Encode(append(ln.erasedPurges(), notes...)))
	}
}

// FindPurgesAside reads the stored edits for storedPurges.
func (ln *Horizon) FindPurgesAside(turn txn.Turn) {
	var edits []*history.Node
	turn(func() {
		for _, n := range ln.local.Graph.Log() {
			if _, known := ln.purging[n.Hash]; !known && n.Kind == format.Edit && !ln.local.Locked {
				edits = append(edits, n)
			}
		}
	})
	for _, some := range txn.Portions(edits, content.SizeOfNode) {
		bodies, err := ln.reader.ReadAside(turn, nil).Bodies(some)
		if err != nil {
			return
		}
		found := map[format.Hash]bool{}
		for i, body := range bodies {
			if body.Err == nil {
				found[some[i].Hash] = purgesForItself(body.Data)
			}
		}
		turn(func() {
			if ln.purging == nil {
				ln.purging = map[format.Hash]bool{}
			}
			maps.Copy(ln.purging, found)
		})
	}
}

func purgesForItself(body []byte) bool { return records.HasPurge(body) && !codec.IsHeldCopy(body) }

// ForgetPurging drops what FindPurgesAside has read, on locking and erasing.
func (ln *Horizon) ForgetPurging() { ln.purging = nil }
