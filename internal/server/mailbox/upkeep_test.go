package mailbox

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// smallDisk makes no file once those in /boxes add up to its size.
type smallDisk struct {
	*vfs.MemFS
	size atomic.Int64
}

func (d *smallDisk) used() (n int64) {
	names, _ := d.List("/boxes")
	for _, name := range names {
		if info, err := d.Stat("/boxes/" + name); err == nil && isTable(name) {
			n += info.Size()
		}
	}
	return n
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(0, d.size.Load()-d.used())), TotalBytes: uint64(d.size.Load())}, nil
}

func (d *smallDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if d.used() >= d.size.Load() {
		return nil, syscall.ENOSPC
	}
	return d.MemFS.Create(name, c)
}

// The store is scaled down, to tables of 64 KiB.
func TestReclaimingNeedsLittleFreeSpace(t *testing.T) {
	const boxes, size = 2048, 16 << 10
	disk := &smallDisk{MemFS: vfs.NewMem()}
	disk.size.Store(1 << 30)
	s := newDiskStore(&patientFS{FS: disk}, "/boxes")
	s.fs.pacer.off.Store(true)
	o := s.options(1<<20, func(err error) { t.Error(err) })
	o.LBaseMaxBytes, o.DisableAutomaticCompactions = 512<<10, true
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = 64 << 10
	}
	var err error
	s.db, err = pebble.Open(s.dir, o)
	must(t, err)
	defer func() { must(t, s.db.Close()) }()
	key := func(i int) []byte { return partKey(wire.Name{byte(i >> 8), byte(i)}, wire.SlotID{}, wire.PartID{}) }
	var deposits, deletions []Write
	for i := range boxes {
		if deposits = append(deposits, Write{Key: key(i), Value: noise(i, size)}); i%8 == 0 {
			deletions = append(deletions, Write{Key: key(i), Frees: size})
		}
	}
	must(t, errors.Join(s.Apply(deposits), s.reclaim(t.Context()), s.Apply(deletions)))
	s.db.TestOnlyWaitForCleaning()

	disk.size.Store(boxes * size * 5 / 4)
	must(t, s.reclaim(t.Context()))
	eventually(t, "the space is back", func() bool { return disk.used() < boxes*size*9/10 })
	for i, w := range deposits {
		if got, err := s.Get(w.Key); err != nil || bytes.Equal(got, w.Value) == (i%8 == 0) {
			t.Fatalf("part %d has %d bytes: %v", i, len(got), err)
		}
	}
}

// watchedDisk calls its hooks, if they are set, in the middle of a measuring and of a commit.
type watchedDisk struct {
	*testDisk
	onMeasure, onSync atomic.Pointer[func()]
}

func callOnce(hook *atomic.Pointer[func()]) {
	if f := hook.Swap(nil); f != nil {
		(*f)()
	}
}

func (d *watchedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	callOnce(&d.onMeasure)
	return d.testDisk.GetDiskUsage(dir)
}

// holdUpMeasuring stops the service's own measurings, so that no timer decides what a test sees.
func (d *watchedDisk) holdUpMeasuring(t *testing.T) (resume func()) {
	held, resumed := make(chan struct{}), make(chan struct{})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	d.onMeasure.Store(new(func() { close(held); <-resumed }))
	<-held
	return resume
}

func (d *watchedDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.testDisk.Create(name, c)
	if !strings.HasSuffix(name, ".log") { // Only a commit waits for these.
		return f, err
	}
	return watchedFile{f, d}, err
}

type watchedFile struct {
	vfs.File
	disk *watchedDisk
}

func (f watchedFile) SyncData() error {
	callOnce(&f.disk.onSync)
	return f.File.SyncData()
}

func TestDepositsCountWhileTheStoreIsMeasured(t *testing.T) {
	const limit, size = 8 << 20, 1 << 20
	disk := &watchedDisk{testDisk: newDisk(vfs.NewMem())}
	s := open(t, disk, Config{MaxDisk: limit})
	accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 10, newPart(1, size))))
	room := make(chan Room, 1)
	disk.onMeasure.Store(new(func() { room <- s.room() }))
	if got := (<-room).Head; got > limit-size {
		t.Errorf("it had room for %d bytes", got)
	}
}

// Such a measuring counts the commit twice. So a store that is within one commit of its limit refuses heads until the next.
func TestAMeasuringDuringACommitErrsOnTheSafeSide(t *testing.T) {
	testrun.Long(t)
	const limit = wire.MaxData * 3 / 2
	disk := &watchedDisk{testDisk: newDisk(vfs.NewMem())}
	s := open(t, disk, Config{MaxDisk: limit})
	disk.holdUpMeasuring(t)
	var atEachSync func()
	atEachSync = func() { _ = s.measure(); disk.onSync.Store(&atEachSync) }
	disk.onSync.Store(&atEachSync)
	if reply := accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 10, newPart(1, wire.MaxData)))); len(reply.Missing) > 0 {
		t.Fatal("the part was not taken")
	}
	disk.onSync.Store(nil)
	refused(t, s.Serve(client{box: testBox}, deposit(testBox, 2, 1, 10)), wire.RefusedFull)
	must(t, s.measure())
	accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 2, 1, 10)))
}

func TestDeletionsAreGarbageOnlyOnceTheyAreCommitted(t *testing.T) {
	const size = 1000
	disk := &watchedDisk{testDisk: newDisk(vfs.NewMem())}
	s := open(t, disk, Config{})
	during := make(chan int64, 1)
	disk.onSync.Store(new(func() { during <- s.store.garbage.Load() }))
	must(t, s.store.Apply([]Write{{Key: partKey(testBox, wire.SlotID{}, wire.PartID{}), Frees: size}}))
	if during, after := <-during, s.store.garbage.Load(); during != 0 || after != size {
		t.Errorf("the garbage was %d during the commit, and %d after", during, after)
	}
}

func TestAnAddressGetsAPartOfTheDiskThatThereIs(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{MaxDisk: 1 << 40})
	if most := (maxDebtDays + 1) * s.sources.bytes; most > float64(s.usage.Load().size)*0.6 {
		t.Errorf("an address may come to hold %.0f bytes", most)
	}
}
