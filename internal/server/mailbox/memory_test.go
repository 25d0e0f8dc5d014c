package mailbox

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
)

// watchedStore runs a function when a commit is in the store, before the mailbox knows that it is durable.
type watchedStore struct {
	Store
	during func() error
}

func (w watchedStore) Apply(writes []Write) error {
	if err := w.Store.Apply(writes); err != nil {
		return err
	}
	return w.during()
}

// ticking is a clock that never gives one millisecond twice, so that any wrong order convicts.
func ticking() func() time.Time {
	var ticks atomic.Int64
	return func() time.Time { return epoch.Add(time.Duration(ticks.Add(1)) * time.Millisecond) }
}

func TestAReadBesideAWriteShowsWhatIsDurableAndConvictsNobody(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{Now: ticking()})
	accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 100, newPart(1, 100))))
	var shown []*wire.CheckedIn
	read := func() {
		r := &wire.ReadBox{Backlog: wire.MaxBacklog}
		shown = append(shown, s.ReadNow(testBox, r), accepted(t, s.Serve(client{box: testBox}, r)))
	}
	s.boxes.store = watchedStore{s.store, func() error { read(); return nil }}
	c := deposit(testBox, 1, 2, 100, newPart(2, 100))
	c.Notify = true
	written := accepted(t, s.Serve(client{box: testBox, notify: func(wire.Message) { read() }}, c))
	for i, want := range []int{1, 1, 2, 2} { // two during the fsync, and two on the notice
		slot := deposit(testBox, 1, uint64(want), 100).Slot
		if r := shown[i]; !reflect.DeepEqual(r.Slots[0], slot) || !reflect.DeepEqual(r.Backlog[0].Parts, []wire.Part{newPart(want, 100)}) {
			t.Errorf("read %d does not show deposit %d", i, want)
		}
		if shown[i].Receipt.Contradicts(&written.Receipt) {
			t.Errorf("read %d contradicts the writer's receipt", i)
		}
	}
}

func TestAWrongCopyInMemoryCostsNoBox(t *testing.T) {
	c := deposit(testBox, 1, 1, 100, newPart(1, 100))
	for _, key := range [][]byte{indexKey(testBox), slotKey(testBox, c.Slot.ID()), partKey(testBox, c.Slot.ID(), c.Keep[0])} {
		s := open(t, newDisk(vfs.NewMem()), Config{})
		accepted(t, s.Serve(client{box: testBox}, c))
		s.boxes.memory.put(key, []byte("short"))
		r := &wire.ReadBox{Backlog: wire.MaxBacklog}
		if shown := accepted(t, s.Serve(client{box: testBox}, r)); len(shown.Backlog) != 1 || s.ReadNow(testBox, r) == nil || s.failures.Load() != 0 {
			t.Errorf("%c: got %+v, after %d failures", key[0], shown, s.failures.Load())
		}
	}
}

func TestTheMemoryEndsWithItsStore(t *testing.T) {
	emptied := make(chan struct{})
	s := open(t, newDisk(vfs.NewMem()), Config{Emptied: func() { close(emptied) }})
	accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 100)))
	s.store.stop(errDamagedBox)
	for range 2 { // while it heals, and after
		if shown := s.ReadNow(testBox, &wire.ReadBox{}); shown != nil {
			t.Fatalf("got %+v", shown)
		}
		<-emptied
	}
}

func TestAMemoryOfAnySizeChangesNoAnswer(t *testing.T) {
	for _, limit := range []int64{1, 3000, 1 << 20} {
		random, now := rand.New(rand.NewPCG(uint64(limit), 0)), epoch
		plain, cached := newTestBoxes(t, &MemStore{}, 0), newTestBoxes(t, &MemStore{}, 0)
		cached.memory.limit = limit
		size := func() int { return []int{50, 50, 900, maxRemembered + 1}[random.IntN(4)] }
		for step := range 600 {
			box, device, id := wire.Name{byte(random.IntN(3))}, random.IntN(3), wire.PartID{byte(random.IntN(2))}
			var m wire.Message = &wire.ReadBox{Backlog: wire.MaxBacklog}
			switch random.IntN(16) {
			case 0, 1, 2, 3: // The same head under a new counter, and the same part ID and size with new contents.
				slot := wire.NewSlot(deviceKey(device), box, uint64(step), noise(0, size()))
				m = &wire.CheckIn{Slot: slot, Keep: []wire.PartID{id, {0}}, Upload: []wire.Part{{ID: id, Data: noise(step, size())}}}
			case 4:
				m = wire.NewUpload(deviceKey(device), box, id, 50*random.IntN(2), noise(step, size()))
			case 5:
				must(t, plain.Discard(box))
				must(t, cached.Discard(box))
			case 6:
				now = now.Add([]time.Duration{3 * day, 3 * day, BoxLifetime}[random.IntN(3)])
				for _, b := range []*Boxes{plain, cached} {
					_, err := b.Expire(now, box)
					must(t, err)
				}
			}
			want, got := plain.serve(now, box, m, Ample()), cached.serve(now, box, m, Ample())
			if !reflect.DeepEqual(got, want) || got.Err != nil || cached.memory.size() > limit {
				t.Fatalf("step %d, with %d of %d bytes: the answers to a %T differ, or fail: %v", step, cached.memory.size(), limit, m, got.Err)
			}
			for _, shelf := range []shelf{cached.memory.indexes, cached.memory.contents} {
				for key, value := range shelf.values {
					if stored, _ := cached.store.Get(key.bytes[:key.size]); !slices.Equal(value, stored) {
						t.Fatalf("step %d: the copy of %q is not what is stored", step, key.bytes)
					}
				}
			}
		}
	}
}

