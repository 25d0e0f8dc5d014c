package mailbox

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/wire"
)

// Defaults of Config.
const (
	DefaultMaxDisk        = 20 << 30
	DefaultCache          = 128 << 20
	DefaultBoxesPerSource = 5000
)

// Config describes a mailbox. Only Dir and Key are required.
type Config struct {
	Dir string // the store goes in its subdirectory "boxes"
	Key ed25519.PrivateKey

	Quota   int   // bytes of parts in one slot
	MaxDisk int64 // bytes in the store; parts and new boxes stop at 90% of it
	Cache   int64 // bytes of memory for the store, taken only as it is used

	// What one address may add in a day. Bytes are net growth, and default to a
	// sixteenth of MaxDisk, so that one address needs weeks to fill it.
	BoxesPerSource int
	BytesPerSource int64

	Now     func() time.Time // the wall clock
	Logger  *slog.Logger
	Metrics prometheus.Registerer

	fs vfs.FS
}

// Service is a mailbox on disk. It implements server.Handler.
type Service struct {
	boxes   *Boxes
	store   *diskStore
	locks   boxLocks
	sources allowances
	usage   atomic.Pointer[usage]
	maxDisk int64
	now     func() time.Time
	started time.Time
	metrics *metrics

	log      *slog.Logger
	logLimit rate.Sometimes
	failures atomic.Int64

	open       sync.RWMutex // read-held while a request uses the store
	closed     bool
	stop       context.CancelFunc
	background sync.WaitGroup
}

// Open opens or creates a mailbox, and begins a new incarnation of every box.
func Open(c Config) (*Service, error) {
	if c.Quota < 0 || c.Quota > math.MaxInt32 || c.MaxDisk < 0 || c.Cache < 0 || c.BoxesPerSource < 0 || c.BytesPerSource < 0 {
		return nil, errors.New("mailbox limits must not be negative, and the quota must be under 2 GiB")
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	s := &Service{
		locks:    boxLocks{held: map[wire.Name]*boxLock{}},
		maxDisk:  cmp.Or(c.MaxDisk, DefaultMaxDisk),
		now:      c.Now,
		started:  time.Now(),
		log:      cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		logLimit: rate.Sometimes{First: 10, Interval: time.Minute},
	}
	s.sources = allowances{
		boxes:    float64(cmp.Or(c.BoxesPerSource, DefaultBoxesPerSource)),
		bytes:    float64(cmp.Or(c.BytesPerSource, s.maxDisk/16)),
		seed:     maphash.MakeSeed(),
		accounts: map[uint16]account{},
	}
	var err error
	s.store, err = openDiskStore(cmp.Or(c.fs, vfs.Default), filepath.Join(c.Dir, "boxes"), cmp.Or(c.Cache, DefaultCache), s.report)
	if err != nil {
		return nil, err
	}
	if err := s.start(c); err != nil {
		return nil, errors.Join(fmt.Errorf("start the mailbox in %s: %w", c.Dir, err), s.store.db.Close())
	}
	return s, nil
}

func (s *Service) start(c Config) (err error) {
	if s.boxes, err = NewBoxes(s.store, c.Key, rand.Reader, c.Quota); err != nil {
		return err
	}
	if err := s.measure(); err != nil {
		return err
	}
	if s.metrics, err = newMetrics(s, c.Metrics); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	s.background.Go(func() { s.watchDisk(ctx) })
	s.background.Go(func() { s.reclaim(ctx) })
	s.background.Go(func() { s.sweep(ctx) })
	return nil
}

// Close waits for requests in progress and closes the store.
func (s *Service) Close() error {
	s.stop()
	if s.store.fs.waiting.Load() > 0 {
		return errors.New("the mailbox's disk is full, so its store was left open; all that it signed for is on disk")
	}
	s.store.fs.pacer.off.Store(true)
	s.background.Wait()
	s.open.Lock()
	defer s.open.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return s.store.db.Close()
}

// Quota implements server.Handler.
func (s *Service) Quota() uint32 { return s.boxes.Quota() }

// Serve implements server.Handler.
func (s *Service) Serve(c server.Client, request wire.Message) wire.Message {
	growStack(0)
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closed {
		return refusal(wire.RefusedDraining)
	}
	switch m := request.(type) {
	case *wire.CheckIn:
		return s.checkIn(c, m)
	case *wire.Fetch:
		reply, err := s.boxes.Fetch(s.now(), c.Channel(), m)
		s.report(err)
		s.metrics.fetched(reply)
		return reply
	}
	return refusal(wire.RefusedMalformed)
}

// growStack gives a new goroutine the stack that a request needs in one step,
// while there is little to copy. Growing it by degrees took 6% of a check-in.
//
//go:noinline
func growStack(i int) byte {
	var frame [10 << 10]byte
	return frame[i]
}

func (s *Service) checkIn(c server.Client, m *wire.CheckIn) wire.Message {
	box, source, began := c.Channel(), c.Source(), time.Since(s.started)
	var r Result
	// The lock is held until the write is durable, so no reply for this box, not
	// even one that writes nothing, can show what a crash might still undo.
	s.locks.with(box, func() {
		room := s.room()
		if !source.Exempt() {
			room = s.sources.limit(time.Since(s.started), source, room)
		}
		if r = s.boxes.CheckIn(s.now(), box, m, room); r.Notice != nil {
			c.Notify(r.Notice)
		}
	})
	if r.Grew != 0 && !source.Exempt() {
		s.sources.charge(time.Since(s.started), source, &r)
	}
	c.Spend(r.Index)
	s.report(r.Err)
	s.metrics.checkedIn(&r, time.Since(s.started)-began)
	return r.Reply
}

// room is what the disk allows now.
func (s *Service) room() Room {
	if s.store.fs.waiting.Load() > 0 {
		return Room{}
	}
	u, since := *s.usage.Load(), s.store.fs.pacer.deposited.Load()
	u.used += since
	u.free -= since
	return u.room(s.maxDisk)
}

// report counts and logs a storage failure, if there is one.
func (s *Service) report(err error) {
	if err != nil {
		s.failures.Add(1)
		s.logLimit.Do(func() { s.log.Error("mailbox storage failed", "error", err) })
	}
}
