package mailbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

const storeDir = "/mailbox/" + StoreDir

// vault is the devices of one box. It holds every answer against what they deposited
// and against every earlier receipt.
type vault struct {
	box      wire.Name
	size     int // of each deposit's part
	counter  uint64
	receipts []wire.Receipt
}

func (v *vault) part(counter uint64) wire.Part { return newPart(int(counter), v.size) }

// read checks in as a device, and fetches the others' parts. It reports whether nothing was refused.
func (v *vault) read(t *testing.T, s *Service, request *wire.CheckIn) (*wire.CheckedIn, bool) {
	t.Helper()
	if n := len(v.receipts); n > 0 {
		request.Follows = v.receipts[n-1].Incarnation
	}
	resets := s.resets.Load()
	reply, ok := s.Serve(client{box: v.box}, request).(*wire.CheckedIn)
	if !ok {
		return nil, false
	}
	for _, earlier := range v.receipts {
		goesBack := earlier.Incarnation == reply.Receipt.Incarnation && !reply.Receipt.Covers(&earlier)
		if goesBack || earlier.Contradicts(&reply.Receipt) {
			t.Errorf("%+v convicts the mailbox after %+v", reply.Receipt, earlier)
		}
	}
	v.receipts = append(v.receipts, reply.Receipt)
	for _, slot := range reply.Slots {
		if !slot.Verify(v.box) || len(slot.Head) == 0 || reply.Receipt.Find(slot.ID()) != slot.Mark() {
			t.Errorf("a wrong slot with counter %d", slot.Counter)
		}
		want := v.part(slot.Counter)
		fetched, ok := s.Serve(client{box: v.box}, whole(slot.ID(), want.ID)).(*wire.Range)
		if !ok {
			return nil, false
		}
		if got := fetched.Data; len(got) == 0 && s.resets.Load() > resets {
			return nil, false
		} else if !bytes.Equal(got, want.Data) {
			t.Errorf("a wrong part of %d bytes", len(got))
		}
	}
	return reply, true
}

// exchange reports whether a deposit got from one device to another.
func (v *vault) exchange(t *testing.T, s *Service) bool {
	t.Helper()
	var reply *wire.CheckedIn
	ok := true
	for device := 0; device < 2 && ok; device++ {
		v.counter++
		reply, ok = v.read(t, s, deposit(v.box, device, v.counter, 300, v.part(v.counter)))
	}
	return ok && len(reply.Slots) == 1 && reply.Slots[0].Counter == v.counter-1
}

// fill makes a store with some boxes in tables and all in the log. With many rounds it has several levels.
func fill(t *testing.T, s *Service, boxes, size, rounds int) []*vault {
	t.Helper()
	vaults := make([]*vault, boxes)
	for i := range vaults {
		vaults[i] = &vault{box: wire.Name{byte(i * 37), byte(i)}, size: size}
	}
	for round := range rounds {
		for _, v := range vaults[round*boxes/rounds:] {
			if !v.exchange(t, s) {
				t.Fatal("an undamaged mailbox refused")
			}
		}
		if round < rounds-1 {
			must(t, s.store.db.Flush())
		}
		if round == 1 {
			must(t, s.store.reclaim(t.Context()))
		}
	}
	return vaults
}

// harms are the ways in which a file goes bad. Each is given its contents; nil deletes it.
var harms = map[string]func([]byte) []byte{
	"first bit":  func(b []byte) []byte { return flip(b, 0) },
	"middle bit": func(b []byte) []byte { return flip(b, len(b)/2) },
	"late bit":   func(b []byte) []byte { return flip(b, len(b)-20) },
	"zeroed":     func(b []byte) []byte { return make([]byte, len(b)) },
	"halved":     func(b []byte) []byte { return b[:len(b)/2] },
	"deleted":    func([]byte) []byte { return nil },
}

func flip(b []byte, at int) []byte {
	if at < 0 || at >= len(b) {
		return append(b, 4)
	}
	b[at] ^= 4
	return b
}

func spoil(t *testing.T, disk vfs.FS, name string, harm func([]byte) []byte) {
	t.Helper()
	path := storeDir + "/" + name
	f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	before, err := io.ReadAll(f)
	must(t, err)
	after := harm(before)
	if after != nil && len(after) >= len(before) { // in place, so that open files see it
		_, err = f.WriteAt(after, 0)
		must(t, errors.Join(err, f.Close()))
		return
	}
	must(t, errors.Join(f.Close(), disk.Remove(path)))
	if after != nil {
		f, err = disk.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(after)
		must(t, errors.Join(err, f.Close()))
	}
}

func files(t *testing.T, disk vfs.FS) []string {
	t.Helper()
	names, err := disk.List(storeDir)
	must(t, err)
	slices.Sort(names)
	return names
}

func spoilTables(t *testing.T, disk vfs.FS) {
	t.Helper()
	for _, name := range files(t, disk) {
		if isTable(name) {
			spoil(t, disk, name, harms["first bit"])
		}
	}
}

// recovers has all the vaults use the mailbox at once, until each is served.
func recovers(t *testing.T, s *Service, vaults []*vault) {
	t.Helper()
	var wg sync.WaitGroup
	for _, v := range vaults {
		wg.Go(func() { eventually(t, "a deposit gets through", func() bool { return v.exchange(t, s) }) })
	}
	wg.Wait()
	eventually(t, "it is healthy", func() bool { return s.Health() == nil })
}