func TestALargeAnswerHoldsUpNoOtherRead(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{})
	for device := range 8 {
		accepted(t, s.Serve(client{box: testBox}, deposit(testBox, device, 1, maxPrompt/7)))
	}
	if s.ReadNow(testBox, &wire.ReadBox{}) != nil || len(accepted(t, s.Serve(client{box: testBox}, &wire.ReadBox{})).Slots) != 8 {
		t.Error("it was answered under the short lock, or not at all")
	}
}

func TestARepeatedCheckInGetsTheSameAnswer(t *testing.T) {
	for limit, room := range map[wire.Limit]Room{
		wire.LimitQuota:        Ample(),
		wire.LimitDisk:         {Write: true, NewBox: true, Head: baseHead, Parts: 700},
		wire.LimitAddressBytes: {Write: true, NewBox: true, Head: baseHead, Parts: 700, AddressBytes: true},
	} {
		b, c := newTestBoxes(t, &MemStore{}, 1000), deposit(testBox, 1, 1, 100, newPart(1, 600), newPart(2, 600))
		first := accepted(t, b.CheckIn(epoch, testBox, c, room).Reply)
		room.Parts -= 600
		if again := b.CheckIn(epoch, testBox, c, room); first.Limit != limit || again.Wrote || !reflect.DeepEqual(again.Reply, first) {
			t.Errorf("first %+v, then %+v", first, again.Reply)
		}
		newer := accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 2, 100, newPart(3, 100)), room).Reply)
		late := accepted(t, b.CheckIn(epoch.Add(time.Second), testBox, c, room).Reply)
		if late.Receipt.Contradicts(&newer.Receipt) || !slices.Equal(late.Held, newer.Held) {
			t.Errorf("after a newer deposit: %+v", late)
		}
	}
}

func TestRequestsThatWaitForOneBoxShareACommitAndItsFate(t *testing.T) {
	for _, failure := range []error{nil, errStalled} {
		s, commits := open(t, newDisk(vfs.NewMem()), Config{Now: ticking()}), 0
		var wg sync.WaitGroup
		replies := make([]wire.Message, 5)
		s.boxes.store = watchedStore{s.store, func() error {
			if commits++; commits > 1 {
				return failure
			}
			for i := range replies {
				wg.Go(func() { replies[i] = s.Serve(client{box: testBox}, deposit(testBox, 1+i/2, 1, 100)) })
			}
			eventually(t, "all wait", func() bool {
				s.waiting.mu.Lock()
				defer s.waiting.mu.Unlock()
				return s.waiting.open[testBox] != nil && len(s.waiting.open[testBox].items) == len(replies)
			})
			return nil
		}}
		accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 0, 1, 100)))
		if wg.Wait(); commits != 2 || (s.ReadNow(testBox, &wire.ReadBox{}) == nil) != (failure != nil) {
			t.Fatalf("%d commits; or a read after them ignores their fate", commits)
		}
		for _, reply := range replies {
			if failure != nil { // also the repeats, which wrote nothing
				refused(t, reply, wire.RefusedStorage)
				continue
			}
			for _, other := range replies {
				if accepted(t, reply).Receipt.Contradicts(&accepted(t, other).Receipt) {
					t.Fatal("two receipts of one commit convict")
				}
			}
		}
	}
}

func TestASweepThatDiscardsABoxSaysSo(t *testing.T) {
	var told []wire.Name
	s := open(t, newDisk(vfs.NewMem()), Config{Discarded: func(box wire.Name) { told = append(told, box) }})
	must(t, s.store.Apply([]Write{{Key: indexKey(testBox), Value: []byte("short")}}))
	if s.sweepAfter(epoch, nil); !slices.Equal(told, []wire.Name{testBox}) {
		t.Errorf("told of %v", told)
	}
}

func TestAStartBringsEveryIndexIntoMemory(t *testing.T) {
	disk, x := newDisk(vfs.NewMem()), index{slots: []entry{{counter: 7}}}
	name := func(i int) wire.Name { return wire.Name{byte(i >> 8), byte(i)} }
	writes := make([]Write, 2*sweepStep+1)
	for i := range writes {
		writes[i] = Write{Key: indexKey(name(i)), Value: x.encode()}
	}
	s := open(t, disk, Config{})
	must(t, s.store.Apply(writes))
	must(t, s.Close())
	s = open(t, disk, Config{})
	for i := range writes {
		eventually(t, "a box is read at once", func() bool {
			shown := s.ReadNow(name(i), &wire.ReadBox{Have: []wire.Position{{Counter: 7}}})
			return shown != nil && shown.Receipt.Marks[0].Counter == 7
		})
	}
}
