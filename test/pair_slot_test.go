package keystead_test

import (
	"context"
	"net"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/testrun"
)

func TestASponsorLeavesItsSlotInAMailboxThatIsSlowToDial(t *testing.T) {
	virtual(t, testASponsorLeavesItsSlotInAMailboxThatIsSlowToDial)
}

func testASponsorLeavesItsSlotInAMailboxThatIsSlowToDial(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	list, err := serverlist.ParseWritten(w.list)
	w.ok(err)
	laptop := w.create("laptop")
	laptop.options.Network.TCPOnly = true
	laptop.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == list.Mailboxes[0].Addr {
			select {
			case <-time.After(4 * time.Second):
			case <-ctx.Done():
			}
		}
		return w.dial(ctx, network, addr)
	})
	w.reopen(laptop)
	phone := w.pair(laptop, w.blank(), "phone")
	w.ok(laptop.Close())
	w.ok(phone.Sync(w.context(phone)))
}
