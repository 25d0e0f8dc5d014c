package mailbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// failingWrites lets so many writes through, and fails all later ones.
func failingWrites(disk vfs.FS, left *atomic.Int64, cause syscall.Errno) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, storeDir) && left.Add(-1) < 0 {
			return &fs.PathError{Op: "write", Path: op.Path, Err: cause}
		}
		return nil
	}))
}

// The disk fails at each step of a start in turn.
func TestAStartThatCannotWriteExitsAndDiscardsNothing(t *testing.T) {
	original := vfs.NewCrashableMem()
	s := open(t, newDisk(original), Config{})
	v := fill(t, s, 1, 100, 2)[0]
	must(t, s.Close())
	for cause, hint := range map[syscall.Errno]string{syscall.ENOSPC: "hint: the disk is full", syscall.EROFS: "hint: check that disk"} {
		for writes := int64(0); ; writes++ {
			var left atomic.Int64
			left.Store(writes)
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			s, err := tryOpen(t, failingWrites(newDisk(disk), &left, cause), Config{})
			after := disk.CrashClone(vfs.CrashCloneCfg{})
			if left.Store(1 << 40); err == nil {
				_ = s.Close() // A write may have failed since.
				break
			}
			if !errors.Is(err, cause) || !strings.Contains(err.Error(), hint) {
				t.Fatalf("%v after %d writes: %v", cause, writes, err)
			}
			reply := accepted(t, open(t, newDisk(after), Config{}).Serve(client{box: v.box}, deposit(v.box, 2, 1, 10)))
			if !reply.Receipt.Covers(&v.receipts[len(v.receipts)-1]) {
				t.Fatalf("%v after %d writes lost deposits", cause, writes)
			}
		}
	}
}

func TestAFailedWriteEndsTheMailboxAndIsNeverSignedFor(t *testing.T) {
	var left atomic.Int64
	left.Store(1 << 40)
	s, err := tryOpen(t, failingWrites(newDisk(vfs.NewMem()), &left, syscall.EIO), Config{})
	must(t, err)
	left.Store(0)
	answer := make(chan wire.Message, 1)
	go func() { answer <- s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 10)) }()
	<-s.Alive().Done()
	refused(t, s.Serve(client{box: testBox}, deposit(testBox, 2, 1, 10)), wire.RefusedStorage)
	if err := s.Close(); !errors.Is(err, syscall.EIO) || s.Health() == nil || s.resets.Load() != 0 {
		t.Errorf("closed with %v", err)
	}
	if len(answer) > 0 {
		refused(t, <-answer, wire.RefusedStorage)
	}
}

func TestABadSectorIsDamageAndAShortageIsNot(t *testing.T) {
	for err, want := range map[error]bool{
		&fs.PathError{Op: "read", Err: syscall.EIO}:    true,
		&fs.PathError{Op: "open", Err: syscall.ENOENT}: true,
		&fs.PathError{Op: "open", Err: syscall.EMFILE}: false,
		&fs.PathError{Op: "open", Err: syscall.EACCES}: false,
		&fs.PathError{Op: "write", Err: syscall.EIO}:   false,
		errFormat: false,
	} {
		if isDamage(fmt.Errorf("pebble: %w", err)) != want {
			t.Errorf("%v: want %v", err, want)
		}
	}
}

func TestEachLimitIsNamedToTheDeviceAndInTheLog(t *testing.T) {
	for want, c := range map[wire.Limit]struct {
		config Config
		flag   string
	}{
		wire.LimitDisk:         {Config{MaxDisk: 100_000, BytesPerSource: 1 << 30}, "--max-disk"},
		wire.LimitAddressBytes: {Config{BytesPerSource: 100_000}, "--address-disk"},
		wire.LimitAddressBoxes: {Config{BoxesPerSource: 1}, "--address-boxes"},
		wire.LimitQuota:        {Config{Quota: 100_000}, "--quota"},
	} {
		var log bytes.Buffer
		c.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		s, source := open(t, newDisk(vfs.NewMem()), c.config), server.SourceOf(netip.MustParseAddr("192.0.2.1"))
		if reply := accepted(t, s.Serve(client{box: testBox, source: source}, deposit(testBox, 1, 1, 10, newPart(1, 10)))); reply.Limit != 0 {
			t.Errorf("a deposit that fits met %q", reply.Limit)
		}
		var got wire.Limit
		switch reply := s.Serve(client{source: source}, deposit(wire.Name{}, 1, 1, 10, newPart(1, 200_000))).(type) {
		case *wire.Refusal:
			got = reply.Limit
		case *wire.CheckedIn:
			got = reply.Limit
		}
		if must(t, s.Close()); got != want || !strings.Contains(log.String(), "flag="+c.flag+" client=192.0.2.1") {
			t.Errorf("want %q, got %q and the log %s", want, got, &log)
		}
	}
}

