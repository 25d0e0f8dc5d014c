package servercmd

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func TestBothPortsShareTheOpenFiles(t *testing.T) {
	o := Options{Role: wire.Mailbox, WSListen: ":0", Limits: server.Limits{Conns: 50_000}}
	for files, want := range map[int]int{2400: 1092, 65536: 50_000} {
		if conns, waiting := o.connLimits(files); conns != want || waiting == 0 || conns+waiting > files-1152 {
			t.Errorf("%d files give %d connections and %d waiting", files, conns, waiting)
		}
	}
}

func TestConnectionsThatWaitToUpgradeAreBounded(t *testing.T) {
	hook := limitWaiting(1)
	arrive := func() (c net.Conn, kept bool) {
		c, other := net.Pipe()
		hook(c, http.StateNew)
		go func() { _, _ = io.Copy(io.Discard, other) }()
		t.Cleanup(func() { _ = c.Close() })
		_, err := c.Write([]byte{0})
		return c, !errors.Is(err, io.ErrClosedPipe)
	}
	first, kept := arrive()
	if _, second := arrive(); !kept || second {
		t.Errorf("the first is kept: %t; the second: %t", kept, second)
	}
	hook(first, http.StateHijacked)
	if _, kept := arrive(); !kept {
		t.Error("an upgraded connection still counts")
	}
}
