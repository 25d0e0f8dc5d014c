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
	testrun.Long(t)
	t.Parallel()
	w := newWorld(t, 1, 1)
	list, err := serverlist.ParseWritten(w.list)
	w.ok(err)
	laptop := w.create("laptop")
	laptop.options.Network.TCPOnly = true
	laptop.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == list.Mailboxes[0].Addr {
			select {
			case <-time.After(4 * time.Second):
			case <-ctx.Done():
			}
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	w.reopen(laptop)
	phone := w.pair(laptop, w.blank(), "phone")
	w.ok(laptop.Close())
	w.ok(phone.Sync(w.context(phone)))
}
