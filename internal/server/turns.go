package server

import (
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

// turns bounds the requests of one kind that are in the Handler: in all, and for
// each channel. One box's writes go one by one, or wait for a full disk, so
// without the second bound its retries would come to hold every turn.
type turns struct {
	all chan struct{}

	mu     sync.Mutex
	shares map[wire.Name]*share
}

// share is the turns of a channel. It outlives the connections that asked for them.
type share struct {
	taken chan struct{}
	users int // guarded by turns.mu
}

func newTurns(n int) *turns {
	return &turns{all: make(chan struct{}, n), shares: map[wire.Name]*share{}}
}

// with runs f in a turn of the channel's, unless gone is closed before there is one.
func (t *turns) with(channel wire.Name, gone <-chan struct{}, f func()) {
	s := t.join(channel)
	defer t.leave(channel, s)
	holding(s.taken, gone, func() { holding(t.all, gone, f) })
}

func holding(semaphore chan struct{}, gone <-chan struct{}, f func()) {
	select {
	case semaphore <- struct{}{}:
		f()
		<-semaphore
	case <-gone:
	}
}

func (t *turns) join(channel wire.Name) *share {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.shares[channel]
	if s == nil {
		s = &share{taken: make(chan struct{}, turnsPerChannel)}
		t.shares[channel] = s
	}
	s.users++
	return s
}

func (t *turns) leave(channel wire.Name, s *share) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(t.shares, channel)
	}
}
