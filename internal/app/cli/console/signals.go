package console

import (
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// signalLag is how long after the end of a pipe the signal that caused it may still arrive. The processes
// of a job are signalled one by one, and the thread that takes a signal may have to wait for a core.
const signalLag = 5 * time.Millisecond

// endSignals are those that ask a command to end.
func endSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

// interruptWasIgnored is noted before the command listens for SIGINT. A shell ignores it for a background job.
var interruptWasIgnored = signal.Ignored(os.Interrupt)

// StopOnSignal calls stop at the first signal. A second one kills.
func (c *Console) StopOnSignal(stop func()) {
	c.signals, c.marked = make(chan os.Signal, 8), make(chan struct{}, 1)
	signal.Notify(c.signals, endSignals()...)
	go func() {
		for s := range c.signals {
			if s == markerSignal {
				select {
				case c.marked <- struct{}{}:
				default:
				}
			} else if s != os.Interrupt || !c.editing.Load() {
				break
			}
		}
		signal.Stop(c.signals)
		stop()
	}()
}

// interrupted is the context's error once the signals sent so far have been acted on, however busy the machine is.
// It sends a marker after them, and waits for that.
func (c *Console) interrupted() error {
	time.Sleep(signalLag)
	return c.afterMarker(sendMarker)
}

func (c *Console) afterMarker(send func(chan<- os.Signal) bool) error {
	select {
	case <-c.marked: // an earlier one
	default:
	}
	if send(c.signals) {
		select {
		case <-c.marked:
		case <-c.ctx.Done():
		}
	}
	return c.ctx.Err()
}

// input is a file whose end is an error if an interrupt comes with it. Control-C also ends
// the program before a pipe, and what that had written by then is not the whole.
type input struct {
	console *Console
	file    *os.File
	ended   bool
}

func (in *input) Read(p []byte) (int, error) {
	n, err := in.file.Read(p)
	if err != io.EOF || in.ended {
		return n, err
	}
	if info, err := in.file.Stat(); err != nil || !info.Mode().IsRegular() {
		if err := in.console.interrupted(); err != nil {
			return n, err
		}
	}
	in.ended = true
	return n, io.EOF
}

func (in *input) Close() error { return in.file.Close() }

// OutliveSignals keeps signals from killing the command, which has something to clean up, until release.
func OutliveSignals() (release func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, append(endSignals(), syscall.SIGQUIT)...)
	return func() { signal.Stop(signals) }
}

// HandSignalsBack leaves signals as the command found them, for a program that is to take its place. It fails if one has come.
func (c *Console) HandSignalsBack() error {
	signal.Stop(c.signals) // It returns once all that were caught are in the channel.
	if interruptWasIgnored {
		signal.Ignore(os.Interrupt)
	}
	return c.afterMarker(func(signals chan<- os.Signal) bool {
		select {
		case signals <- markerSignal:
		case <-c.ctx.Done():
		}
		return true
	})
}
