package mailbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/testrun"
)

// testDisk is a disk in memory that can lose power, fill up, and sync slowly.
type testDisk struct {
	*vfs.MemFS
	free     atomic.Int64
	full     atomic.Bool // writes fail, whatever free says
	syncTime time.Duration
}

func newDisk(mem *vfs.MemFS) *testDisk {
	d := &testDisk{MemFS: mem}
	d.free.Store(100 << 30)
	return d
}

func (d *testDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free.Load()), TotalBytes: 100 << 30}, nil
}

func (d *testDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	f, err := d.MemFS.Create(name, c)
	return testFile{f, d}, err
}

func (d *testDisk) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.MemFS.ReuseForWrite(old, name, c)
	return testFile{f, d}, err
}

type testFile struct {
	vfs.File
	disk *testDisk
}

func (f testFile) Write(b []byte) (int, error) {
	if f.disk.full.Load() {
		n, _ := f.File.Write(b[:len(b)/2])
		return n, syscall.ENOSPC
	}
	return f.File.Write(b)
}

func (f testFile) SyncData() error {
	time.Sleep(f.disk.syncTime)
	return f.File.SyncData()
}

func tryOpen(t *testing.T, disk vfs.FS, c Config) (*Service, error) {
	t.Helper()
	c.Dir, c.Key, c.FS = "/mailbox", serverKey, disk
	must(t, disk.MkdirAll(c.Dir, 0o700))
	root, err := disk.OpenDir("/")
	must(t, err)
	must(t, errors.Join(root.Sync(), root.Close()))
	return Open(c)
}

func open(t *testing.T, disk vfs.FS, c Config) *Service {
	t.Helper()
	s, err := tryOpen(t, disk, c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting until", what)
		}
	}
}

// Writers and non-writing readers race on one box while the power is cut, again
// and again. Whatever had been released by then must be on the disk.
func TestEverythingReleasedSurvivesAPowerCut(t *testing.T) {
	disk := newDisk(vfs.NewCrashableMem())
	disk.syncTime = time.Millisecond
	s := open(t, disk, Config{})
	var (
		mu       sync.Mutex
		receipts []wire.Receipt
		noticed  []wire.Mark
		done     atomic.Bool
		wg       sync.WaitGroup
	)
	c := client{box: testBox, notify: func(m wire.Message) {
		mu.Lock()
		defer mu.Unlock()
		at := m.(*wire.Changed)
		digest := sha256.Sum256(noise(int(at.Counter), 500))
		noticed = append(noticed, wire.Mark{Slot: at.Slot, Counter: at.Counter, Digest: [8]byte(digest[:])})
	}}
	probe := deposit(testBox, 0, 1, 10)
	accepted(t, s.Serve(c, probe))
	for device := range 6 {
		wg.Go(func() {
			for counter := uint64(1); !done.Load(); counter++ {
				var request wire.Message = probe
				if device%2 == 1 {
					c := deposit(testBox, device, counter, 500)
					c.Notify, c.Nonce = true, wire.Nonce{1}
					request = c
				} else if device > 0 {
					request = &wire.ReadBox{Nonce: wire.Nonce{1}}
				}
				reply := s.Serve(c, request).(*wire.CheckedIn)
				mu.Lock()
				receipts = append(receipts, reply.Receipt)
				mu.Unlock()
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	defer wg.Wait()
	defer done.Store(true)
	var released []wire.Receipt
	for cut := range 20 {
		var marks []wire.Mark
		eventually(t, "more is written", func() bool {
			mu.Lock()
			defer mu.Unlock()
			released, marks = receipts, noticed
			return len(marks) > 5*(cut+1)
		})
		crashed := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: cut % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(cut), 0))})
		after := accepted(t, open(t, newDisk(crashed), Config{}).Serve(c, probe)).Receipt
		for _, r := range append([]wire.Receipt{{Marks: marks}}, released...) {
			if !after.Covers(&r) || after.Incarnation == r.Incarnation {
				t.Fatalf("after the cut the box is %+v, but it had shown %+v", after, r)
			}
		}
	}
	for i := range released {
		for j := max(0, i-50); j < i; j++ {
			if released[i].Contradicts(&released[j]) {
				t.Fatalf("%+v contradicts %+v", released[i], released[j])
			}
		}
	}
}

func fetchesPart(s *Service, c *wire.CheckIn) bool {
	got := s.Serve(client{box: testBox}, whole(c.Slot.ID(), c.Keep[0])).(*wire.Range)
	return bytes.Equal(got.Data, c.Upload[0].Data)
}

func TestAFillingDiskDegradesInSteps(t *testing.T) {
	testrun.Long(t)
	disk, metrics := newDisk(vfs.NewMem()), prometheus.NewRegistry()
	s, c := open(t, disk, Config{Metrics: metrics}), client{box: testBox}
	leave := func(free int64) {
		disk.free.Store(free)
		eventually(t, "the disk is measured", func() bool { return s.usage.Load().free == free })
	}
	first := deposit(testBox, 1, 1, 10, newPart(1, 100))
	accepted(t, s.Serve(c, first))

	leave(maxReserve - 1)
	refused(t, s.Serve(client{box: wire.Name{2}}, deposit(wire.Name{2}, 1, 1, 10)), wire.RefusedFull)
	if reply := accepted(t, s.Serve(c, deposit(testBox, 2, 1, 50_000, newPart(1, wire.MaxBacklogPart+1)))); len(reply.Missing) != 1 {
		t.Fatal("a nearly full disk took bulk data")
	}

	leave(maxReserve / 2)
	if err := s.Health(); !errors.Is(err, errFull) {
		t.Fatalf("health on a full disk: %v", err)
	}
	refused(t, s.Serve(c, deposit(testBox, 2, 2, 10)), wire.RefusedFull)
	if reply := accepted(t, s.Serve(c, first)); len(reply.Slots) != 1 || len(reply.Receipt.Marks) != 2 || !fetchesPart(s, first) {
		t.Fatal("a full disk stopped reads")
	}

	leave(50 << 30)
	must(t, s.Health())
	accepted(t, s.Serve(c, deposit(testBox, 2, 2, 10)))
	families, err := metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]float64{}
	for _, f := range families {
		for _, m := range f.GetMetric() {
			if strings.HasSuffix(f.GetName(), "checkins_total") {
				counts[m.GetLabel()[0].GetValue()] = m.GetCounter().GetValue()
			}
		}
	}
	if counts["written"] != 3 || counts["full"] != 2 || counts["unchanged"] != 1 {
		t.Fatalf("check-ins counted: %v", counts)
	}
}

