package daemon

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

func TestAnInterruptAfterTheRequestSaysThatItMayHaveRun(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	c := mockHost(t, welcome{Version: protocolVersion}, func(conn net.Conn) {
		_, _ = readFrame(conn)
		interrupt()
		_, _ = io.Copy(io.Discard, conn)
	})
	_, err := ops.Put.Call(ctx, c, []keystead.Change{{Path: "mail"}})
	check(t, err, context.Canceled)
	check(t, err, ErrInterrupted)
	if _, err = ops.Put.Call(ctx, c, nil); errors.Is(err, ErrInterrupted) {
		t.Error("a request that was never sent may have run")
	}
}
