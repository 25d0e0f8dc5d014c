package cli

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The pause before, and between, two reports on long work. A log gets a line
// for each, so it gets fewer.
const (
	progressOnTerminal = 500 * time.Millisecond
	progressInLog      = 5 * time.Second
)

// progress reports on work that turns out to be long. Quick work prints nothing.
type progress struct {
	mu      sync.Mutex
	timer   *time.Timer
	stopped bool
	detail  string
	bytes   int64
	width   int // of the line now on the terminal
}

func startProgress(label string) *progress {
	p := new(progress)
	terminal, pause, start := isTerminal(os.Stderr), progressInLog, time.Now()
	if terminal {
		pause = progressOnTerminal
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.timer = time.AfterFunc(pause, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.stopped {
			return
		}
		p.timer.Reset(pause)
		switch text := safe(label + ": " + phrases(p.detail, span(time.Since(start)))); {
		case prompting.Load():
			start = time.Now()
		case terminal:
			p.erase()
			p.width, _ = fmt.Fprint(os.Stderr, text)
		default:
			fmt.Fprintln(os.Stderr, text)
		}
	})
	return p
}

// prompting keeps progress from writing over a prompt that the work has raised.
var prompting atomic.Bool

// erase clears the line. The caller holds mu.
func (p *progress) erase() {
	if p.width > 0 {
		fmt.Fprint(os.Stderr, "\r", strings.Repeat(" ", p.width), "\r")
		p.width = 0
	}
}

func (p *progress) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped = true
	p.timer.Stop()
	p.erase()
}

// say prints a line that stays.
func (p *progress) say(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.erase()
	writeLine(os.Stderr, format, args...)
}

func (p *progress) set(detail string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.detail = detail
}

// Write counts the bytes of a stream.
func (p *progress) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes += int64(len(b))
	p.detail = fmt.Sprintf("%.1f MB", float64(p.bytes)/1e6)
	return len(b), nil
}
