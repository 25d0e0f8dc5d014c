// Package core schedules a replica's dealings with peers and servers, with no I/O, clock or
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
	"io"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// Config is everything that a Core takes from outside.
type Config struct {
	Disk kv.Disk
	// Room says how many more bytes of attachments the disk should take. If it is nil, there is no limit.
	Room func() int64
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
	// SpineSpan replaces history.Span.
	SpineSpan uint64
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
	replica.Transaction
	Sends []Send
	Drop  []wire.Path
	// If Moved, Want lists the server paths to keep open and Meet the secrets of direct links.
	Moved bool
	Want  []wire.Path
	Meet  [][32]byte
	// Wake is how soon Flush must be called again.
	Wake       time.Duration
	Rejections []Rejection
}

// Core is a replica, and this device's plans for sending and fetching.
type Core struct {
	*replica.Replica
	cfg Config
	out Output

	// Time is read once per input. Deadlines are on the monotonic clock, where zero means none.
	now, wake               time.Duration
	late, lateAt, starvedAt time.Duration
	wall                    int64
	saveAt                  time.Duration // when changes to state that nothing waits for are written

	mark  kv.Mark // as last read or written
	peers []*peer
	// lackedRoom is whether attachments waited for room at the last Flush.
	lackedRoom bool
	session
}

// start returns a core whose replica has been filled.
func start(cfg Config, fill func(*replica.Replica) error) (*Core, error) {
	c := &Core{cfg: cfg}
	c.byPath, c.dismissed = map[wire.Path]*link{}, map[format.PublicKey]time.Duration{}
	inner := replica.Config{
		Disk: cfg.Disk, Room: cfg.Room, Wall: c.readClocks, Rand: cfg.Rand, Observer: observer{c}, Seal: cfg.Seal,
		CheckpointEvery: cfg.CheckpointEvery, SpineSpan: cfg.SpineSpan,
	}
	if cfg.AlwaysOn {
		inner.Beacon = beacon
	}
	c.Replica = replica.New(inner)
	if err := fill(c.Replica); err != nil {
		return nil, err
	}
	return c, nil
}

// Open reads a device from its disk, locked and offline.
func Open(cfg Config) (*Core, error) { return start(cfg, (*replica.Replica).Load) }

// OpenBackup opens a backup as replica.LoadBackup does.
func OpenBackup(cfg Config) (*Core, error) { return start(cfg, (*replica.Replica).LoadBackup) }

// Create starts a vault as replica.Create does.
func Create(cfg Config, d *crypt.Device, wrapped crypt.Wrapped, paper *format.Identity, servers []byte) (*Core, error) {
	return start(cfg, func(r *replica.Replica) error { return r.Create(d, wrapped, paper, servers) })
}

// Join starts a newcomer as replica.Join does.
func Join(cfg Config, d *crypt.Device, wrapped crypt.Wrapped, hint format.VaultHint, welcome []byte) (*Core, error) {
	return start(cfg, func(r *replica.Replica) error { return r.Join(d, wrapped, hint, welcome) })
}

// readClocks returns the time of day. A jump between the two clocks is a sleep or a change of
// date, after which nothing heard earlier is recent.
func (c *Core) readClocks() int64 {
	now, wall := c.cfg.Mono()+epoch, c.cfg.Wall().UnixMilli()
	if c.now != 0 && (time.Duration(wall-c.wall)*time.Millisecond-(now-c.now)).Abs() > clockJump {
		c.newRound = true
	}
	c.now, c.wall = now, wall
	return wall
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

// Flush finishes the work that inputs have left, and hands over what must be done.
func (c *Core) Flush() (Output, error) {
	c.Tick()
	if late := c.now - c.wake; c.wake != 0 && c.online && late > c.lag() {
		if c.late, c.lateAt = min(late, liveFor), c.now; late > debounce {
			c.starvedAt = c.now
		}
	}
	c.wake = c.now + idleWake
	c.watchRoom()
	if c.speakUp(); c.newRound {
		c.startRound()
	}
	c.doUpkeep()
	c.CatchUp()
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
	changes, err := c.Commit(!c.MustWrite() && c.due(c.saveAt))
	if len(changes.Writes) > 0 {
		c.saveAt = 0
	}
	if c.UpkeepDue() {
		c.wake = c.now
	}
	out := c.out
	changes.StatusChanged = changes.StatusChanged || out.StatusChanged
	out.Transaction, out.Wake, c.out = changes, c.wake-c.now, Output{}
	for _, fault := range changes.Faults {
		out.Rejections = append(out.Rejections, Rejection{Err: fault})
	}
	return out, err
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
