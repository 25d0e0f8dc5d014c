package keystead_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
)

// The writer is off, and has not heard of the new address.
func TestASyncCountsAMailboxThatHasMoved(t *testing.T) {
	const next = "moved.example:7444"
	for name, moved := range map[string]bool{"to that address": true, "nowhere, since the new list is wrong": false} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 0, 1)
			all := w.fleet(2)
			reader := all[1]
			w.reopen(reader)
			w.leaveNews(all[0])

			list, err := serverlist.Parse(w.list)
			w.ok(err)
			old := list.Mailboxes[0].Addr
			list.Serial, list.Mailboxes[0].Addr = list.Serial+1, next
			reader.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
				if moved != (addr == next) {
					return nil, errors.New("nothing listens there")
				}
				return w.dial(ctx, network, old)
			})
			w.reopen(reader)
			w.ok(reader.SetServers(list.Marshal()))
			if err := reader.Sync(w.context(reader)); moved && errors.Is(err, keystead.ErrUnreached) {
				t.Error(err)
			}
			w.expect(reader, "bank", "new")
		})
	}
}
