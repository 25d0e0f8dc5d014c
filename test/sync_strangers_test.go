package keystead_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/testrun"
)

func TestOneSyncMeetsAStrangerBesideSilentMailboxes(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		silent  int
		timeout time.Duration
	}{"a short one": {1, 14 * time.Second}, "with none that answers": {2, time.Minute}} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 2)
			all := w.fleet(2)
			laptop, phone := all[0], all[1]
			silent := w.mailboxesOf(laptop, 2)[:c.silent]
			// With the earlier identities still paired, neither keeps a key that opens the other's letters.
			for i, d := range all {
				w.reopen(d)
				w.ok(d.Renew(fmt.Sprint("clone", i), passphrase, true))
			}
			w.set(laptop, "bank", "new")
			w.refuse(laptop, silent...)
			laptop.Connect()
			phone.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
				if slices.Contains(silent, addr) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return w.dial(ctx, network, addr)
			})
			w.reopen(phone)
			phone.Connect() // as the command does
			ctx, cancel := context.WithTimeout(w.context(phone), c.timeout)
			defer cancel()
			err := phone.Sync(ctx)
			w.is(err, keystead.ErrUnreached) // The earlier identities do not answer, and a mailbox of two is unread.
			_, err = phone.Get("bank")
			if c.timeout < 20*time.Second {
				// Its deadline must not shorten the wait, or a removed device would be met before word of that has come.
				knownbug.Shows(t, "W2-a-short-sync-never-meets-a-stranger", err)
				return
			}
			w.expect(phone, "bank", "new")
		})
	}
}
