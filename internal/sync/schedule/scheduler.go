// Package schedule decides when a device speaks, fetches, deposits and dials. It holds every timer, and
// does no I/O: a driver feeds it messages, calls Flush, makes the returned writes durable, and only then sends.
//
// Inputs only merge data and note what is owed. Flush decides what to send, so a burst of inputs costs one
// statement and one write.
//
// Relays are for peers that are here, and mailboxes for peers that are not. One device answers for each
// edit: its author, or after a while another that holds it.
package schedule

import (
	"io"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/vault/replica"
)

// Config is what a Scheduler takes from outside.
type Config struct {
	// Wall is the time of day, which may be wrong or jump. Mono never goes back.
	Wall func() time.Time
	Mono func() time.Duration
	Rand io.Reader
	// NoServers ignores the server list.
	NoServers bool
}

// Send is a message to put on a path.
type Send struct {
	Path    wire.Path
	Message wire.Message
}

// Rejection records input that was refused. It holds no secret.
type Rejection struct {
	Path wire.Path // zero for a bundle, or if no path is to blame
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

// Scheduler is one device's plans for sending and fetching. It forgets them all when the device stops.
type Scheduler struct {
	cfg     Config
	replica *replica.Replica
	x       *exchange.Exchange
	out     Output
	clock

	online bool
	peers  []*peer
	links  []*link
	byPath map[wire.Path]*link
	atlas  *routes.Map // nil when it must be worked out again
	// dismissed says when each removed device was last told so, and turnedAway each stranger.
	dismissed, turnedAway map[format.PublicKey]time.Duration
	meetings              map[meeting]time.Duration
	// dismissedBy says when each member that is not paired last sent this device a dismissal, to no effect.
	dismissedBy map[format.DeviceID]time.Duration

	// Each part has its own timers, and reaches the peers, the links and the other parts through the Scheduler.
	round     round
	speaker   speaker
	calls     calling
	boxes     depositor
	dials     dialler
	strangers doorkeeper
	rival     rivalry
	downloads downloader
	uploads   uploader
	serving   serving

	linkLoad
	focus
	upkeep
}

// New returns a scheduler for a replica that it makes from config, and that fill loads or creates.
func New(cfg Config, config replica.Config, fill func(*replica.Replica) error) (*Scheduler, *replica.Replica, error) {
	s := &Scheduler{cfg: cfg, byPath: map[wire.Path]*link{}}
	s.meetings, s.dismissedBy = map[meeting]time.Duration{}, map[format.DeviceID]time.Duration{}
	s.dismissed, s.turnedAway = map[format.PublicKey]time.Duration{}, map[format.PublicKey]time.Duration{}
	s.round.s, s.speaker.s, s.calls.s, s.boxes.s, s.dials.s, s.strangers.s, s.rival.s = s, s, s, s, s, s, s
	s.downloads.s, s.uploads.s, s.serving.s = s, s, s
	config.Wall, config.Rand, config.Observer = s.readClocks, cfg.Rand, observer{s}
	r := replica.New(config)
	s.replica, s.x = r, exchange.New(r, cfg.Rand)
	if err := fill(r); err != nil {
		return nil, nil, err
	}
	s.x.Begin()
	return s, r, nil
}

// readClocks returns the time of day. A jump between the two clocks is a sleep or a change of
// date, after which nothing heard earlier is recent.
func (s *Scheduler) readClocks() int64 {
	now, wall := s.cfg.Mono()+epoch, s.cfg.Wall().UnixMilli()
	if s.now != 0 && (time.Duration(wall-s.wall)*time.Millisecond-(now-s.now)).Abs() > tuning.clockJump {
		s.round.newRound = true
	}
	s.now, s.wall = now, wall
	return wall
}

// Flush finishes the work that inputs have left, and hands over what must be done.
func (s *Scheduler) Flush() (Output, error) {
	s.replica.Tick()
	s.again = false
	s.allowForLag()
	s.watchRoom()
	s.watchRot()
	s.boxes.readPutOff()
	s.strangers.meetWhenHeard()
	s.rival.speakUp()
	if s.round.newRound {
		s.round.startRound()
	}
	s.downloads.keepArrivals()
	s.doUpkeep()
	s.replica.CatchUp()
	s.hearConfessions()
	s.speaker.takeNews()
	s.round.joinCrowd()
	if s.round.mustering != nil {
		s.round.mustering.review()
	}
	if s.online {
		s.speaker.push()
		s.downloads.download()
		s.holdRepeats()
		if s.round.mustering != nil {
			s.round.mustering.speak()
			s.serving.serve()
		} else {
			s.speaker.speak()
			s.serving.serve()
			s.calls.callPeers()
		}
		s.rival.followHint()
		s.boxes.tendMailboxes()
		s.uploads.upload()
		s.round.reviewRound()
	} else {
		s.speaker.fresh, s.speaker.greetings, s.serving.pulls, s.speaker.announce = nil, nil, nil, false
	}
	s.dials.choosePaths()
	s.round.judgeRound()
	return s.commit()
}

func (s *Scheduler) commit() (Output, error) {
	changes, err := s.replica.Commit(!s.replica.MustWrite() && s.passed(s.saveAt))
	if len(changes.Writes) > 0 {
		s.saveAt = 0
	}
	out := s.out
	changes.StatusChanged = changes.StatusChanged || out.StatusChanged
	s.wakeAt = s.nextWake()
	out.Transaction, out.Wake, s.out = changes, s.wakeAt-s.now, Output{}
	for _, fault := range changes.Faults {
		out.Rejections = append(out.Rejections, Rejection{Err: fault})
	}
	return out, err
}

// Settle makes the next Flush write all that is only in memory.
func (s *Scheduler) Settle() {
	s.replica.Aside.Hurry()
	for _, p := range s.peers {
		p.confessedAt = min(p.confessedAt, s.now)
	}
	for _, deadline := range []*time.Duration{&s.checkpointAt, &s.saveAt, &s.downloads.keepAt} {
		*deadline = min(*deadline, s.now)
	}
}

func (s *Scheduler) send(l *link, message wire.Message) {
	s.own.Sent(sizeOf(message), s.now)
	s.out.Sends = append(s.out.Sends, Send{l.Path, message})
}

func (s *Scheduler) reject(l *link, errs ...error) {
	for _, err := range errs {
		r := Rejection{Err: err}
		if l != nil {
			r.Path = l.Path
		}
		s.out.Rejections = append(s.out.Rejections, r)
	}
}
