package storm

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/child"
)

var mailboxRole = child.Role{Name: "storm-mailbox", Run: runMailbox}

// How the disk fails.
const slowSync, fullFor = 300 * time.Millisecond, 20 * time.Second

// post is what the mailbox's process is started with.
type post struct {
	Options options
	Listen  string
}

// runMailbox runs the product's mailbox with its default limits. It answers with its address, and is then told when the storm begins.
func runMailbox(parent *child.Pipe) error {
	var job post
	if err := parent.Receive(&job); err != nil {
		return err
	}
	f, err := job.Options.fleet()
	if err != nil {
		return err
	}
	disk, failed := &faultyDisk{FS: vfs.Default}, make(chan error, 2)
	o := servercmd.Options{Role: wire.Mailbox, Dir: job.Options.runDir(), Listen: job.Listen, Key: keyOf(f), MetricsListen: "127.0.0.1:0"}
	o.Mailbox.FS = disk
	// It needs only the relays' hosts, and so any port.
	if err := job.Options.follow(f, netip.AddrPortFrom(job.Options.host(), 1), &o); err != nil {
		return err
	}
	servercmd.TuneProcess(o.Role)
	o.Ready = func(entry wire.Server) {
		go func() {
			var start time.Time
			err := errors.Join(parent.Send(entry.Addr), parent.Receive(&start))
			if err == nil {
				err = job.Options.meetStorm(start, disk)
			}
			if err != nil {
				failed <- err
			}
		}()
	}
	go func() { failed <- servercmd.Run(context.Background(), o) }() // It ends by being killed.
	return <-failed
}

// meetStorm has the disk fail, and takes the profile.
func (o *options) meetStorm(start time.Time, disk *faultyDisk) error {
	time.Sleep(time.Until(start.Add(-2 * time.Second))) // A mailbox measures its disk only now and then.
	disk.slow.Store(o.Fault == slowDisk)
	disk.full.Store(o.Fault == fullDisk)
	time.AfterFunc(time.Until(start.Add(fullFor)), func() { disk.full.Store(false) })
	return o.profile(start, "mailbox")
}

func (o *options) profile(start time.Time, name string) error {
	if time.Sleep(time.Until(start)); !o.Profile {
		return nil
	}
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	time.Sleep(time.Until(start.Add(o.Length - time.Second)))
	pprof.StopCPUProfile()
	return os.WriteFile(filepath.Join(o.Dir, name+".pprof"), profile.Bytes(), 0o600)
}

// faultyDisk is the real one, which can be slow to sync, or say that it has no room.
type faultyDisk struct {
	vfs.FS
	slow, full atomic.Bool
}

func (d *faultyDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.full.Load() {
		usage.AvailBytes = 0
	}
	return usage, err
}

func (d *faultyDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, c))
}

func (d *faultyDisk) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.ReuseForWrite(old, name, c))
}

func (d *faultyDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return faultyFile{f, d}, nil
}

type faultyFile struct {
	vfs.File
	disk *faultyDisk
}

func (f faultyFile) Sync() error     { return f.slowly(f.File.Sync()) }
func (f faultyFile) SyncData() error { return f.slowly(f.File.SyncData()) }

func (f faultyFile) slowly(err error) error {
	if f.disk.slow.Load() {
		time.Sleep(slowSync)
	}
	return err
}
