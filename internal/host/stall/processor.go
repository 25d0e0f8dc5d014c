package stall

import (
	"runtime"
	"time"
)

// Processor is the clock and the queue that a Meter times. The simulator has one of its own.
type Processor interface {
	Now() time.Time
	// After runs do when a timer would, and never before After has returned.
	After(d time.Duration, do func())
	// Yield runs do from the back of the queue, where what comes from the network waits too.
	Yield(do func())
}

type goScheduler struct{}

func (goScheduler) Now() time.Time { return time.Now() }

func (goScheduler) After(d time.Duration, do func()) {
	if d == 0 {
		go do()
	} else {
		time.AfterFunc(d, do)
	}
}

func (goScheduler) Yield(do func()) {
	runtime.Gosched()
	do()
}

func (m *Meter) processor() Processor {
	if m.Processor == nil {
		return goScheduler{}
	}
	return m.Processor
}
