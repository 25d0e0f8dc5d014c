// Package replica is one device's copy of one vault. It decides what is accepted, stored, signed and
// shown as synced, so Keystead's promises of safety rest on this package and those below it. It has no
// timer and knows no path: it is given letters and commands, and reports what changed.
//
// Changes gather in memory until Commit. The caller must make those writes durable before it sends
// anything that the replica has signed, or tells the app.
//
// A Replica is not safe for concurrent use. After a failed write, or an error from Commit, discard it.
package replica

import (
	"errors"
	"io"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/editions"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/lineage"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/seals"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Errors that callers can tell apart.
var (
	ErrLocked    = errors.New("the vault is locked")
	ErrNotPaired = errors.New("this device is no longer paired")
	ErrJoining   = errors.New("this device has not received the whole vault yet")
	ErrNotFound  = records.ErrNotFound
)

// Config is everything that a Replica takes from outside.
type Config struct {
	Disk kv.Disk
	// Room says how many more bytes of attachments the disk should take. If it is nil, there is no limit.
	Room func() int64
	// AtticRoom is the same for a new file in the attic.
	AtticRoom func() int64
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
	// MaxListed replaces the number of chunks of attachments that a checkpoint can list, with a lower one.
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
	// Reach goes into statements: how far down the ranks of servers the device has had to go.
	Reach uint8
	// Release goes into letters: the name and version of the program.
	Release string

	cfg   Config
	tx    *txn.Tx
	local *local.Store

	self   keys.Identity
	backup bool // self is the device that wrote a backup, not this one
	link   *crypt.Link
	post   *crypt.Post
	secret crypt.Secret
	state  state

	counter uint64 // no statement has had a higher one
	resumed uint64 // see Resumed
	said    *format.SignedStatement
	leapt   bool // its counter has had to leap since the device started
	copyWatch

	changes      uint64 // counts changes to what is held
	trust        *trust.Acts
	unenacted    []*format.Revision
	carriedEdits []carriedEdit
	grants       keys.Grants
	onPaper      map[format.KeyID]bool // the answer of paperKeys
	peers        *peers.List
	hints        []format.Ref
	findings     *findings.List
	waiting      bool   // a checkpoint waits for its time
	room         *int64 // what this transaction has left for attachments; nil until measured
	wasInformed  bool   // at the last Upkeep

	checkpoints   *checkpoint.Set
	owesGivenUp   bool              // it has edits that the active checkpoints lack, as of the last search
	owesOldValues bool              // it has old values that they lack, likewise
	confirmed     *agreement.Ledger // nil until ledger has read it
	editions      *editions.Lists
	attic         *attic.Attic
	oldLine       []byte // the value of oldFinalKey
	savedAge      int64

	old     oldHistory
	seals   *seals.Reader
	lineage *lineage.Cuts

	chunks          *chunks.Set
	awaitedEditions []format.Hash // the missing chunks that are server lists
	revived         []format.Hash // the answer of RevivedAttachments
	lastOutlook     outlook       // at the last Upkeep

	aside aside

	unlocked
}

// unlocked is what only the passphrase releases.
type unlocked struct {
	author     *crypt.Author
	keys       keys.Ring
	writeKey   *format.KeyID
	records    *records.State // nil until needed
	shown      shownRecords   // see unfinished.go
	saving     []byte         // the plaintext of the edit being saved
	unreadable int            // edits of paired devices whose key has not arrived
	// purging says of some stored edits whether they have a purge, to spare reading them again.
	purging map[format.Hash]bool
	glance  glance
}

// New returns an empty replica. Call Load, LoadBackup, Create or Join before anything else.
func New(cfg Config) *Replica {
	if cfg.Seal == nil {
		cfg.Seal = crypt.SealTo
	}
	if cfg.CheckpointEvery == 0 {
		cfg.CheckpointEvery = checkpointEvery
	}
	if cfg.MaxListed == 0 {
		cfg.MaxListed = checkpoint.MaxIndexChunks * checkpoint.PerIndexChunk
	}
	if cfg.SpineSpan == 0 {
		cfg.SpineSpan = history.Span
	}
	store := local.New(cfg.Disk)
	r := &Replica{cfg: cfg, local: store, tx: store.Tx, chunks: store.Chunks}
	r.findings = findings.NewList(store)
	r.trust = trust.NewActs(store, r.findings)
	r.seals = seals.NewReader(store, r.trust)
	r.peers = peers.NewList(store, r.trust, r.seals)
	r.checkpoints = checkpoint.NewSet(store, r.findings, r.trust, r.seals, r.peers, cfg.SpineSpan)
	r.attic = attic.New(store, r.trust, r.peers, r.checkpoints, r.age, cfg.Seal)
	r.lineage = lineage.NewCuts(store, r.trust, r.seals, r.peers, r.checkpoints, func() bool { return r.backup })
	r.editions = editions.NewLists(store, r.trust, r.peers, r.age)
	r.state.makeMaps()
	r.tx.Mark(txn.Statement | txn.Upkeep)
	r.aside.hurried = true // One that is only read, such as a backup's, has no driver.
	r.Tick()
	return r
}

// Tick reads the time of day. The owner's commands do so by themselves.
func (r *Replica) Tick() {
	r.local.Wall = r.cfg.Wall()
	r.growOlder()
}

// MustWrite reports whether Commit has something to write, whatever it is told.
func (r *Replica) MustWrite() bool { return r.tx.MustWrite() || r.chunks.MustSaveSpares() }

// Commit hands over what has changed. With all, that includes what the Observer was told is Unsaved.
func (r *Replica) Commit(all bool) (Transaction, error) {
	r.tx.Written()
	if r.review(); r.tx.Has(txn.Status) {
		r.reportCutEdits()
	}
	r.local.Graph.Release()
	if r.MustWrite() {
		r.chunks.SaveSpares()
	}
	if all || r.MustWrite() {
		r.saveState()
	}
	batch, err := r.tx.Commit()
	out := Transaction{Batch: batch, Findings: r.findings.TakeRaised()}
	r.room, r.aside.hurried = nil, false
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
func (r *Replica) Changes() uint64 { return r.changes }

// Position returns the last position used in the log.
func (r *Replica) Position() uint64 { return r.state.Pos }

// HomeSecret returns the secret that every member, past or present, knows.
func (r *Replica) HomeSecret() crypt.Secret { return r.secret }

// PairSecret returns the secret that only this device and a peer share.
func (r *Replica) PairSecret(p *Peer) (crypt.Secret, error) { return r.post.Shared(p.LinkDH) }
