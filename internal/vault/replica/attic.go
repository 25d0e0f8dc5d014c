package replica

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
)

// Whatever is erased first goes to the attic: files that only the paper key opens, kept for AtticFor. So a
// thief's purge can be undone. Attachments stay where they are meanwhile, since their keys go to the attic.

var (
	// atticBeganKey holds what oldRecovery returned when the device last changed its identity.
	atticBeganKey = []byte("attic began")
	// atticKeys describe files that a backup does not hold, and so stay out of it.
	atticKeys = [][]byte{attic.Key, atticBeganKey, attic.DatesKey, purgesKey, readKey}
)

// atticHasRoomFor reports whether all that erasing to a checkpoint has yet to put in the attic fits on the disk.
// If not, the erasing waits, since a write that fails takes the rest of its transaction with it.
func (r *Replica) atticHasRoomFor(k *checkpoint.Checkpoint) bool {
	if r.cfg.AtticRoom == nil {
		return true
	}
	const perRevision, perRef = 512, 64
	size, set, final := 0, r.checkpoints.SetOf(k), r.finality()
	var pieces []format.Hash
	for _, n := range r.local.Graph.Log() {
		if set.Has(n.Ref) && !n.Kind.IsAct() && !final.has(n.Ref) && r.attic.FileAhead(n.Hash) < 0 {
			size += perRevision + n.Size + perRef*(len(n.Parents)+len(n.Chunks))
		}
	}
	for _, seal := range r.sealsIn(set) {
		pieces = append(pieces, seal.Essential...)
	}
	for _, earlier := range r.checkpoints.All() {
		if r.checkpoints.Supersedes(k, earlier) && final.spares(earlier) {
			size, pieces = size+perRevision+perRef*(len(earlier.Parents)+len(earlier.Chunks)+len(earlier.Indexed)), append(pieces, earlier.SnapshotChunks()...)
		}
	}
	for _, h := range r.attic.StoredBesides(k, pieces) {
		if r.attic.FileAhead(h) < 0 {
			size += r.chunks.Size(h)
		}
	}
	room := r.cfg.AtticRoom()
	for _, file := range r.tx.Peek().Attic {
		room -= int64(len(file.Data))
	}
	fits := size == 0 || int64(size) <= room
	r.waiting = r.waiting || !fits
	return fits
}

func (r *Replica) loadAttic() error {
	r.oldLine = r.tx.Optional(oldFinalKey)
	if r.backup {
		for _, key := range atticKeys {
			r.tx.Put(kv.Meta, key, nil) // Backups of the second release have them.
		}
		return nil
	}
	return r.attic.Load()
}

// KeepsInAttic reports whether a txn.AtticFile is still to be kept. One that the store has no
// note of, as after a crash or a restore, goes by the time in its name.
func (r *Replica) KeepsInAttic(name string) bool {
	if slices.Contains(r.line().Ended, name) {
		return false
	}
	made, err := attic.FileTime(name)
	recent := err != nil || time.UnixMilli(r.local.Wall).Sub(made).Abs() < attic.KeptFor
	return recent || slices.ContainsFunc(r.attic.Files(), func(e attic.File) bool { return e.Name == name })
}

// oldRecovery returns the time in Unix milliseconds of a recovery that the second release made in this folder, or 0.
// That release kept a backup's notes when it recovered, and those name files that the folder never had.
func (r *Replica) oldRecovery() (at int64) {
	if data := r.tx.Optional(atticBeganKey); data != nil {
		if format.DecodeStored(data, &at) != nil {
			r.tx.Fail(kv.ErrDamaged)
		}
		return at
	}
	if self := r.trust.Self(); !r.backup && self != nil && self.Admission != nil && self.Admission.Author == r.trust.Roster().Paper.ID {
		return self.Admission.Time
	}
	return 0
}

// keepOldRecovery is called before the device changes its identity, after which its admission no longer tells.
func (r *Replica) keepOldRecovery(at int64) { r.tx.Put(kv.Meta, atticBeganKey, format.Encode(at)) }

// atticBegan returns the time of oldRecovery, unless the folder has attic files from before it.
func (r *Replica) atticBegan(listed []string) (began time.Time) {
	at := r.oldRecovery()
	if at == 0 {
		return time.Time{}
	}
	began = time.UnixMilli(at).Truncate(time.Second)
	for _, name := range listed {
		if made, err := attic.FileTime(name); err == nil && made.Before(began) {
			return time.Time{}
		}
	}
	return began
}

// AtticToRead takes the names of the folder's attic files, and returns those that Vanished is to be given, oldest
// first. It adds those that the folder has lost, so that they count as damaged.
func (r *Replica) AtticToRead(listed []string) []string {
	ended := r.line().Ended
	names := slices.DeleteFunc(slices.Clone(listed), func(name string) bool { return slices.Contains(ended, name) })
	began := r.atticBegan(listed)
	for _, e := range r.attic.Files() {
		if made, err := attic.FileTime(e.Name); err != nil || made.After(began) {
			names = append(names, e.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *Replica) expireAttic() {
	r.attic.Date()
	if r.atticAwaitsAgreement() {
		r.waiting = true
		return
	}
	surely, _ := r.attic.TimeBounds()
	expired := func(e attic.File) bool { return e.Expired(r.state.Age, surely) }
	for _, e := range r.attic.Files() {
		if expired(e) {
			r.forgetPurgesOf(e.Age)
		}
	}
	r.dropFromAttic(expired)
	r.waiting = r.waiting || r.attic.Lasts() > 0
}

func (r *Replica) dropFromAttic(drop func(attic.File) bool) {
	if r.attic.ExpireFiles(drop) {
		r.dropChunks()
	}
}
