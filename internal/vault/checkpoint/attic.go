package checkpoint

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Attic is the files that a store has note of. It puts each change into the store's transaction.
type Attic struct {
	local       *local.Store
	peers       *peers.List
	checkpoints *Set
	trust       *trust.Acts
	age         func() int64
	seal        crypt.SealFunc

	// SteppedBack reports whether the clock is behind an earlier reading. Two such clocks can agree, as after a power cut.
	SteppedBack func() bool

	files []AtticFile
	ahead ahead
}

// Files returns the notes, oldest first. The caller must not change them.
func (at *Attic) Files() []AtticFile { return at.files }

// AtticKeptFor is how long erased history can be brought back with the paper key.
const AtticKeptFor = 30 * local.Day

const AtticTime = "20060102T150405Z"

// AtticKey holds the list of files.
var AtticKey = []byte("attic")

// AtticFile is what the store remembers of a txn.AtticFile.
type AtticFile struct {
	_           struct{} `cbor:",toarray"`
	Name        string
	Age         int64 // the store's, when its time began
	Attachments []format.Hash
	// Date is that moment in Unix milliseconds, or 0 if it has yet to be noted. It is stored apart.
	Date int64 `cbor:"-"`
}

// NotYet is the Age of a floor, whose time begins when a checkpoint takes its place.
const NotYet = math.MinInt64

// Erasure gathers what one transaction erases.
type Erasure struct {
	Parts       [][]kv.Write
	size        int // of the last part
	Attachments []format.Hash
}

func (e *Erasure) Add(t kv.Table, key, value []byte) {
	const partSize, overhead = 1 << 20, 64
	if e.Parts == nil || e.size > partSize {
		e.Parts, e.size = append(e.Parts, nil), 0
	}
	last := &e.Parts[len(e.Parts)-1]
	*last, e.size = append(*last, kv.Write{Table: t, Key: key, Value: value}), e.size+len(value)+overhead
}

func (at *Attic) AddRevision(e *Erasure, n *history.Node) {
	e.Add(kv.Log, kv.PosKey(n.Pos), at.local.Tx.Get(kv.Log, kv.PosKey(n.Pos)))
	e.Add(kv.Bodies, kv.PosKey(n.Pos), at.local.Body(n))
	if n.Kind == format.Edit {
		e.Attachments = append(e.Attachments, n.Chunks...)
	}
}

// AddCheckpoint returns the chunks of the snapshot, which the caller must add.
func (at *Attic) AddCheckpoint(e *Erasure, k *Checkpoint) []format.Hash {
	e.Add(kv.Checkpoints, kv.PosKey(k.Pos), at.local.Tx.Get(kv.Checkpoints, kv.PosKey(k.Pos)))
	e.Attachments = append(e.Attachments, k.Attachments()...)
	return k.SnapshotChunks()
}

// StoredBesides returns those of some pieces that are stored, and are not in a checkpoint's snapshot.
func (at *Attic) StoredBesides(k *Checkpoint, pieces []format.Hash) []format.Hash {
	own := make(map[format.Hash]bool, k.Op.Snapshot)
	for _, h := range k.SnapshotChunks() {
		own[h] = true
	}
	return at.local.StoredOf(slices.DeleteFunc(pieces, func(h format.Hash) bool { return own[h] }))
}

func atticContext(vault format.Hash) format.Hash { return format.Sum("attic", vault[:]) }

func (at *Attic) Store(e *Erasure) { at.StoreFrom(e, at.age()) }

func (at *Attic) StoreFrom(e *Erasure, age int64) {
	if e.Parts == nil {
		return
	}
	var sealed [][]byte
	for _, part := range e.Parts {
		data, err := at.seal(at.trust.Roster().Paper.Identity, atticContext(at.local.Vault), format.Encode(part))
		at.local.Tx.Fail(err)
		sealed = append(sealed, data)
	}
	file := txn.AtticFile{Data: append([]byte{format.Version}, format.Encode(sealed)...)}
	file.Name = time.UnixMilli(at.local.Wall).UTC().Format(AtticTime) + nameEnding(file.Data)
	at.local.Tx.AddToAttic(file)
	at.files = append(at.files, AtticFile{Name: file.Name, Age: age, Attachments: e.Attachments})
	at.Save()
}

func nameEnding(data []byte) string { return fmt.Sprintf("-%.16s", format.Sum("attic file", data)) }

// IsSoundAtticFile reports whether a file is what its name says. That needs no key.
func IsSoundAtticFile(file txn.AtticFile) bool {
	return strings.HasSuffix(file.Name, nameEnding(file.Data))
}

func (at *Attic) Save() {
	at.local.Tx.Put(kv.Meta, AtticKey, format.Encode(at.files))
	at.saveAtticDates()
	at.local.Tx.Mark(txn.Status)
}

// ReleaseFloor starts the time of any floor.
func (at *Attic) ReleaseFloor() {
	for i, e := range at.files {
		if e.Age == NotYet {
			at.files[i].Age = at.age()
			at.Save()
		}
	}
}

// OpenAtticFile returns what a txn.AtticFile holds. With an error, that is the parts that are sound.
func OpenAtticFile(vault format.Hash, paper *crypt.Author, data []byte) (erased []kv.Write, err error) {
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

// Load reads the notes of the files.
func (at *Attic) Load() error {
	data, err := at.local.Tx.Stored().Get(kv.Meta, AtticKey)
	if data != nil && format.DecodeStored(data, &at.files) != nil {
		return kv.ErrDamaged
	}
	dates := at.atticDates()
	for i, e := range at.files {
		at.files[i].Date = dates[e.Name]
	}
	return err
}

func AtticFileTime(name string) (time.Time, error) {
	stamp, _, _ := strings.Cut(name, "-")
	return time.Parse(AtticTime, stamp)
}

// Lasts returns how much longer the attic will hold anything that was erased, or 0 if it holds nothing.
func (at *Attic) Lasts() (left time.Duration) {
	surely, _ := at.TimeBounds()
	for _, e := range at.files {
		if e.Age != NotYet {
			left = max(left, e.left(at.age(), surely), time.Minute)
		}
	}
	return left
}

// ExpireFiles has the host delete the files that drop picks, and reports whether there were any.
func (at *Attic) ExpireFiles(drop func(AtticFile) bool) bool {
	if !slices.ContainsFunc(at.files, drop) {
		return false
	}
	for _, e := range at.files {
		if drop(e) {
			at.local.Tx.Expire(e.Name)
			at.local.Tx.MarkIf(e.Attachments != nil, txn.Erased)
		}
	}
	at.files = slices.DeleteFunc(at.files, drop)
	at.Save()
	return true
}

// NoteFile adds a file that the folder has already. The caller must Save.
func (at *Attic) NoteFile(e AtticFile) { at.files = append(at.files, e) }

// StoredOutside returns those of some attachments that are stored and that a checkpoint does not name. Its
// own go to the attic with it in turn. Whatever else names one may leave without passing through there.
func (at *Attic) StoredOutside(k *Checkpoint, attachments []format.Hash) []format.Hash {
	return slices.DeleteFunc(at.local.StoredOf(attachments), k.Names)
}
