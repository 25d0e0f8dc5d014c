package server

import (
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

// turns bounds the requests of one kind that are in the Handler: in all, for each site, and for
// each channel. One box's writes go one by one, or wait for a full disk, so
// without the last bound its retries would come to hold every turn.
type turns struct {
	all      chan struct{}
	sites    semaphores[Source]
	channels semaphores[wire.Name]
}

func newTurns(n int) *turns {
	return &turns{
		all:      make(chan struct{}, n),
		sites:    semaphores[Source]{size: n - n/4, inUse: map[Source]*semaphore{}},
		channels: semaphores[wire.Name]{size: turnsPerChannel, inUse: map[wire.Name]*semaphore{}},
	}
}

// with runs f in a turn of c's, unless gone is closed before there is one.
func (t *turns) with(c Client, gone <-chan struct{}, f func()) {
	t.channels.with(c.Channel(), gone, func() {
		if source := c.Source(); source.Exempt() {
			holding(t.all, gone, f)
		} else {
			t.sites.with(source.Site(), gone, func() { holding(t.all, gone, f) })
		}
	})
}

// holding takes a free turn even if gone is closed: a device that leaves does not wait for the answer to its last check-in.
func holding(semaphore chan struct{}, gone <-chan struct{}, f func()) {
	select {
	case semaphore <- struct{}{}:
	default:
		select {
		case semaphore <- struct{}{}:
		case <-gone:
			return
		}
	}
	f()
	<-semaphore
}

// semaphores has one of a size for each key in use.
type semaphores[K comparable] struct {
	size int

	mu    sync.Mutex
	inUse map[K]*semaphore
}

// semaphore outlives the connections that asked for it.
type semaphore struct {
	taken chan struct{}
	users int // guarded by semaphores.mu
}

func (t *semaphores[K]) with(key K, gone <-chan struct{}, f func()) {
	s := t.join(key)
	defer t.leave(key, s)
	holding(s.taken, gone, f)
}

func (t *semaphores[K]) join(key K) *semaphore {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.inUse[key]
	if s == nil {
		s = &semaphore{taken: make(chan struct{}, t.size)}
		t.inUse[key] = s
	}
	s.users++
	return s
}

func (t *semaphores[K]) leave(key K, s *semaphore) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(t.inUse, key)
	}
}
