package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// endSignals are those that ask a command to end.
func endSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

// stopOnSignal calls stop at the first signal. A second one kills.
func (a *app) stopOnSignal(stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, endSignals()...)
	go func() {
		for s := range signals {
			if s != os.Interrupt || !a.editing.Load() {
				break
			}
		}
		signal.Stop(signals)
		stop()
	}()
}

// outliveSignals keeps signals from killing the command, which has something to clean up, until release.
func outliveSignals() (release func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, append(endSignals(), syscall.SIGQUIT)...)
	return func() { signal.Stop(signals) }
}
