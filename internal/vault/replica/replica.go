// Package replica is one device's copy of one vault. It decides what is accepted, stored, signed and
// shown as synced, so Keystead's promises of safety rest on this package and those below it. It has no
// timer and knows no path: it is given letters and commands, and reports what changed.
//
// Each rule is in a part of its own (parts.go). What is left here is the device's keys, and the order in which the parts
// hear of a letter, a revision or an act. A new rule belongs in a part.
//
// Changes gather in memory until Commit. The caller must make those writes durable before it sends
// anything that the replica has signed, or tells the app.
//
// A Replica is not safe for concurrent use. After a failed write, or an error from Commit, discard it.
package replica

import (
	"crypto/ed25519"
	"io"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/migrate"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Errors that callers can tell apart.
var (
	ErrLocked    = local.ErrLocked
	ErrNotPaired = local.ErrNotPaired
	ErrJoining   = local.ErrJoining
	ErrNotFound  = records.ErrNotFound
)

// Config is everything that a Replica takes from outside.
type Config struct {
	Disk kv.Disk
	// Room says how many more bytes of attachments the disk should take. If it is nil, there is no limit.
	Room func() int64
	// AtticRoom is the same for a new file in the attic.
	AtticRoom func() int64
	// Audit reads the store's file again for damage, and ReadAttic returns a file of the attic. Either may be nil.
	Audit     func() error
	ReadAttic func(name string) ([]byte, error)
	// Wall is the time of day in Unix milliseconds, which may be wrong or jump.
	Wall     func() int64
	Rand     io.Reader
	Observer Observer
	// Seal replaces crypt.SealTo.
	Seal crypt.SealFunc
	// Beacon, unless zero, promises peers a statement that often.
	Beacon time.Duration
	// CheckpointEvery replaces the least number of edits between checkpoints.
	CheckpointEvery int
	// EarlierErasing, if it is set, decides in place of agreement whether to erase to a checkpoint of some age, which is then
	// not agreed. Only tests set it, to reach the states that a release with a timeout has left in stores.
	// See journal/erasing-by-agreement.md.
	EarlierErasing func(k format.Hash, age time.Duration, used bool) bool
	// SpineSpan replaces history.Span. All devices of a vault must have the same.
	SpineSpan uint64
	// MaxListed replaces the number of chunks of attachments that a checkpoint can list, with a lower one. It bounds those of a snapshot too.
	MaxListed int
	// AsideFrom is the size in bytes of history and snapshots from which long work is left to NextWork. Zero means never.
	AsideFrom int
}

// Transaction is what has changed since the last Commit.
type Transaction struct {
	txn.Batch
	Findings []findings.Finding // those that are new
}

// Replica is one device's copy of one vault.
type Replica struct {
	views

	cfg Config

	self  *keys.Own
	link  *crypt.Link
	state state

	slotKeys map[slotName]ed25519.PrivateKey

	unenacted   []*format.Revision
	wasInformed bool            // at the last Upkeep
	lastOutlook peering.Outlook // at the last Upkeep

	followed     format.DeviceID // the keys for which followKeys has run
	backupFolder string
	askedAs      format.DeviceID // the keys for which askOfRenames has run
	damage       damage
	readParts    PartReader
	vouches      map[format.DeviceID]vouch

	unlocked

	// The parts, the lowest first. See connectParts.
	tx          *txn.Tx
	local       *local.Store
	chunks      *local.ChunkSet
	findings    *findings.List
	trust       *trust.Acts
	seals       *trust.Seals
	peers       *peers.List
	checkpoints *checkpoint.Set
	attic       *checkpoint.Attic
	lineage     *checkpoint.Lineage
	editions    *servers.Editions
	timeline    *timeline.Timeline
	access      *content.Access
	carried     *carried.List
	gate        *mail.Gate
	places      *servers.Places
	envelopes   *letters.Envelopes
	boxes       *servers.Boxes
	unread      *servers.Unread
	strangers   *letters.Strangers
	basis       *content.Basis
	unfinished  *content.Unfinished
	current     *content.Current
	wanted      *wanted.Chunks
	readback    *wanted.Readback
	contact     *peering.Contact
	joining     *peering.Joining
	branches    *mail.Branches
	alarms      *peering.Alarms
	rollback    *peering.Rollback
	statements  *peering.Statements
	reader      *content.Replayer
	horizon     *erase.Horizon
	checker     *compaction.Checker
	acks        *peering.Acks
	offers      *letters.Offers
	removals    *removal.Drafter
	listener    *peering.Listener
	letters     *letters.Writer
	meeting     *letters.Meeting
	status      *status.Reporter
	auditor     *recovery.Auditor
	eraser      *erase.Eraser
	past        *erase.Past
	rejoiner    *recovery.Rejoiner
	repairer    *repair.Repairer
	summaries   *compaction.Writer
	background  *compaction.Background
	migrator    *migrate.Migrator
}

// unlocked is what only the passphrase releases.
type unlocked struct {
	author   *crypt.Author
	keys     keys.Ring
	writeKey *format.KeyID
	saving   []byte // the plaintext of the edit being saved
}

// New returns an empty replica. Call Load, LoadBackup, Create or Join before anything else.
func New(cfg Config) *Replica {
	if cfg.Seal == nil {
		cfg.Seal = crypt.SealTo
	}
	if cfg.CheckpointEvery == 0 {
		cfg.CheckpointEvery = compaction.DefaultEvery
	}
	if cfg.MaxListed == 0 {
		cfg.MaxListed = checkpoint.MaxIndexChunks * checkpoint.PerIndexChunk
	}
	if cfg.SpineSpan == 0 {
		cfg.SpineSpan = history.Span
	}
	store := local.New(cfg.Disk)
	r := &Replica{cfg: cfg, local: store, tx: store.Tx, chunks: store.Chunks, self: keys.NewOwn(store.Tx, cfg.Rand)}
	store.Standing = &r.state.Standing
	store.Settings = local.Settings{
		Room: cfg.Room, AtticRoom: cfg.AtticRoom, EarlierErasing: cfg.EarlierErasing, CheckpointEvery: cfg.CheckpointEvery,
		SpineSpan: cfg.SpineSpan, MaxListed: cfg.MaxListed, AsideFrom: cfg.AsideFrom, Rand: cfg.Rand, Seal: cfg.Seal,
	}
	r.connectParts()
	r.views = viewsOf(r)
	r.state.makeMaps()
	r.tx.Mark(txn.Statement | txn.Upkeep)
	r.background.Hurry() // One that is only read, such as a backup's, has no driver.
	r.Tick()
	return r
}

// Tick reads the time of day. The owner's commands do so by themselves.
func (r *Replica) Tick() {
	r.local.Wall = r.cfg.Wall()
	r.timeline.GrowOlder()
}

// MustWrite reports whether Commit has something to write, whatever it is told.
func (r *Replica) MustWrite() bool { return r.tx.MustWrite() || r.chunks.MustSaveSpares() }

// Commit hands over what has changed. With all, that includes what the Observer was told is Unsaved.
func (r *Replica) Commit(all bool) (Transaction, error) {
	r.tx.Written()
	if r.review(); r.tx.Has(txn.Status) {
		r.unfinished.ReportCutEdits()
	}
	r.local.Graph.Release()
	if r.MustWrite() {
		r.chunks.SaveSpares()
	}
	if all || r.MustWrite() {
		if r.statements.Last() != nil { // A device that has not spoken in this run may never do so.
			r.rollback.LeaseAhead()
		}
		r.findings.SaveResolved()
		r.saveState()
	}
	batch, err := r.tx.Commit()
	out := Transaction{Batch: batch, Findings: r.findings.TakeRaised()}
	r.wanted.ForgetRoom()
	r.background.EndHurry()
	return out, err
}

// Written says that the last Commit's writes are on disk. Any later change implies it.
func (r *Replica) Written() { r.tx.Written() }

// Err returns the first failure to read the disk. After one, the replica must be discarded.
func (r *Replica) Err() error { return r.tx.Err() }

// Vault returns the vault's ID.
func (r *Replica) Vault() format.Hash { return r.self.Vault }

// ID returns this device's ID.
func (r *Replica) ID() format.DeviceID { return r.local.ID }

// Roster returns the current membership. It is never changed in place.
func (r *Replica) Roster() *membership.Roster { return r.trust.Roster() }

// Graph returns the stored history, for reading.
func (r *Replica) Graph() *history.Graph { return r.local.Graph }

// Changes returns a number that rises whenever what the device holds changes.
func (r *Replica) Changes() uint64 { return r.local.Changes }

// Position returns the last position used in the log.
func (r *Replica) Position() uint64 { return r.state.Pos }

// NoteLooked says that this device has just read the mailboxes in which its peers would have left news.
func (r *Replica) NoteLooked() {
	r.state.Looked = r.local.Wall
	r.rollback.TrustPairings()
	r.cfg.Observer.Unsaved(false)
}

// Joining reports whether the device has yet to reach its sponsor's frontier.
func (r *Replica) Joining() bool { return r.state.Joining != nil }

// Since returns how long ago a time of day was, and is never negative.
func (r *Replica) Since(wall int64) time.Duration { return r.local.Since(wall) }

// Self returns this device as a member.
func (r *Replica) Self() *membership.Member { return r.trust.Self() }
