package erase

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
)

// Whatever is erased first goes to the attic: files that only the paper key opens, kept for AtticFor. So a
// thief's purge can be undone. Attachments stay where they are meanwhile, since their keys go to the attic.

var (
	// AtticBeganKey holds what OldRecovery returned when the device last changed its identity.
	AtticBeganKey = []byte("attic began")
	// AtticKeys describe files that a backup does not hold, and so stay out of it.
	AtticKeys = [][]byte{checkpoint.AtticKey, AtticBeganKey, checkpoint.AtticDatesKey, PurgesKey, purgesReadKey, keptKey}
)

// atticHasRoomFor reports whether all that erasing to a checkpoint has yet to put in the attic fits on the disk.
// If not, the erasing waits, since a write that fails takes the rest of its transaction with it.
func (er *Eraser) atticHasRoomFor(k *checkpoint.Checkpoint) bool {
	if er.local.AtticRoom == nil {
		return true
	}
	const perRevision, perRef = 512, 64
	size, set, final := 0, er.checkpoints.SetOf(k), er.horizon.Finality()
	var pieces []format.Hash
	for _, n := range er.local.Graph.Log() {
		if set.Has(n.Ref) && !n.Kind.IsAct() && !final.Has(n.Ref) && er.attic.FileAhead(n.Hash) < 0 {
			size += perRevision + n.Size + perRef*(len(n.Parents)+len(n.Chunks))
		}
	}
	for _, seal := range er.horizon.SealsIn(set) {
		pieces = append(pieces, seal.Essential...)
	}
	for _, earlier := range er.checkpoints.All() {
		if er.checkpoints.Supersedes(k, earlier) && final.Spares(earlier) {
			size, pieces = size+perRevision+perRef*(len(earlier.Parents)+len(earlier.Chunks)+len(earlier.Indexed)), append(pieces, earlier.SnapshotChunks()...)
		}
	}
	for _, h := range er.attic.StoredBesides(k, pieces) {
		if er.attic.FileAhead(h) < 0 {
			size += er.chunks.Size(h)
		}
	}
	room := er.local.AtticRoom()
	for _, file := range er.tx.Peek().Attic {
		room -= int64(len(file.Data))
	}
	fits := size == 0 || int64(size) <= room
	er.timeline.WaitIf(!fits)
	return fits
}

func (er *Eraser) LoadAttic() error {
	er.horizon.loadLine()
	if er.local.Backup {
		for _, key := range AtticKeys {
			er.tx.Put(kv.Meta, key, nil) // Backups of release 0.4.0 have them.
		}
		return nil
	}
	return er.attic.Load()
}

// KeepsInAttic reports whether a txn.AtticFile is still to be kept. One that the store has no
// note of, as after a crash or a restore, goes by the time in its name.
func (er *Eraser) KeepsInAttic(name string) bool {
	if slices.Contains(er.horizon.Stored().Ended, name) {
		return false
	}
	made, err := checkpoint.AtticFileTime(name)
	recent := err != nil || time.UnixMilli(er.local.Wall).Sub(made).Abs() < checkpoint.AtticKeptFor
	return recent || slices.ContainsFunc(er.attic.Files(), func(e checkpoint.AtticFile) bool { return e.Name == name })
}

// OldRecovery returns the time in Unix milliseconds of a recovery that release 0.4.0 made in this folder, or 0.
// That release kept a backup's notes when it recovered, and those name files that the folder never had.
func (er *Eraser) OldRecovery() (at int64) {
	if data := er.tx.Optional(AtticBeganKey); data != nil {
		if format.DecodeStored(data, &at) != nil {
			er.tx.Fail(kv.ErrDamaged)
		}
		return at
	}
	if self := er.trust.Self(); !er.local.Backup && self != nil && self.Admission != nil && self.Admission.Author == er.trust.Roster().Paper.ID {
		return self.Admission.Time
	}
	return 0
}

// KeepOldRecovery is called before the device changes its identity, after which its admission no longer tells.
func (er *Eraser) KeepOldRecovery(at int64) { er.tx.Put(kv.Meta, AtticBeganKey, format.Encode(at)) }

// atticBegan returns the time of OldRecovery, unless the folder has attic files from before it.
func (er *Eraser) atticBegan(listed []string) (began time.Time) {
	at := er.OldRecovery()
	if at == 0 {
		return time.Time{}
	}
	began = time.UnixMilli(at).Truncate(time.Second)
	for _, name := range listed {
		if made, err := checkpoint.AtticFileTime(name); err == nil && made.Before(began) {
			return time.Time{}
		}
	}
	return began
}

// AtticToRead takes the names of the folder's attic files, and returns those that Vanished is to be given, oldest
// first. It adds those that the folder has lost, so that they count as damaged.
func (er *Eraser) AtticToRead(listed []string) []string {
	ended := er.horizon.Stored().Ended
	names := slices.DeleteFunc(slices.Clone(listed), func(name string) bool { return slices.Contains(ended, name) })
	began := er.atticBegan(listed)
	for _, e := range er.attic.Files() {
		if made, err := checkpoint.AtticFileTime(e.Name); err != nil || made.After(began) {
			names = append(names, e.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (er *Eraser) ExpireAttic() {
	er.attic.Date()
	if er.atticWaits() {
		er.timeline.WaitIf(true)
		return
	}
	surely, _ := er.attic.TimeBounds()
	expired := func(e checkpoint.AtticFile) bool { return e.Expired(er.timeline.Age(), surely) }
	for _, e := range er.attic.Files() {
		if expired(e) {
			er.horizon.forgetPurgesOf(e.Age)
		}
	}
	er.dropFromAttic(expired)
	er.timeline.WaitIf(er.attic.Lasts() > 0)
}

// atticWaits also holds while the owner has yet to answer the alarm which says that only the attic may have some edits.
func (er *Eraser) atticWaits() bool {
	unanswered := func(f *findings.Finding) bool { return findings.IsErasedEarly(f) && !f.Acknowledged }
	return er.local.EarlierErasing == nil && er.findings.Any(unanswered) || er.atticAwaitsAgreement()
}

func (er *Eraser) dropFromAttic(drop func(checkpoint.AtticFile) bool) {
	if er.attic.ExpireFiles(drop) {
		er.wanted.DropChunks()
	}
}

// AtticIsDue reports whether a peer's word lets an entry be dated or ended.
func (er *Eraser) AtticIsDue() bool {
	if len(er.attic.Files()) == 0 {
		return false
	}
	surely, now := er.attic.TimeBounds()
	expired := func(e checkpoint.AtticFile) bool { return e.Expired(er.timeline.Age(), surely) }
	return now != 0 && (slices.ContainsFunc(er.attic.Files(), checkpoint.AtticFile.Undated) || slices.ContainsFunc(er.attic.Files(), expired) && !er.atticWaits())
}
