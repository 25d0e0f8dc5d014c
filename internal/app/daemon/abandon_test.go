package daemon

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"keystead.example/keystead"
)

func TestAnInterruptAfterTheRequestSaysThatItMayHaveRun(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	c := mockHost(t, welcome{Version: protocolVersion}, func(conn net.Conn) {
		_, _ = readFrame(conn)
		interrupt()
		_, _ = io.Copy(io.Discard, conn)
	})
	_, err := Put.Call(ctx, c, []keystead.Change{{Path: "mail"}})
	check(t, err, context.Canceled)
	check(t, err, ErrInterrupted)
	if _, err = Put.Call(ctx, c, nil); errors.Is(err, ErrInterrupted) {
		t.Error("a request that was never sent may have run")
	}
}
