package mailbox

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"math"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// Defaults of Config.
const (
	DefaultMaxDisk        = 20 << 30
	DefaultCache          = 128 << 20
	DefaultWakeCache      = 256 << 20
	DefaultBoxesPerSource = 20_000
)

// StoreDir is the store's folder within Config.Dir.
const StoreDir = "boxes"

// Config describes a mailbox. Only Dir and Key are required.
type Config struct {
	// IsGateway, if set, reports whether a listed gateway is at an address.
	IsGateway func(netip.Addr) bool

	Dir string // it must exist; the store goes in its subdirectory StoreDir
	Key ed25519.PrivateKey

	Quota   int   // bytes of parts in one slot
	MaxDisk int64 // bytes in the store; parts and new boxes stop at 90% of it
	Cache   int64 // bytes of memory for the store, taken only as it is used
	// WakeCache is more of it, for the indexes, heads and small parts that let a read be answered at once.
	WakeCache int64

	// What one address may add in a day. Bytes are net growth, and default to a
	// sixteenth of MaxDisk, or of the disk if that is smaller, so that one address cannot fill it.
	BoxesPerSource int
	BytesPerSource int64

	// Emptied is called when a damaged store has been replaced by an empty one, or one that was opened on a full disk takes writes again.
	// Connected devices must be told, or they would not refill it for hours.
	Emptied func()
	// Discarded is called likewise for one box, if no request found its damage.
	Discarded func(box wire.Name)

	// CloseWithin replaces closeWithin. Tests that are not about stopping set it, to outlast a busy disk.
	CloseWithin time.Duration

	Now     func() time.Time // the wall clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer

	FS vfs.FS // for tests and the lab, in place of the system's
}

// Service is a mailbox on disk. It implements server.Handler.
type Service struct {
	config  Config // with its defaults filled in
	dir     string // of the store
	disk    *patientFS
	lock    io.Closer // keeps a second mailbox out, also between two lives
	aside   aside
	locks   boxLocks
	sources allowances
	usage   atomic.Pointer[usage]
	started time.Time

	waiting  groups[wire.Name, *job] // for the lock of their box
	unsigned groups[struct{}, *wire.Receipt]

	// The present life.
	open       storeLock  // read-held while a request uses the store
	store      *diskStore // nil once the last life has ended
	boxes      *Boxes
	stopUpkeep context.CancelFunc
	upkeep     sync.WaitGroup

	healing atomic.Bool
	alive   context.Context // ends, with a cause, when the mailbox fails
	fail    context.CancelCauseFunc
	closing chan struct{}
	close   func() error

	metrics          *metrics
	failures, resets atomic.Int64
	log              *slog.Logger
	failureLog       rate.Sometimes
	refusalLogs      [wire.LimitBox + 1]rate.Sometimes
}

// Open opens or creates a mailbox, and begins a new incarnation of every box.
// It sets a damaged store aside. Its errors say how to put them right.
func Open(c Config) (*Service, error) {
	if c.Quota < 0 || c.Quota > math.MaxInt32 || c.MaxDisk < 0 || c.Cache < 0 || c.WakeCache < 0 || c.BoxesPerSource < 0 || c.BytesPerSource < 0 {
		return nil, errors.New("mailbox limits must not be negative, and the quota must be under 2 GiB")
	}
	s := newService(c)
	var err error
	if s.metrics, err = newMetrics(s, c.Metrics); err != nil {
		return nil, err
	}
	if s.lock, err = s.disk.Lock(s.dir + ".lock"); err != nil {
		return nil, withRepair(err, s.dir)
	}
	s.aside.measure()
	if err := s.begin(); err != nil {
		return nil, errors.Join(withRepair(err, s.dir), s.lock.Close())
	}
	if size := s.usage.Load().size; c.BytesPerSource == 0 && size > 0 {
		s.sources.bytes = min(s.sources.bytes, float64(size/sourcesPerDisk))
	}
	ended := make(chan error, 1)
	go func() { ended <- s.supervise() }()
	s.close = sync.OnceValue(func() error {
		close(s.closing)
		return <-ended
	})
	return s, nil
}

func newService(c Config) *Service {
	c.Quota, c.MaxDisk, c.Cache = cmp.Or(c.Quota, DefaultQuota), cmp.Or(c.MaxDisk, DefaultMaxDisk), cmp.Or(c.Cache, DefaultCache)
	c.WakeCache = cmp.Or(c.WakeCache, DefaultWakeCache)
	if c.Now == nil {
		c.Now = time.Now
	}
	disk, dir := &patientFS{FS: cmp.Or(c.FS, vfs.Default)}, filepath.Join(c.Dir, StoreDir)
	s := &Service{
		config:  c,
		dir:     dir,
		disk:    disk,
		aside:   aside{fs: disk.FS, dir: dir + ".damaged", within: filepath.Join(dir, "damaged")},
		locks:   boxLocks{held: map[wire.Name]*boxLock{}},
		open:    storeLock{semaphore.NewWeighted(allUsers)},
		started: time.Now(),
		sources: allowances{
			isGateway: c.IsGateway,
			boxes:     float64(cmp.Or(c.BoxesPerSource, DefaultBoxesPerSource)),
			bytes:     float64(cmp.Or(c.BytesPerSource, c.MaxDisk/sourcesPerDisk)),
			seed:      maphash.MakeSeed(),
			accounts:  map[uint16]account{},
		},
		closing:    make(chan struct{}),
		log:        cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		failureLog: rate.Sometimes{First: 10, Interval: time.Minute},
	}
	for i := range s.refusalLogs {
		s.refusalLogs[i].Interval = time.Minute
	}
	s.usage.Store(new(usage))
	s.alive, s.fail = context.WithCancelCause(context.Background())
	return s
}

// Close waits a few seconds for requests in progress, and closes the store.
func (s *Service) Close() error { return s.close() }

// Quota implements server.Handler.
func (s *Service) Quota() uint32 { return uint32(s.config.Quota) }

// room is what the disk allows now.
func (s *Service) room() Room {
	if s.disk.waiting.Load() > 0 || s.disk.readOnly.Load() {
		return Room{}
	}
	u := *s.usage.Load()
	since := s.disk.begun.Load() - u.committed
	u.used += since
	u.free -= since
	return u.room(s.config.MaxDisk)
}

// report counts and logs a storage failure, if there is one.
func (s *Service) report(err error) {
	if err != nil {
		s.failures.Add(1)
		s.failureLog.Do(func() { s.log.Error("mailbox storage failed", "error", err) })
	}
}

// logRefusal logs each limit once a minute, with the flag that would raise it.
func (s *Service) logRefusal(source server.Source, limit wire.Limit) {
	if limit == 0 {
		return
	}
	s.refusalLogs[limit].Do(func() {
		flag := map[wire.Limit]string{
			wire.LimitDisk: "--max-disk", wire.LimitAddressBytes: "--address-disk",
			wire.LimitAddressBoxes: "--address-boxes", wire.LimitQuota: "--quota",
		}[limit]
		s.log.Warn("refused a deposit", "cause", limit.String(), "flag", cmp.Or(flag, "none"), "client", source.String())
	})
}
