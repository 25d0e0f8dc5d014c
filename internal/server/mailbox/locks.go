package mailbox

import (
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

// boxLocks has a lock for each box in use. Boxes never share one: a lock is
// held across an fsync, and a busy box must not slow its neighbours.
type boxLocks struct {
	mu   sync.Mutex
	held map[wire.Name]*boxLock
}

type boxLock struct {
	sync.Mutex
	users int // guarded by boxLocks.mu
}

// with runs f while holding box's lock.
func (l *boxLocks) with(box wire.Name, f func()) {
	l.mu.Lock()
	lock := l.held[box]
	if lock == nil {
		lock = new(boxLock)
		l.held[box] = lock
	}
	lock.users++
	l.mu.Unlock()

	lock.Lock()
	f()
	lock.Unlock()

	l.mu.Lock()
	if lock.users--; lock.users == 0 {
		delete(l.held, box)
	}
	l.mu.Unlock()
}
