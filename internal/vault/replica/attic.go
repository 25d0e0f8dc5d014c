package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/txn"
)

// Whatever is erased first goes to the attic: files that only the paper key opens, kept for AtticFor. So a
// thief's purge can be undone. Attachments stay where they are meanwhile, since their keys go to the attic.

// AtticFor is how long erased history can be brought back with the paper key.
const AtticFor = 30 * local.Day

const atticTime = "20060102T150405Z"

// atticKey holds the list of files.
var atticKey = []byte("attic")

var (
	// atticBeganKey holds what oldRecovery returned when the device last changed its identity.
	atticBeganKey = []byte("attic began")
	// atticKeys describe files that a backup does not hold, and so stay out of it.
	atticKeys = [][]byte{atticKey, atticBeganKey, atticDatesKey, purgesKey, readKey}
)

// atticEntry is what the store remembers of a txn.AtticFile.
type atticEntry struct {
	_           struct{} `cbor:",toarray"`
	Name        string
	Age         int64 // the store's, when its time began
	Attachments []format.Hash
	// Date is that moment in Unix milliseconds, or 0 if it has yet to be noted. It is stored apart.
	Date int64 `cbor:"-"`
}

// notYet is the Age of a floor, whose time begins when a checkpoint takes its place.
const notYet = math.MinInt64

// erasure gathers what one transaction erases.
type erasure struct {
	parts       [][]kv.Write
	size        int // of the last part
	attachments []format.Hash
}

func (e *erasure) add(t kv.Table, key, value []byte) {
	const partSize, overhead = 1 << 20, 64
	if e.parts == nil || e.size > partSize {
		e.parts, e.size = append(e.parts, nil), 0
	}
	last := &e.parts[len(e.parts)-1]
	*last, e.size = append(*last, kv.Write{Table: t, Key: key, Value: value}), e.size+len(value)+overhead
}

func (r *Replica) addRevision(e *erasure, n *history.Node) {
	e.add(kv.Log, kv.PosKey(n.Pos), r.tx.Get(kv.Log, kv.PosKey(n.Pos)))
	e.add(kv.Bodies, kv.PosKey(n.Pos), r.local.Body(n))
	if n.Kind == format.Edit {
		e.attachments = append(e.attachments, n.Chunks...)
	}
}

// addCheckpoint returns the chunks of the snapshot, which the caller must add.
func (r *Replica) addCheckpoint(e *erasure, k *checkpoint.Checkpoint) []format.Hash {
	e.add(kv.Checkpoints, kv.PosKey(k.Pos), r.tx.Get(kv.Checkpoints, kv.PosKey(k.Pos)))
	e.attachments = append(e.attachments, k.Attachments()...)
	return k.SnapshotChunks()
}