func TestADiskFilledWithoutWarningIsWaitedOut(t *testing.T) {
	disk := newDisk(vfs.NewCrashableMem())
	s, c, other := open(t, disk, Config{}), client{box: testBox}, client{box: wire.Name{2}}
	first, caught := deposit(testBox, 1, 1, 10, newPart(1, 100)), deposit(other.box, 1, 1, 5000)
	accepted(t, s.Serve(c, first))

	disk.full.Store(true)
	answer := make(chan wire.Message, 1)
	go func() { answer <- s.Serve(other, caught) }()
	eventually(t, "the write waits", func() bool { return s.store.fs.waiting.Load() > 0 })
	refused(t, s.Serve(c, deposit(testBox, 1, 2, 10)), wire.RefusedFull)
	if accepted(t, s.Serve(c, first)); !fetchesPart(s, first) || len(answer) > 0 {
		t.Fatal("a full disk stopped reads, or a write that is not on it was answered")
	}

	disk.full.Store(false)
	accepted(t, <-answer)
	after := open(t, newDisk(disk.CrashClone(vfs.CrashCloneCfg{})), Config{})
	if reply := accepted(t, after.Serve(other, deposit(other.box, 2, 1, 10))); !bytes.Equal(reply.Slots[0].Head, caught.Slot.Head) {
		t.Fatal("the write that waited is damaged")
	}
}

func TestTheStoreLimitHoldsAndExpiryFreesIt(t *testing.T) {
	testrun.Long(t)
	var ahead atomic.Int64
	now := func() time.Time { return epoch.Add(time.Duration(ahead.Load())) }
	disk := &watchedDisk{testDisk: newDisk(vfs.NewMem())}
	s := open(t, disk, Config{MaxDisk: 8 << 20, Now: now})
	// The test measures the store itself, between commits. TestAMeasuringDuringACommitErrsOnTheSafeSide has the other case.
	resume := disk.holdUpMeasuring(t)
	counter := uint64(0)
	upload := func(device int) bool {
		counter++
		return len(accepted(t, s.Serve(client{box: testBox}, deposit(testBox, device, counter, 10, newPart(1, wire.MaxData)))).Missing) == 0
	}
	taken := 0
	for device := range 12 {
		if upload(device) {
			taken++
		}
		if device%2 == 0 {
			must(t, s.measure())
		}
	}
	resume()
	if taken < 6 || taken > 7 {
		t.Fatalf("an 8 MiB store took %d MiB", taken)
	}
	ahead.Store(int64(8 * day))
	s.sweepAfter(now(), nil)
	eventually(t, "there is room again", func() bool { return upload(0) })
}

func TestTheSweepVisitsEveryBoxInSteps(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{Now: func() time.Time { return epoch }})
	for i := range sweepStep + 10 {
		box := wire.Name{byte(i), byte(i >> 8)}
		accepted(t, s.Serve(client{box: box}, deposit(box, 1, 1, 10)))
	}
	var after *wire.Name
	for _, want := range []int{10, 0} {
		after = s.sweepAfter(epoch.Add(BoxLifetime), after)
		if left, err := s.boxes.List(nil, 1000); err != nil || len(left) != want || (after == nil) != (want == 0) {
			t.Fatalf("%d boxes are left, want %d; %v", len(left), want, err)
		}
	}
}

func TestOneAddressIsLimitedByItsNetGrowth(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{BoxesPerSource: 2, BytesPerSource: 200_000})
	source := server.SourceOf(netip.MustParseAddr("192.0.2.1"))
	from := func(box byte, counter uint64, parts ...wire.Part) wire.Message {
		return s.Serve(client{box: wire.Name{box}, source: source}, deposit(wire.Name{box}, 1, counter, 800, parts...))
	}
	for counter := range uint64(10) {
		if reply := accepted(t, from(1, counter+1, newPart(int(counter), 100_000))); len(reply.Missing) != 0 {
			t.Fatal("replacing a part was charged")
		}
	}
	if reply := accepted(t, from(2, 1, newPart(1, 100_000))); len(reply.Missing) != 1 {
		t.Fatal("the address went past its bytes")
	}
	refused(t, from(3, 1), wire.RefusedFull)
	accepted(t, s.Serve(client{box: wire.Name{3}}, deposit(wire.Name{3}, 1, 1, 10)))
	if room := s.sources.limit(2*day, source, Ample()); !room.NewBox || room.Parts != 150_000 {
		t.Fatalf("days later the address has %+v", room)
	}
}

func TestAClosedMailboxRefuses(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{})
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	refused(t, s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 10)), wire.RefusedDraining)
}
