// Package core is one device's side of the protocol, with no I/O, clock or
// randomness of its own. A driver feeds it messages and commands, then calls
// Flush, makes the returned writes durable, and only then sends anything.
//
// Inputs only merge data and note what is owed. Flush decides what to send, so a
// burst of inputs costs one statement and one write.
//
// A Core is not safe for concurrent use. After a failed write, or an error from
// Flush, discard it and Open another.
package core

import (
	"errors"
	"io"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/records"
	"keystead.example/keystead/internal/wire"
)

// Errors that callers can tell apart.
var (
	ErrLocked    = errors.New("the vault is locked")
	ErrNotPaired = errors.New("this device is no longer paired")
	ErrJoining   = errors.New("this device has not received the whole vault yet")
	ErrNotFound  = records.ErrNotFound
)

// Config is everything that a Core takes from outside.
type Config struct {
	Disk kv.Disk
	// Wall is the time of day, which may be wrong or jump. Mono never goes back.
	Wall func() time.Time
	Mono func() time.Duration
	Rand io.Reader
	// Seal replaces crypt.SealTo.
	Seal crypt.SealFunc
	// AlwaysOn promises peers a beacon. NoServers ignores the server list.
	AlwaysOn, NoServers bool
	// CheckpointEvery replaces the least number of edits between checkpoints.
	CheckpointEvery int
	// TrailSteps replaces format.MaxTrailSteps with a lower number.
	TrailSteps int
}

// Send is a message to put on a path.
type Send struct {
	Path    wire.Path
	Message wire.Message
}

// Rejection records input that was refused. It holds no secret.
type Rejection struct {
	Path wire.Path // zero for a bundle
	Err  error
}

// Output is what the driver must do, in the order of its fields.
type Output struct {
	// Unverified says that Writes erase history on other members' word alone, so a
	// backup of the disk as it stands is worth keeping.
	Unverified bool
	Writes     []kv.Write
	// Scrub says that Writes replace data that should not linger in free space.
	Scrub bool
	Sends []Send
	Drop  []wire.Path
	// If Moved, Want lists the server paths to keep open and Meet the secrets of direct links.
	Moved bool
	Want  []wire.Path
	Meet  [][32]byte
	// Wake is how soon Flush must be called again.
	Wake time.Duration

	Changed, StatusChanged bool
	Findings               []Finding
	Rejections             []Rejection
	Trace                  labhook.Commit
}

// Core is one device's copy of one vault.
type Core struct {
	cfg Config
	out Output
	err error // the first failed read

	// Time is read once per input. Deadlines are on the monotonic clock, where zero means none.
	now, wake               time.Duration
	late, lateAt, starvedAt time.Duration
	wall                    int64

	self    identity
	backup  bool // self is the device that wrote a backup, not this one
	id      format.DeviceID
	link    *crypt.Link
	post    *crypt.Post
	secret  crypt.Secret
	state   state
	pending map[cell][]byte
	saveAt  time.Duration // when changes to state that nothing waits for are written

	graph       *history.Graph
	acts        map[format.Hash]*act
	unenacted   []*format.Revision
	checkpoints []*act
	orphans     []orphan
	roster      *membership.Roster
	peers       []*peer
	findings    []*Finding
	stock
	session
	unlocked
}

// unlocked is what only the passphrase releases.
type unlocked struct {
	author     *crypt.Author
	keys       crypt.Keyring
	writeKey   *format.KeyID
	records    *records.State // nil until needed
	saving     []byte         // the plaintext of the edit being saved
	unreadable int            // edits of paired devices whose key has not arrived
}

