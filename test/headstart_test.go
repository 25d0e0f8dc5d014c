package keystead_test

import (
	"context"
	"fmt"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/wire"
)

const farAway = 30 * time.Millisecond

// farConn is slow to write. It hears nothing after some bytes, as if its server had stopped forwarding.
type farConn struct {
	net.Conn
	left int
}

func (c *farConn) Write(b []byte) (int, error) {
	time.Sleep(farAway)
	return c.Conn.Write(b)
}

func (c *farConn) Read(b []byte) (n int, err error) {
	for err == nil && c.left <= 0 {
		_, err = c.Conn.Read(b)
	}
	if err == nil {
		n, err = c.Conn.Read(b)
	}
	c.left -= n
	return n, err
}

func TestAFarNewcomerGetsTheVaultBehindItsWelcomeOrElseFetchesIt(t *testing.T) {
	const records, size = 30, 10 << 10
	for _, c := range []struct {
		name                      string
		relays, mailboxes         int
		checkpoint, erased, muted bool
	}{
		{name: "edits", relays: 2, mailboxes: 3},
		{name: "a checkpoint", relays: 2, mailboxes: 3, checkpoint: true},
		{name: "erased history", relays: 2, mailboxes: 3, checkpoint: true, erased: true},
		{name: "one relay", relays: 1},
		{name: "one mailbox", mailboxes: 1},
		{name: "a server that stops forwarding", relays: 1, muted: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				w := newWorld(t, c.relays, c.mailboxes)
				laptop, phone := w.create("laptop"), w.blank()
				password := func(i int) string { return fmt.Sprint(i, strings.Repeat("p", size)) }
				for i := range records {
					w.set(laptop, fmt.Sprint("site", i), password(i))
				}
				if c.checkpoint {
					w.set(laptop, "junk", "junk")
					w.purge(laptop, "junk")
					laptop.Connect()
					time.Sleep(time.Minute)
				}
				if c.erased {
					w.converge(laptop, w.pair(laptop, w.blank(), "desktop"))
					time.Sleep(time.Minute)
				}
				var dials, fetched atomic.Int64
				dial := phone.options.Network.Dial
				phone.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
					time.Sleep(farAway)
					conn, err := dial(ctx, network, addr)
					if err != nil {
						return nil, err
					}
					far := &farConn{conn, math.MaxInt}
					if c.muted && dials.Add(1) == 1 {
						far.left = 100 << 10
					}
					return far, nil
				}
				phone.options.Network.TCPOnly = true
				phone.hooks.OnReceive = func(_ wire.Path, m wire.Message) { fetched.Add(int64(len(wire.Append(nil, m)))) }
				invitation, err := laptop.Invite()
				w.ok(err)
				done, ctx, began := make(chan error, 1), w.context(phone), time.Now()
				go func() {
					_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
					done <- err
				}()
				phone.Vault, err = keystead.Join(ctx, phone.options, w.setup("phone"), invitation.Code, func(keystead.JoinProgress) {})
				w.ok(err)
				for i := range records {
					w.expect(phone, fmt.Sprint("site", i), password(i))
				}
				w.quiet(phone)
				w.ok(phone.Close()) // as `keystead join` does
				w.ok(<-done)
				if usedOwnPaths := fetched.Load() > records*size/4; usedOwnPaths != c.muted || !c.muted && time.Since(began) > time.Second {
					t.Errorf("%d bytes came by the vault's own paths, and the pairing took %v", fetched.Load(), time.Since(began))
				}
			})
		})
	}
}
