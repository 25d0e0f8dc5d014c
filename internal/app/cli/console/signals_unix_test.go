//go:build unix

package console

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
	"testing"
)

func TestASignalThatWasCaughtIsNotLostWhenSignalsAreHandedBack(t *testing.T) {
	for _, want := range []error{nil, context.Canceled} {
		ctx, cancel := context.WithCancel(t.Context())
		c := &Console{ctx: ctx}
		if c.StopOnSignal(cancel); want != nil {
			caught := make(chan os.Signal, 1)
			signal.Notify(caught, syscall.SIGTERM)
			if err := syscall.Kill(os.Getpid(), syscall.SIGTERM); err != nil {
				t.Fatal(err)
			}
			<-caught
			signal.Stop(caught)
		}
		if err := c.HandSignalsBack(); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		cancel()
	}
}
