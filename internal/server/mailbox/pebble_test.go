package mailbox

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, fs vfs.FS, report func(error)) *diskStore {
	t.Helper()
	s, err := openDiskStore(&patientFS{FS: fs}, "/boxes", 1<<20, report)
	must(t, err)
	s.fs.pacer.off.Store(true)
	return s
}

// churn is random writes over a fixed set of keys of each kind.
type churn struct {
	*rand.Rand
	keys  [][]byte
	model MemStore
}

func newChurn(seed uint64) *churn {
	c := &churn{Rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range 200 {
		box := wire.Name{byte(i)}
		c.keys = append(c.keys, indexKey(box), slotKey(box, wire.SlotID{}), partKey(box, wire.SlotID{}, wire.PartID{}))
	}
	return c
}

func (c *churn) write(t *testing.T, s Store) {
	t.Helper()
	writes := make([]Write, 1+c.IntN(150))
	for i := range writes {
		writes[i].Key = c.keys[c.IntN(len(c.keys))]
		if c.IntN(8) > 0 {
			writes[i].Value = noise(c.Int(), 1+c.IntN(1<<c.IntN(15)))
		}
	}
	must(t, errors.Join(s.Apply(writes), c.model.Apply(writes)))
}

func (c *churn) check(t *testing.T, s Store) {
	t.Helper()
	for _, key := range c.keys {
		got, err := s.Get(key)
		if want := c.model.values[string(key)]; err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%q has %d bytes, or others than the %d written; %v", key[:2], len(got), len(want), err)
		}
	}
}

// Power is cut while flushes and compactions are under way.
func TestValuesSurviveCompactionAndPowerCuts(t *testing.T) {
	testrun.Long(t)
	for seed := range uint64(3) {
		c, disk, report := newChurn(seed), vfs.NewCrashableMem(), func(err error) { t.Error(err) }
		s := openStore(t, newDisk(disk), report)
		for range 60 {
			c.write(t, s)
			_, err := s.db.AsyncFlush()
			must(t, err)
			if c.IntN(20) == 0 {
				must(t, s.reclaim(t.Context()))
			}
			if c.IntN(10) == 0 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.IntN(2) * 50, RNG: c.Rand})
				must(t, s.db.Close())
				s = openStore(t, newDisk(disk), report)
			}
			c.check(t, s)
		}
		must(t, s.db.Close())
	}
}

func TestAFlushThatFindsTheDiskFullLosesNothing(t *testing.T) {
	var fail, reported atomic.Bool
	full := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && isTable(op.Path) && fail.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	})
	c, s := newChurn(0), openStore(t, errorfs.Wrap(vfs.NewMem(), full), func(error) { reported.Store(true) })
	c.write(t, s)
	fail.Store(true)
	must(t, s.db.Flush())
	c.check(t, s)
	must(t, s.db.Close())
	if !reported.Load() {
		t.Error("the failure was not reported")
	}
}

func TestHeadsCountAfterARestartAndExpiryFreesThem(t *testing.T) {
	testrun.Long(t)
	const boxes, size = 60, wire.MaxHead
	disk, config := newDisk(vfs.NewMem()), Config{MaxDisk: 9 << 20, Now: func() time.Time { return epoch }}
	s := open(t, disk, config)
	for i := range boxes {
		box := wire.Name{byte(i)}
		accepted(t, s.Serve(client{box: box}, deposit(box, 1, 1, size)))
	}
	must(t, errors.Join(s.store.db.Flush(), s.Close()))

	s = open(t, disk, config)
	if used := s.usage.Load().used; used < boxes*size || used > boxes*size*11/10 {
		t.Fatalf("%d bytes of heads count as %d", boxes*size, used)
	}
	for i := 0; i < boxes; i += 2 {
		_, err := s.boxes.Expire(epoch.Add(8*day), wire.Name{byte(i)})
		must(t, err)
	}
	eventually(t, "their space is back", func() bool { return s.usage.Load().used < boxes*size*6/10 })
}
