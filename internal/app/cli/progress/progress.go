// Package progress reports on long work, on a line that it shares with questions and messages.
package progress

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
)

// pause comes before, and between, two reports on long work.
const pause = 500 * time.Millisecond

// screen is the last line of standard error, which progress shares with questions and messages.
var screen struct {
	sync.Mutex
	width   int // of the progress line that is there now
	holders int // questions that wait for an answer, and messages being written
}

// eraseProgress clears the line. The caller holds screen.
func eraseProgress() {
	if screen.width > 0 {
		fmt.Fprint(os.Stderr, "\r", strings.Repeat(" ", screen.width), "\r")
		screen.width = 0
	}
}

// HoldScreen clears any progress line, and keeps it away until release is called.
// Whatever writes to standard error while work may be running goes through it.
func HoldScreen() (release func()) {
	screen.Lock()
	defer screen.Unlock()
	eraseProgress()
	screen.holders++
	return func() {
		screen.Lock()
		defer screen.Unlock()
		screen.holders--
	}
}

// Line reports on work that turns out to be long. Quick work prints nothing, nor does any with no terminal. screen guards it.
type Line struct {
	timer   *time.Timer
	stopped bool
	detail  string
	bytes   int64
}

func Start(label string) *Line {
	p := new(Line)
	terminal, start := system.IsTerminal(os.Stderr), time.Now()
	screen.Lock()
	defer screen.Unlock()
	p.timer = time.AfterFunc(pause, func() {
		screen.Lock()
		defer screen.Unlock()
		if p.stopped || !terminal {
			return
		}
		p.timer.Reset(pause)
		if screen.holders > 0 {
			start = time.Now()
			return
		}
		eraseProgress()
		screen.width, _ = fmt.Fprint(os.Stderr, prose.Safe(label+": "+prose.Phrases(p.detail, prose.Span(time.Since(start)))))
	})
	return p
}

func (p *Line) Stop() {
	screen.Lock()
	defer screen.Unlock()
	p.stopped = true
	p.timer.Stop()
	eraseProgress()
}

func (p *Line) Set(detail string) {
	screen.Lock()
	defer screen.Unlock()
	p.detail = detail
}

// Write counts the bytes of a stream.
func (p *Line) Write(b []byte) (int, error) {
	screen.Lock()
	defer screen.Unlock()
	p.bytes += int64(len(b))
	p.detail = fmt.Sprintf("%.1f MB", float64(p.bytes)/1e6)
	return len(b), nil
}
