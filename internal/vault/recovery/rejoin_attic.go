package recovery

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
)

// InheritAttic takes over the attic of this folder's earlier store, and adds to it the history that
// store had yet to erase, which the vault may have erased meanwhile. It returns the attachments to copy.
func (rj *Rejoiner) InheritAttic(old *Rejoiner) (attachments []format.Hash) {
	for _, e := range old.attic.Files() {
		if e.Age != checkpoint.NotYet {
			e.Age += rj.timeline.Age() - old.timeline.Age()
		}
		rj.attic.NoteFile(e)
	}
	rj.eraser.KeepOldRecovery(old.eraser.OldRecovery())
	rj.attic.ReleaseFloor()
	rj.attic.Save()
	rj.attic.Store(old.unerased())
	rj.inheritLine(old)
	rj.inheritPurges(old)
	for _, e := range rj.attic.Files() {
		attachments = append(attachments, e.Attachments...)
	}
	return attachments
}

// unerased returns all that would go to the attic if the whole store were erased.
func (rj *Rejoiner) unerased() *checkpoint.Erasure {
	all, final := new(checkpoint.Erasure), rj.horizon.Finality()
	for _, n := range rj.local.Graph.Log() {
		if !n.Kind.IsAct() && !final.Has(n.Ref) {
			rj.attic.AddRevision(all, n)
		}
	}
	pieces := rj.horizon.EraseSeals(all, rj.horizon.SealsIn(rj.local.Graph.Under(rj.local.Graph.Frontier())))
	for _, k := range rj.checkpoints.That(final.Spares) {
		pieces = append(pieces, rj.horizon.AddSpared(all, k, final)...)
	}
	rj.eraser.AddPieces(all, rj.local.StoredOf(pieces))
	all.Attachments = rj.local.StoredOf(all.Attachments)
	return all
}

// UnnotedAttic returns those of the folder's attic files that are still to be kept, and of which the store has no note.
func (rj *Rejoiner) UnnotedAttic(listed []string) []string {
	return slices.DeleteFunc(slices.Clone(listed), func(name string) bool {
		return !rj.eraser.KeepsInAttic(name) || slices.ContainsFunc(rj.attic.Files(), func(e checkpoint.AtticFile) bool { return e.Name == name })
	})
}

// NoteAtticAgain follows a salvage, which may have lost the notes of the folder's attic files. Only the paper key could
// tell which attachments those need, so they keep all that nothing else names.
func (rj *Rejoiner) NoteAtticAgain(listed []string) {
	unnoted := rj.UnnotedAttic(listed)
	for _, name := range slices.Backward(unnoted) { // The newest takes them, since it stays longest.
		if made, err := checkpoint.AtticFileTime(name); err == nil {
			rj.attic.NoteFile(checkpoint.AtticFile{Name: name, Age: rj.ageAt(made), Attachments: rj.wanted.Strays()})
			rj.attic.Save()
		}
	}
}

func (rj *Rejoiner) ageAt(moment time.Time) int64 {
	return rj.timeline.Age() - rj.local.Since(moment.UnixMilli()).Milliseconds()
}

// AdoptAttic takes from an earlier store its notes of some UnnotedAttic files, and their attachments, which release
// 0.4.0 left there when it paired the folder again. Those go straight to commit, since they may not fit in memory.
// A file is noted only once they are all in, so that a failure is tried again. Its time still runs from that in its name.
func (rj *Rejoiner) AdoptAttic(earlier RejoinerView, listed []string, commit func([]kv.Write) error) error {
	old := earlier.rejoiner()
	unnoted := rj.UnnotedAttic(listed)
	for _, e := range old.attic.Files() {
		made, err := checkpoint.AtticFileTime(e.Name)
		if err != nil || !slices.Contains(unnoted, e.Name) {
			continue
		}
		e.Age = rj.ageAt(made)
		if err := rj.adoptChunks(old, e.Attachments, commit); err != nil {
			return err
		}
		rj.attic.NoteFile(e)
		rj.attic.Save()
	}
	return nil
}

var errNoRoomToAdopt = errors.New("the disk has no room")

// adoptChunks is inheritChunks for a store that is in use, and must stay so if the disk is full.
func (rj *Rejoiner) adoptChunks(old *Rejoiner, chunks []format.Hash, commit func([]kv.Write) error) error {
	const batchChunks = 32
	var total int64
	for _, h := range old.local.StoredOf(slices.Clone(chunks)) {
		if !rj.chunks.Knows(h) {
			total += int64(old.chunks.Size(h))
		}
	}
	if rj.local.AtticRoom != nil && total > rj.local.AtticRoom() {
		return errNoRoomToAdopt // A part would only fill the disk.
	}
	for some := range slices.Chunk(chunks, batchChunks) {
		var batch []kv.Write
		size := 0
		for _, h := range some {
			if rj.chunks.Knows(h) || rj.chunks.IsRotted(h) || !old.chunks.Has(h) {
				continue
			}
			if data, err := old.chunks.Read(h); err == nil {
				batch, size = append(batch, kv.Write{Table: kv.Chunks, Key: h[:], Value: data}), size+len(data)
			}
		}
		if batch == nil {
			continue
		}
		if rj.local.AtticRoom != nil && int64(size) > rj.local.AtticRoom() {
			return errNoRoomToAdopt
		}
		if err := commit(batch); err != nil {
			return err
		}
		for _, w := range batch {
			rj.chunks.NoteStored(format.Hash(w.Key), len(w.Value))
		}
	}
	return nil
}

// inheritLine takes over the line of this folder's earlier store, which must be unlocked.
func (rj *Rejoiner) inheritLine(old *Rejoiner) {
	line := old.horizon.Finality().StoredHorizon
	if line.Tips == nil && line.Ended == nil {
		return
	}
	// Without a floor, it would hide the living records from a later undo.
	if state, err := old.replica.Records(); err == nil {
		rj.horizon.SaveLine(line)
		rj.attic.StoreFrom(old.horizon.FloorOf(state), checkpoint.NotYet)
	}
}

// inheritPurges takes over the notes of the folder's earlier store, whose attic and history are in this one's attic.
func (rj *Rejoiner) inheritPurges(old *Rejoiner) {
	notes, err := old.eraser.Purges()
	// A folder that had not heard of its removal took its own later purges for done.
	// This store has no history yet, so only their numbers can be compared. A purge by keys that the vault
	// has never heard of is handed over as a copy, and that is listed if it applies.
	notes = slices.DeleteFunc(notes, func(note erase.PurgeNote) bool {
		n, author := old.local.Graph.Get(note.Rev), rj.trust.Roster().Get(note.Author)
		past := func(b *membership.Bound) bool { return n.Seq > history.TopOf(b.Tips, n.Author) }
		return n != nil && (author == nil || n.Local && !author.Paired() && slices.ContainsFunc(author.Bounds, past))
	})
	if rj.tx.Fail(err); len(notes) == 0 {
		return
	}
	for i := range notes {
		notes[i].Age += rj.timeline.Age() - old.timeline.Age()
	}
	rj.tx.Put(kv.Meta, erase.PurgesKey, format.Encode(notes))
}
