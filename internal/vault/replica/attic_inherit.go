package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/kv"
)

// inheritAttic takes over the attic of this folder's earlier store, and adds to it the history that
// store had yet to erase, which the vault may have erased meanwhile. It returns the attachments to copy.
func (r *Replica) inheritAttic(old *Replica) (attachments []format.Hash) {
	for _, e := range old.attic.Files() {
		if e.Age != attic.NotYet {
			e.Age += r.state.Age - old.state.Age
		}
		r.attic.NoteFile(e)
	}
	r.keepOldRecovery(old.oldRecovery())
	r.attic.ReleaseFloor()
	r.attic.Save()
	r.attic.Store(old.unerased())
	r.inheritLine(old)
	r.inheritPurges(old)
	for _, e := range r.attic.Files() {
		attachments = append(attachments, e.Attachments...)
	}
	return attachments
}

// unerased returns all that would go to the attic if the whole store were erased.
func (r *Replica) unerased() *attic.Erasure {
	all, final := new(attic.Erasure), r.finality()
	for _, n := range r.local.Graph.Log() {
		if !n.Kind.IsAct() && !final.has(n.Ref) {
			r.attic.AddRevision(all, n)
		}
	}
	pieces := r.eraseSeals(all, r.sealsIn(r.local.Graph.Under(r.local.Graph.Frontier())))
	for _, k := range r.checkpoints.That(final.spares) {
		pieces = append(pieces, r.addSpared(all, k, final)...)
	}
	r.addPieces(all, r.local.StoredOf(pieces))
	all.Attachments = r.local.StoredOf(all.Attachments)
	return all
}

// UnnotedAttic returns those of the folder's attic files that are still to be kept, and of which the store has no note.
func (r *Replica) UnnotedAttic(listed []string) []string {
	return slices.DeleteFunc(slices.Clone(listed), func(name string) bool {
		return !r.KeepsInAttic(name) || slices.ContainsFunc(r.attic.Files(), func(e attic.File) bool { return e.Name == name })
	})
}

// AdoptAttic takes from an earlier store its notes of some UnnotedAttic files, and their attachments, which the second
// release left there when it paired the folder again. Those go straight to commit, since they may not fit in memory.
// A file is noted only once they are all in, so that a failure is tried again. Its time still runs from that in its name.
func (r *Replica) AdoptAttic(old *Replica, listed []string, commit func([]kv.Write) error) error {
	unnoted := r.UnnotedAttic(listed)
	for _, e := range old.attic.Files() {
		made, err := attic.FileTime(e.Name)
		if err != nil || !slices.Contains(unnoted, e.Name) {
			continue
		}
		e.Age = r.state.Age - r.local.Since(made.UnixMilli()).Milliseconds()
		if err := r.adoptChunks(old, e.Attachments, commit); err != nil {
			return err
		}
		r.attic.NoteFile(e)
		r.attic.Save()
	}
	return nil
}

var errNoRoomToAdopt = errors.New("the disk has no room")

// adoptChunks is inheritChunks for a store that is in use, and must stay so if the disk is full.
func (r *Replica) adoptChunks(old *Replica, chunks []format.Hash, commit func([]kv.Write) error) error {
	const batchChunks = 32
	var total int64
	for _, h := range old.local.StoredOf(slices.Clone(chunks)) {
		if !r.chunks.Knows(h) {
			total += int64(old.chunks.Size(h))
		}
	}
	if r.cfg.AtticRoom != nil && total > r.cfg.AtticRoom() {
		return errNoRoomToAdopt // A part would only fill the disk.
	}
	for some := range slices.Chunk(chunks, batchChunks) {
		var batch []kv.Write
		size := 0
		for _, h := range some {
			if r.chunks.Knows(h) || r.chunks.IsRotted(h) || !old.chunks.Has(h) {
				continue
			}
			if data, err := old.chunks.Read(h); err == nil {
				batch, size = append(batch, kv.Write{Table: kv.Chunks, Key: h[:], Value: data}), size+len(data)
			}
		}
		if batch == nil {
			continue
		}
		if r.cfg.AtticRoom != nil && int64(size) > r.cfg.AtticRoom() {
			return errNoRoomToAdopt
		}
		if err := commit(batch); err != nil {
			return err
		}
		for _, w := range batch {
			r.chunks.NoteStored(format.Hash(w.Key), len(w.Value))
		}
	}
	return nil
}