func TestDamageToAnyFileIsHealedAndGivesNoWrongAnswer(t *testing.T) {
	testrun.Long(t)
	for name, c := range map[string]struct{ boxes, size, rounds int }{
		"log only": {2, 100, 1}, "small": {2, 100, 2}, "large": {12, 3 * blockSize, 4},
	} {
		original := vfs.NewCrashableMem()
		s := open(t, newDisk(original), Config{})
		filled := fill(t, s, c.boxes, c.size, c.rounds)
		must(t, s.Close())
		original = original.CrashClone(vfs.CrashCloneCfg{})
		for _, file := range files(t, original) {
			for how, harm := range harms {
				t.Run(fmt.Sprintf("%s/%s/%s", name, file, how), func(t *testing.T) {
					t.Parallel()
					disk := newDisk(original.CrashClone(vfs.CrashCloneCfg{}))
					spoil(t, disk, file, harm)
					var vaults []*vault
					for _, v := range filled {
						vaults = append(vaults, &vault{v.box, v.size, v.counter, slices.Clone(v.receipts)})
					}
					recovers(t, open(t, disk, Config{}), vaults)
				})
			}
		}
	}
}

// No request need ever read the bad block: Pebble would retry the compaction for ever.
func TestDamageThatOnlyACompactionMeetsIsHealedUnderLoad(t *testing.T) {
	var emptied atomic.Int32
	disk := newDisk(vfs.NewMem())
	s := open(t, disk, Config{Emptied: func() { emptied.Add(1) }})
	idle := fill(t, s, 4, 3*blockSize, 1)
	must(t, s.store.db.Flush())
	spoil(t, disk, files(t, disk)[slices.IndexFunc(files(t, disk), isTable)], harms["middle bit"])

	busy := []*vault{{box: wire.Name{0, 9}, size: 100}, {box: wire.Name{200, 9}, size: 100}}
	eventually(t, "the store is replaced", func() bool {
		recovers(t, s, busy)
		s.open.RLock()
		defer s.open.RUnlock()
		// Once a compaction is due, more flushes could only pile up to Pebble's write stall, which a damaged store never ends.
		if m := s.store.db.Metrics(); m.MemTable.Count == 1 && m.Levels[0].Sublevels <= 2*l0Sublevels {
			_, err := s.store.db.AsyncFlush()
			must(t, err)
		}
		return emptied.Load() > 0
	})
	recovers(t, s, slices.Concat(idle, busy))
	if kept, _ := disk.List(s.aside.dir); emptied.Load() != 1 || !slices.ContainsFunc(kept, isTable) {
		t.Errorf("emptied %d times, and kept %v", emptied.Load(), kept)
	}

	disk.free.Store(maxReserve)
	eventually(t, "the damaged store gives up its space", func() bool { _, err := disk.Stat(s.aside.dir); return err != nil })
}

func TestABoxThatDisagreesWithItsIndexIsDiscardedAlone(t *testing.T) {
	first := deposit(testBox, 0, 1, 300, newPart(1, 100))
	for name, write := range map[string]Write{
		"index": {Key: indexKey(testBox), Value: []byte("short")},
		"slot":  {Key: slotKey(testBox, first.Slot.ID())},
		"part":  {Key: partKey(testBox, first.Slot.ID(), first.Keep[0])},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, newDisk(vfs.NewMem()), Config{})
			v, other := &vault{box: testBox, size: 100, counter: 2}, fill(t, s, 1, 100, 1)[0]
			v.read(t, s, first)
			must(t, s.store.Apply([]Write{write}))
			s.boxes.memory.forget(write.Key) // or its sound copy would be served
			if _, served := v.read(t, s, deposit(testBox, 1, 2, 300, v.part(2))); served {
				t.Fatal("a damaged box was served")
			}
			if keys, err := s.store.Keys([]byte("a"), []byte("v"), 100); err != nil || len(keys) != 5 {
				t.Errorf("%d keys are left, want the other box's 5: %v", len(keys), err)
			}
			recovers(t, s, []*vault{v, other})
			if other.receipts[0].Incarnation != other.receipts[len(other.receipts)-1].Incarnation {
				t.Error("another box was emptied too")
			}
		})
	}
}

func TestADiskThatKeepsDamagingStoresEndsTheMailbox(t *testing.T) {
	disk := newDisk(vfs.NewMem())
	s, err := tryOpen(t, disk, Config{})
	must(t, err)
	for heals := int64(0); s.Alive().Err() == nil; heals++ {
		vaults := fill(t, s, 1, 100, 1)
		must(t, s.store.db.Flush())
		spoilTables(t, disk)
		vaults[0].exchange(t, s)
		eventually(t, "it acts", func() bool { return s.Alive().Err() != nil || s.resets.Load() > heals && s.Health() == nil })
	}
	if err := s.Close(); s.resets.Load() != maxHeals || s.Health() == nil || !strings.Contains(fmt.Sprint(err), "hint: check that disk") {
		t.Errorf("after %d heals: %v", s.resets.Load(), err)
	}
}