func newCore(cfg Config) *Core {
	if cfg.Seal == nil {
		cfg.Seal = crypt.SealTo
	}
	if cfg.CheckpointEvery == 0 {
		cfg.CheckpointEvery = checkpointEvery
	}
	if cfg.TrailSteps == 0 {
		cfg.TrailSteps = format.MaxTrailSteps
	}
	c := &Core{cfg: cfg, pending: map[cell][]byte{}, acts: map[format.Hash]*act{}, graph: history.New()}
	c.state.makeMaps()
	c.chunks, c.staged = map[format.Hash]int{}, map[format.Hash]bool{}
	c.byPath, c.dismissed = map[wire.Path]*link{}, map[format.PublicKey]time.Duration{}
	c.restate, c.chores = true, true
	c.tick()
	return c
}

// tick reads the clocks. A jump between them is a sleep or a change of date, after
// which nothing heard earlier is recent.
func (c *Core) tick() {
	now, wall := c.cfg.Mono()+epoch, c.cfg.Wall().UnixMilli()
	if c.now != 0 && (time.Duration(wall-c.wall)*time.Millisecond-(now-c.now)).Abs() > clockJump {
		c.newRound = true
	}
	c.now, c.wall = now, wall
}

// lag is how far behind its timers this device has lately run. What seems slow to a
// starved device may be waiting for it, and asking again would only add to its load.
func (c *Core) lag() time.Duration {
	if c.now-c.lateAt > lagFor {
		return 0
	}
	return c.late
}

// due reports whether a deadline has passed, and otherwise asks to be woken at it.
func (c *Core) due(deadline time.Duration) bool {
	if deadline > c.now {
		c.wake = min(c.wake, deadline)
	}
	return deadline != 0 && deadline <= c.now
}

// sooner brings a deadline forward to at most d from now.
func (c *Core) sooner(deadline *time.Duration, d time.Duration) {
	if *deadline == 0 || *deadline > c.now+d {
		*deadline = c.now + d
	}
}

// since returns how long ago a time of day was, and is never negative.
func (c *Core) since(wall int64) time.Duration {
	const century = 100 * 365 * 24 * 3600 * 1000
	return time.Duration(min(max(c.wall-wall, 0), century)) * time.Millisecond
}

// Flush finishes the work that inputs have left, and hands over what must be done.
func (c *Core) Flush() (Output, error) {
	c.tick()
	if late := c.now - c.wake; c.wake != 0 && c.online && late > c.lag() {
		if c.late, c.lateAt = min(late, liveFor), c.now; late > debounce {
			c.starvedAt = c.now
		}
	}
	c.wake = c.now + idleWake
	if c.speakUp(); c.newRound {
		c.startRound()
	}
	c.doChores()
	c.catchUp()
	c.hearConfessions()
	if c.online {
		c.speak()
		c.fetch()
		c.checkIns()
		c.pokes()
		c.review()
	} else {
		c.announce, c.fresh = false, nil
	}
	c.choosePaths()
	if len(c.out.Writes) > 0 || c.due(c.saveAt) {
		c.saveState()
	}
	if c.chores {
		c.wake = c.now
	}
	out := c.out
	out.Wake = c.wake - c.now
	c.out = Output{}
	clear(c.pending)
	return out, c.err
}

// Settle makes the next Flush write all that is only in memory.
func (c *Core) Settle() {
	for _, p := range c.peers {
		p.confessedAt = min(p.confessedAt, c.now)
	}
	if c.checkpointAt != 0 {
		c.checkpointAt = c.now
	}
	if c.saveAt != 0 {
		c.saveAt = c.now
	}
}

func (c *Core) reject(l *link, err error) {
	r := Rejection{Err: err}
	if l != nil {
		r.Path = l.Path
	}
	c.out.Rejections = append(c.out.Rejections, r)
}

// Vault returns the vault's ID.
func (c *Core) Vault() format.Hash { return c.self.Vault }

// ID returns this device's ID.
func (c *Core) ID() format.DeviceID { return c.id }

// Roster returns the current membership. It is never changed in place.
func (c *Core) Roster() *membership.Roster { return c.roster }

// Graph returns the stored history, for reading.
func (c *Core) Graph() *history.Graph { return c.graph }

func (c *Core) me() *membership.Member { return c.roster.Get(c.id) }