// atticHasRoomFor reports whether all that erasing to a checkpoint would put in the attic fits on the disk.
// If not, the erasing waits, since a write that fails takes the rest of its transaction with it.
func (r *Replica) atticHasRoomFor(k *checkpoint.Checkpoint) bool {
	if r.cfg.AtticRoom == nil {
		return true
	}
	const perRevision, perRef = 512, 64
	size, set, final := 0, r.checkpoints.SetOf(k), r.finality()
	var pieces []format.Hash
	for _, n := range r.local.Graph.Log() {
		if set.Has(n.Ref) && !n.Kind.IsAct() && !final.has(n.Ref) {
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
	for _, h := range r.storedBesides(k, pieces) {
		size += r.chunks.Size(h)
	}
	room := r.cfg.AtticRoom()
	for _, file := range r.tx.Peek().Attic {
		room -= int64(len(file.Data))
	}
	fits := size == 0 || int64(size) <= room
	r.waiting = r.waiting || !fits
	return fits
}

// storedBesides returns those of some pieces that are stored, and are not in a checkpoint's snapshot.
func (r *Replica) storedBesides(k *checkpoint.Checkpoint, pieces []format.Hash) []format.Hash {
	own := make(map[format.Hash]bool, k.Op.Snapshot)
	for _, h := range k.SnapshotChunks() {
		own[h] = true
	}
	return r.local.StoredOf(slices.DeleteFunc(pieces, func(h format.Hash) bool { return own[h] }))
}

func atticContext(vault format.Hash) format.Hash { return format.Sum("attic", vault[:]) }

func (r *Replica) storeInAttic(e *erasure) { r.storeInAtticFrom(e, r.state.Age) }

func (r *Replica) storeInAtticFrom(e *erasure, age int64) {
	if e.parts == nil {
		return
	}
	var sealed [][]byte
	for _, part := range e.parts {
		data, err := r.cfg.Seal(r.trust.Roster().Paper.Identity, atticContext(r.self.Vault), format.Encode(part))
		r.tx.Fail(err)
		sealed = append(sealed, data)
	}
	file := txn.AtticFile{Data: append([]byte{format.Version}, format.Encode(sealed)...)}
	file.Name = fmt.Sprintf("%s-%.16s", time.UnixMilli(r.local.Wall).UTC().Format(atticTime), format.Sum("attic file", file.Data))
	r.tx.AddToAttic(file)
	r.attic = append(r.attic, atticEntry{Name: file.Name, Age: age, Attachments: e.attachments})
	r.saveAttic()
}

func (r *Replica) saveAttic() {
	r.tx.Put(kv.Meta, atticKey, format.Encode(r.attic))
	r.saveAtticDates()
	r.tx.Mark(txn.Status)
}

// releaseFloor starts the time of any floor.
func (r *Replica) releaseFloor() {
	for i, e := range r.attic {
		if e.Age == notYet {
			r.attic[i].Age = r.state.Age
			r.saveAttic()
		}
	}
}

// openAttic returns what a txn.AtticFile holds. With an error, that is the parts that are sound.
func openAttic(vault format.Hash, paper *crypt.Author, data []byte) (erased []kv.Write, err error) {
	if len(data) == 0 || data[0] != format.Version {
		return nil, format.ErrMalformed
	}
	var sealed [][]byte
	if err := format.Decode(data[1:], &sealed); err != nil {
		return nil, err
	}
	for _, data := range sealed {
		var part []kv.Write
		data, failure := paper.Open(atticContext(vault), data)
		if failure == nil {
			failure = format.Decode(data, &part)
		}
		erased, err = append(erased, part...), cmp.Or(err, failure)
	}
	return erased, err
}

func (r *Replica) loadAttic() error {
	r.oldLine = r.tx.Optional(oldFinalKey)
	if r.backup {
		for _, key := range atticKeys {
			r.tx.Put(kv.Meta, key, nil) // Backups of the second release have them.
		}
		return nil
	}
	return r.loadFiles()
}

// loadFiles reads the notes of the files.
func (r *Replica) loadFiles() error {
	data, err := r.tx.Stored().Get(kv.Meta, atticKey)
	if data != nil && format.DecodeStored(data, &r.attic) != nil {
		return kv.ErrDamaged
	}
	dates := r.atticDates()
	for i, e := range r.attic {
		r.attic[i].Date = dates[e.Name]
	}
	return err
}

// KeepsInAttic reports whether a txn.AtticFile is still to be kept. One that the store has no
// note of, as after a crash or a restore, goes by the time in its name.
func (r *Replica) KeepsInAttic(name string) bool {
	if slices.Contains(r.line().Ended, name) {
		return false
	}
	made, err := atticFileTime(name)
	recent := err != nil || time.UnixMilli(r.local.Wall).Sub(made).Abs() < AtticFor
	return recent || slices.ContainsFunc(r.attic, func(e atticEntry) bool { return e.Name == name })
}

func atticFileTime(name string) (time.Time, error) {
	stamp, _, _ := strings.Cut(name, "-")
	return time.Parse(atticTime, stamp)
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
		if made, err := atticFileTime(name); err == nil && made.Before(began) {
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
	for _, e := range r.attic {
		if made, err := atticFileTime(e.Name); err != nil || made.After(began) {
			names = append(names, e.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AtticLasts returns how much longer the attic will hold anything that was erased, or 0 if it holds nothing.
func (r *Replica) AtticLasts() (left time.Duration) {
	surely, _ := r.timeBounds()
	for _, e := range r.attic {
		if e.Age != notYet {
			left = max(left, e.left(r.state.Age, surely), time.Minute)
		}
	}
	return left
}

func (r *Replica) expireAttic() {
	r.dateAttic()
	if r.atticAwaitsAgreement() {
		r.waiting = true
		return
	}
	surely, _ := r.timeBounds()
	expired := func(e atticEntry) bool { return e.expired(r.state.Age, surely) }
	for _, e := range r.attic {
		if expired(e) {
			r.forgetPurgesOf(e.Age)
		}
	}
	r.dropFromAttic(expired)
	r.waiting = r.waiting || r.AtticLasts() > 0
}

func (r *Replica) dropFromAttic(drop func(atticEntry) bool) {
	if r.expireFiles(drop) {
		r.dropChunks()
	}
}

// expireFiles has the host delete the files that drop picks, and reports whether there were any.
func (r *Replica) expireFiles(drop func(atticEntry) bool) bool {
	if !slices.ContainsFunc(r.attic, drop) {
		return false
	}
	for _, e := range r.attic {
		if drop(e) {
			r.tx.Expire(e.Name)
			r.tx.MarkIf(e.Attachments != nil, txn.Erased)
		}
	}
	r.attic = slices.DeleteFunc(r.attic, drop)
	r.saveAttic()
	return true
}

// noteFile adds a file that the folder has already. The caller must Save.
func (r *Replica) noteFile(e atticEntry) { r.attic = append(r.attic, e) }
