package mailbox

import (
	"sync"
	"time"
)

// progress tells work that is merely plentiful from work that is stuck.
type progress struct {
	mu      sync.Mutex
	pending int
	moved   time.Time // when work last finished, or began after a rest
}

func (p *progress) start() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pending++; p.pending == 1 {
		p.moved = time.Now()
	}
}

func (p *progress) finish() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending, p.moved = p.pending-1, time.Now()
}

// stalledFor returns how long there has been work and none has finished.
func (p *progress) stalledFor() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pending == 0 {
		return 0
	}
	return time.Since(p.moved)
}
