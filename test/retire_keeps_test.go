package keystead_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/kv"
)

// declines requires that d0 is not erased, and that the other device gives a reason.
func (w *world) declines(leaver, heir *device, reason string) {
	w.Helper()
	w.refuses(w.retire(leaver), keystead.ErrRetiring)
	if err := heir.ConfirmRetirement("d0"); err == nil || !strings.Contains(err.Error(), reason) {
		w.Fatalf("the other device says: %v", err)
	}
}

// settledBody closes a device, and returns the stored body of its last edit.
func (w *world) settledBody(d *device) (last []byte) {
	w.ok(d.Close())
	folder, err := store.Lock(d.options.Dir, false)
	w.ok(err)
	s, err := folder.Open()
	w.ok(err)
	w.ok(s.Scan(kv.Bodies, func(_, body []byte) error { last = bytes.Clone(body); return nil }))
	w.ok(errors.Join(s.Settle(), s.Close(), folder.Unlock()))
	return last
}

func TestAnHeirSignsOnlyForWhatItCanRead(t *testing.T) {
	subtest(t, "a rotted attachment is fetched first", func(t *testing.T) {
		w := newWorld(t, 1, 0)
		leaver, heir, file := w.withUnnoticedRot()
		w.reopen(heir)
		heir.Connect()
		w.ok(w.retire(leaver))
		w.hasAttachment(heir, "scan", file)
	})
	subtest(t, "a rotted edit", func(t *testing.T) {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		w.set(all[0], "bank", "one")
		w.converge(all...)
		body := w.settledBody(all[1])
		w.reopen(all[1])
		all[1].Connect()
		w.converge(all...)
		f, err := os.OpenFile(filepath.Join(all[1].options.Dir, "vault.db"), os.O_RDWR, 0)
		w.ok(err)
		for stored := w.fileOf(all[1], "vault.db"); bytes.Contains(stored, body); stored = stored[:bytes.LastIndex(stored, body)] {
			_, err = f.WriteAt(make([]byte, len(body)), int64(bytes.LastIndex(stored, body)))
			w.ok(err)
		}
		w.ok(f.Close())
		w.declines(all[0], all[1], "damaged")
	})
	subtest(t, "a rotted file of the attic", func(t *testing.T) {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		w.set(all[0], "bank", "one")
		w.converge(all...)
		w.purgeAndErase([]*device{all[1], all[0]}, "bank")
		w.ok(os.Truncate(w.atticFiles(all[1])[0], 100))
		w.declines(all[0], all[1], "purge --now")
	})
	subtest(t, "a purged attachment that never came", func(t *testing.T) {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		leaver, heir := all[0], all[1]
		w.ok(heir.Close())
		w.attach(leaver, "scan", 20_000)
		w.purge(leaver, "scan")
		heir.hooks.DiskSpace = func() (free, total int64) { return 8 << 20, 64 << 20 } // There is room for edits alone.
		w.reopen(heir)
		heir.Connect()
		w.converge(all...)
		w.declines(leaver, heir, "purge --now")
		w.ok(errors.Join(leaver.ForgetPurged(), w.retire(leaver)))
	})
	subtest(t, "a purged attachment that did come", func(t *testing.T) {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		file := w.attach(all[0], "scan", 20_000)
		w.converge(all...)
		w.purgeAndErase(all, "scan")
		w.ok(w.retire(all[0]))
		w.unpurge(all[1], "scan")
		w.hasAttachment(all[1], "scan", file)
	})
}

// The leaver's disk is put back whole, so only its slot has an edit, and only its keys would ever read that.
func TestALeaverFirstReadsWhatItHadLeft(t *testing.T) { virtual(t, testALeaverFirstReadsWhatItHadLeft) }

func testALeaverFirstReadsWhatItHadLeft(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	leaver, heir := all[0], all[1]
	w.set(leaver, "bank", "old")
	w.converge(all...)
	w.ok(errors.Join(leaver.Close(), heir.Close()))
	dirs := []string{leaver.options.Dir, leaver.options.StateDir}
	for _, dir := range dirs {
		w.ok(os.CopyFS(dir+".old", os.DirFS(dir)))
	}
	w.reopen(leaver)
	w.set(leaver, "bank", "left")
	w.refuses(w.takeTurns(leaver), keystead.ErrLocalOnly)
	w.ok(leaver.Close())
	for _, dir := range dirs {
		w.ok(errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir)))
	}

	list, err := serverlist.Parse(w.list)
	w.ok(err)
	var down atomic.Bool
	down.Store(true)
	for _, d := range all {
		dial := d.options.Network.Dial
		d.options.Network.TCPOnly = true
		d.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
			if down.Load() && addr == list.Mailboxes[0].Addr {
				return nil, syscall.ECONNREFUSED
			}
			return dial(ctx, network, addr)
		})
		w.reopen(d)
	}
	heir.Connect()
	w.refuses(w.retire(leaver), keystead.ErrUnreached)

	leaver.options.Network.NoServers = true
	w.reopen(leaver)
	w.refuses(w.retire(leaver), keystead.ErrUnreached)

	down.Store(false)
	leaver.options.Network.NoServers = false
	w.reopen(leaver)
	leaver.Connect()
	w.eventuallyShows(heir, "bank", "left")
}

// The request may be one that a restore has brought back, and only the mailboxes could show that.
func TestAnHeirFirstReadsTheMailboxes(t *testing.T) { virtual(t, testAnHeirFirstReadsTheMailboxes) }

func testAnHeirFirstReadsTheMailboxes(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	leaver, heir := all[0], all[1]
	w.converge(all...)
	w.ok(heir.Close())
	w.refuses(w.retire(leaver), keystead.ErrRetiring)

	list, err := serverlist.Parse(w.list)
	w.ok(err)
	var down atomic.Bool
	down.Store(true)
	dial := heir.options.Network.Dial
	heir.options.Network.TCPOnly = true
	heir.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		if down.Load() && addr == list.Mailboxes[0].Addr {
			return nil, syscall.ECONNREFUSED
		}
		return dial(ctx, network, addr)
	})
	w.reopen(heir)
	heir.Connect()
	w.declines(leaver, heir, "too few mailboxes")

	w.ok(heir.Close())
	heir.options.Network.NoServers = true
	w.reopen(heir)
	heir.Connect()
	w.declines(leaver, heir, "too few mailboxes")

	w.ok(heir.Close())
	down.Store(false)
	heir.options.Network.NoServers = false
	w.reopen(heir)
	heir.Connect()
	w.ok(w.retire(leaver))
}