// A new store's first write is its version, which comes after Pebble has opened.
func TestANewStoreThatCannotWriteItsLogExits(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		disk := errorfs.Wrap(newDisk(vfs.NewMem()), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log") {
				return &fs.PathError{Op: "write", Path: op.Path, Err: cause}
			}
			return nil
		}))
		done := make(chan error, 1)
		go func() {
			_, err := tryOpen(t, disk, Config{})
			done <- err
		}()
		select {
		case err := <-done:
			if !errors.Is(err, cause) || !strings.Contains(err.Error(), "hint: ") {
				t.Errorf("%v: %v", cause, err)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("%v: the mailbox has neither started nor failed", cause)
		}
	}
}

func TestAStoreInALaterFormatOfPebbleIsRefusedAndKept(t *testing.T) {
	disk := newDisk(vfs.NewMem())
	must(t, open(t, disk, Config{}).Close())
	marker, _, err := atomicfs.LocateMarker(disk, storeDir, "format-version")
	must(t, err)
	must(t, errors.Join(marker.Move("099"), marker.Close()))
	before := files(t, disk)
	if _, err := tryOpen(t, disk, Config{}); !errors.Is(err, errFormat) || !slices.Equal(files(t, disk), before) {
		t.Errorf("got %v and the files %q", err, files(t, disk))
	}
}

func TestALackOfDescriptorsIsWaitedOut(t *testing.T) {
	var failures atomic.Int64
	s := open(t, errorfs.Wrap(newDisk(vfs.NewMem()), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && failures.Add(-1) >= 0 {
			return &fs.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
		}
		return nil
	})), Config{})
	vaults := fill(t, s, 1, 100, 1)
	failures.Store(2)
	flushed := make(chan error, 1)
	go func() { flushed <- s.store.db.Flush() }()
	select {
	case err := <-flushed:
		must(t, err)
	case <-s.Alive().Done():
	}
	must(t, context.Cause(s.store.broken))
	if failures.Load() > 0 {
		t.Fatal("no file was created")
	}
	if !vaults[0].exchange(t, s) {
		t.Error("a deposit failed")
	}
}

func TestAMailboxThatStartsOnAFullDiskServesAndResumes(t *testing.T) {
	disk, c := newDisk(vfs.NewMem()), client{box: testBox}
	s, first := open(t, disk, Config{}), deposit(testBox, 1, 1, 10, newPart(1, 100))
	accepted(t, s.Serve(c, first))
	for range 2 {
		must(t, s.Close())
		disk.free.Store(0)
		disk.full.Store(true)
		s = open(t, disk, Config{CloseWithin: time.Minute})
		refused(t, s.Serve(c, deposit(testBox, 2, 1, 10)), wire.RefusedFull)
		if len(accepted(t, s.Serve(c, &wire.ReadBox{})).Slots) != 1 || !fetchesPart(s, first) || !errors.Is(s.Health(), errFull) {
			t.Fatalf("it does not serve what it holds, or its health is %v", s.Health())
		}
	}
	disk.full.Store(false)
	disk.free.Store(50 << 30)
	eventually(t, "it has room", func() bool { return s.Health() == nil })
	if len(accepted(t, s.Serve(c, deposit(testBox, 2, 1, 10))).Slots) != 1 || !fetchesPart(s, first) {
		t.Error("it lost what it held")
	}
}
