package keystead_test

import (
	"os"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// showsInSomeWorld tries a few worlds, as a script in lab/sim/known tries seeds. The bug hides if random ranks
// give two places the same mailboxes, or if a stall makes the round fall short.
func showsInSomeWorld(t *testing.T, try func() error) {
	t.Helper()
	t.Parallel()
	var err error
	for i := 0; i < 5 && err == nil; i++ {
		err = try()
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", err)
}

func TestARestoredDiskDoesNotTrustAMailboxThatItsPeerHasLeft(t *testing.T) {
	showsInSomeWorld(t, func() error {
		w := newWorld(t, 1, 5)
		all := w.fleet(2)
		laptop, phone := all[0], all[1]
		usual := w.mailboxesOf(laptop, 3)
		w.reopen(laptop)
		// These rounds fall short in various ways, since the two are never online together.
		inTurn := func(all ...*device) {
			for _, d := range all {
				_ = d.Sync(w.context(d))
				w.reopen(d)
			}
		}
		w.refuse(phone, usual...)
		inTurn(phone, laptop, phone)
		dirs := []string{phone.options.Dir, phone.options.StateDir}
		w.ok(phone.Close())
		for _, dir := range dirs {
			w.ok(os.CopyFS(dir+".old", os.DirFS(dir)))
		}
		// Neither writes to a further mailbox now, so those get no sign of what the restore undoes.
		for _, d := range all {
			w.refuseIf(d, func(addr string) bool { return !slices.Contains(usual, addr) })
		}
		inTurn(phone, laptop)
		w.leaveNews(laptop)
		w.ok(phone.Close())
		for _, dir := range dirs {
			w.ok(os.RemoveAll(dir))
			w.ok(os.Rename(dir+".old", dir))
		}
		return w.succeedsWhileBehind(phone, usual...)
	})
}
