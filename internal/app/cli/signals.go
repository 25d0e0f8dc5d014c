package cli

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

// stopOnSignal calls stop at the first signal. A second one kills.
func (a *app) stopOnSignal(stop func()) {
	a.signals, a.marked = make(chan os.Signal, 8), make(chan struct{}, 1)
	signal.Notify(a.signals, endSignals()...)
	go func() {
		for s := range a.signals {
			if s == markerSignal {
				select {
				case a.marked <- struct{}{}:
				default:
				}
			} else if s != os.Interrupt || !a.editing.Load() {
				break
			}
		}
		signal.Stop(a.signals)
		stop()
	}()
}

// interrupted is a.ctx.Err once the signals sent so far have been acted on, however busy the machine is.
// It sends a marker after them, and waits for that.
func (a *app) interrupted() error {
	time.Sleep(signalLag)
	select {
	case <-a.marked: // an earlier one
	default:
	}
	if sendMarker(a.signals) {
		select {
		case <-a.marked:
		case <-a.ctx.Done():
		}
	}
	return a.ctx.Err()
}

// input is a file whose end is an error if an interrupt comes with it. Control-C also ends
// the program before a pipe, and what that had written by then is not the whole.
type input struct {
	a     *app
	file  *os.File
	ended bool
}

func (in *input) Read(p []byte) (int, error) {
	n, err := in.file.Read(p)
	if err != io.EOF || in.ended {
		return n, err
	}
	if info, err := in.file.Stat(); err != nil || !info.Mode().IsRegular() {
		if err := in.a.interrupted(); err != nil {
			return n, err
		}
	}
	in.ended = true
	return n, io.EOF
}

func (in *input) Close() error { return in.file.Close() }

// outliveSignals keeps signals from killing the command, which has something to clean up, until release.
func outliveSignals() (release func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, append(endSignals(), syscall.SIGQUIT)...)
	return func() { signal.Stop(signals) }
}
