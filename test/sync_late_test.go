package keystead_test

import (
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// busyDisk holds back a mailbox's answers until a moment, while its connection stays alive.
type busyDisk struct {
	client server.Client
	until  *atomic.Pointer[time.Time]
}

func (busyDisk) Inbound(m wire.Message) wire.Message { return m }
func (busyDisk) Closed()                             {}

func (b busyDisk) Outbound(m wire.Message) wire.Message {
	wait := time.Until(*b.until.Load())
	if _, isAnswer := m.(*wire.CheckedIn); !isAnswer || wait <= 0 {
		return m
	}
	time.AfterFunc(wait, func() { b.client.Send(m) })
	return nil
}

func TestSyncWaitsForMailboxesWhoseDiskIsBusy(t *testing.T) {
	virtual(t, testSyncWaitsForMailboxesWhoseDiskIsBusy)
}

func testSyncWaitsForMailboxesWhoseDiskIsBusy(t *testing.T) {
	testrun.Long(t)
	var until atomic.Pointer[time.Time]
	until.Store(new(time.Time))
	busy := servercmd.Options{Role: wire.Mailbox, Intercept: func(c server.Client) server.Interceptor { return busyDisk{c, &until} }}
	w := &world{TB: t}
	w.list = (&serverlist.List{Serial: 1, Relays: []wire.Server{w.serve(wire.Relay), w.serve(wire.Relay)},
		Mailboxes: []wire.Server{w.serveWith(busy), w.serveWith(busy), w.serveWith(busy)}}).Marshal()
	all := w.fleet(2)
	laptop, nas := all[0], all[1]
	laptop.Disconnect()
	w.ok(nas.Sync(w.context(nas)))
	free := time.Now().Add(16 * time.Second)
	until.Store(&free)
	w.ok(nas.Sync(w.context(nas)))
}
