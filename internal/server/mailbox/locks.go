package mailbox

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"keystead.example/keystead/internal/proto/wire"
)

// These locks are held while the store waits to share a flush. So they are not those of package sync:
// a virtual clock stands still while anything waits for one of them.

// storeLock is a RWMutex.
type storeLock struct{ users *semaphore.Weighted }

const allUsers = math.MaxInt64

func (l storeLock) TryRLock() bool { return l.users.TryAcquire(1) }
func (l storeLock) RLock()         { _ = l.users.Acquire(context.Background(), 1) }
func (l storeLock) RUnlock()       { l.users.Release(1) }
func (l storeLock) Lock()          { _ = l.users.Acquire(context.Background(), allUsers) }
func (l storeLock) Unlock()        { l.users.Release(allUsers) }

// boxLocks has a lock for each box in use. Boxes never share one: a lock is
// held across an fsync, and a busy box must not slow its neighbours.
type boxLocks struct {
	mu   sync.Mutex
	held map[wire.Name]*boxLock
}

type boxLock struct {
	turn  chan struct{}
	users int // guarded by boxLocks.mu
}

// with runs f while holding box's lock.
func (l *boxLocks) with(box wire.Name, f func()) {
	l.mu.Lock()
	lock := l.held[box]
	if lock == nil {
		lock = &boxLock{turn: make(chan struct{}, 1)}
		l.held[box] = lock
	}
	lock.users++
	l.mu.Unlock()

	lock.turn <- struct{}{}
	f()
	<-lock.turn

	l.mu.Lock()
	if lock.users--; lock.users == 0 {
		delete(l.held, box)
	}
	l.mu.Unlock()
}
