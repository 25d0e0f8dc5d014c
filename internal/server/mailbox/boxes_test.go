package mailbox

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun/property"
)

func TestCheckInReadsWhatTheSenderLacks(t *testing.T) {
	b := newTestBoxes(t, &MemStore{}, 0)
	first, second := deposit(testBox, 1, 5, 100), deposit(testBox, 2, 1, 100)
	first.Notify = true
	if r := b.CheckIn(epoch, testBox, first, Ample()); !reflect.DeepEqual(r.Notice, &wire.Changed{Position: wire.Position{Slot: first.Slot.ID(), Counter: 5}}) {
		t.Fatalf("notice = %+v", r.Notice)
	}
	second.Have, second.Follows = []wire.Position{{Slot: first.Slot.ID(), Counter: 4}}, wire.Incarnation{9}
	r := b.CheckIn(epoch, testBox, second, Ample())
	reply := accepted(t, r.Reply)
	if !reflect.DeepEqual(reply.Slots, []wire.Slot{first.Slot}) || r.Notice != nil || reply.Receipt.Follows != second.Follows {
		t.Fatalf("result = %+v", r)
	}
	third := deposit(testBox, 2, 2, 100)
	third.Have = []wire.Position{{Slot: first.Slot.ID(), Counter: 5}}
	reply = accepted(t, b.CheckIn(epoch, testBox, third, Ample()).Reply)
	if len(reply.Slots) != 0 || reply.Receipt.Find(first.Slot.ID()) != first.Slot.Mark() || reply.Receipt.Find(third.Slot.ID()) != third.Slot.Mark() {
		t.Fatalf("reply = %+v", reply)
	}
}

func TestOnlyAHigherCounterWrites(t *testing.T) {
	store := &MemStore{}
	b, held := newTestBoxes(t, store, 0), deposit(testBox, 1, 5, 100, newPart(1, 10))
	b.CheckIn(epoch, testBox, held, Ample())
	before := store.Clone()
	for _, counter := range []uint64{0, 4, 5} {
		c := deposit(testBox, 1, counter, 50, newPart(2, 10))
		c.Notify = true
		r := b.CheckIn(epoch, testBox, c, Ample())
		reply := accepted(t, r.Reply)
		if r.Notice != nil || !reflect.DeepEqual(reply.Slots, []wire.Slot{held.Slot}) || !slices.Equal(reply.Missing, c.Keep) || !reflect.DeepEqual(store, before) {
			t.Fatalf("counter %d: %+v", counter, reply)
		}
	}
}

func TestMalformedCheckInsChangeNothing(t *testing.T) {
	for name, spoil := range map[string]func(*wire.CheckIn){
		"counter":     func(c *wire.CheckIn) { c.Slot.Counter++ },
		"head":        func(c *wire.CheckIn) { c.Slot.Head[0]++ },
		"no head":     func(c *wire.CheckIn) { c.Slot.Head = nil },
		"long head":   func(c *wire.CheckIn) { *c = *deposit(testBox, 1, 1, wire.MaxHead+1) },
		"another box": func(c *wire.CheckIn) { *c = *deposit(wire.Name{2}, 1, 1, 10) },
		"many parts":  func(c *wire.CheckIn) { c.Keep = make([]wire.PartID, wire.MaxParts+1) },
		"long upload": func(c *wire.CheckIn) { c.Upload = []wire.Part{newPart(1, wire.MaxData), newPart(2, 1)} },
	} {
		t.Run(name, func(t *testing.T) {
			store, c := &MemStore{}, deposit(testBox, 1, 1, 10)
			spoil(c)
			refused(t, newTestBoxes(t, store, 0).CheckIn(epoch, testBox, c, Ample()).Reply, wire.RefusedMalformed)
			if len(store.values) != 1 {
				t.Fatal("the store changed")
			}
		})
	}
}

func TestSlotIDCollisionIsRefused(t *testing.T) {
	store, c := &MemStore{}, deposit(testBox, 1, 9, 10)
	twin := c.Slot.Key
	twin[31]++
	b := newTestBoxes(t, store, 0)
	store.values[string(indexKey(testBox))] = (&index{slots: []entry{{key: twin, counter: 1}}}).encode()
	refused(t, b.CheckIn(epoch, testBox, c, Ample()).Reply, wire.RefusedFull)
}

func TestTheFullestReplyFitsAFrame(t *testing.T) {
	b := newTestBoxes(t, &MemStore{}, 0)
	for device := range wire.MaxSlots {
		accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, device, 1<<63, wire.MaxBoxHeads/wire.MaxSlots), Ample()).Reply)
	}
	refused(t, b.CheckIn(epoch, testBox, deposit(testBox, 0, 1<<63+1, wire.MaxBoxHeads/wire.MaxSlots+1), Ample()).Reply, wire.RefusedFull)
	all := deposit(testBox, 0, 1, 10)
	all.Keep = make([]wire.PartID, wire.MaxParts)
	reply := accepted(t, b.CheckIn(epoch, testBox, all, Ample()).Reply)
	if _, err := wire.Decode(wire.Append(nil, reply)); err != nil || len(reply.Slots) != wire.MaxSlots {
		t.Fatalf("%d slots, %v", len(reply.Slots), err)
	}
	refused(t, b.CheckIn(epoch.Add(6*day), testBox, deposit(testBox, wire.MaxSlots, 1, 10), Ample()).Reply, wire.RefusedFull)
}

func whole(slot wire.SlotID, id wire.PartID) *wire.FetchRange {
	return &wire.FetchRange{Slot: slot, Part: id, Length: wire.MaxData}
}

func fetch(t *testing.T, b *Boxes, now time.Time, c *wire.CheckIn, ids ...wire.PartID) (parts []wire.Part) {
	t.Helper()
	for _, id := range ids {
		reply, err := b.FetchRange(now, testBox, whole(c.Slot.ID(), id))
		must(t, err)
		parts = append(parts, wire.Part{ID: id, Data: reply.Data})
	}
	return parts
}

func TestPartsPastTheQuotaAreMissingButTheHeadIsStored(t *testing.T) {
	b := newTestBoxes(t, &MemStore{}, 100)
	one, two, three := newPart(1, 60), newPart(2, 60), newPart(3, 40)
	c := deposit(testBox, 1, 1, 10, one, two, three)
	reply := accepted(t, b.CheckIn(epoch, testBox, c, Ample()).Reply)
	if !slices.Equal(reply.Missing, []wire.PartID{two.ID}) || reply.Receipt.Marks[0] != c.Slot.Mark() {
		t.Fatalf("reply = %+v", reply)
	}
	// Dropping a part makes room in the same check-in, even on a disk with none.
	c = deposit(testBox, 1, 2, 10, two)
	c.Keep = append(c.Keep, three.ID)
	if reply = accepted(t, b.CheckIn(epoch, testBox, c, Room{Write: true}).Reply); len(reply.Missing) != 0 {
		t.Fatalf("missing %v", reply.Missing)
	}
	if got := fetch(t, b, epoch, c, one.ID, two.ID, three.ID); !reflect.DeepEqual(got, []wire.Part{{ID: one.ID}, two, three}) {
		t.Fatalf("fetched %v", got)
	}
}

func expire(t *testing.T, b *Boxes, now time.Time) {
	t.Helper()
	if _, err := b.Expire(now, testBox); err != nil {
		t.Fatal(err)
	}
}

func TestExpiryKeepsTheSignedCounter(t *testing.T) {
	for _, sweep := range []bool{false, true} {
		store := &MemStore{}
		b, part := newTestBoxes(t, store, 0), newPart(1, 5000)
		b.CheckIn(epoch, testBox, deposit(testBox, 1, 1, 5000, part), Ample())
		c := deposit(testBox, 1, 2, 5000)
		c.Keep = []wire.PartID{part.ID}
		b.CheckIn(epoch.Add(day), testBox, c, Ample())
		read := func(age time.Duration) (wire.Slot, []byte) {
			now := epoch.Add(age)
			if sweep {
				expire(t, b, now)
			}
			older := deposit(testBox, 1, 1, 5000)
			return accepted(t, b.CheckIn(now, testBox, older, Ample()).Reply).Slots[0], fetch(t, b, now, c, part.ID)[0].Data
		}
		if s, data := read(7*day - time.Second); s.Head == nil || data == nil {
			t.Fatal("expired early")
		}
		if s, data := read(7 * day); s.Head == nil || data != nil {
			t.Fatal("keeping a part must not extend its life")
		}
		if s, _ := read(8 * day); s.Head != nil || s.Mark() != c.Slot.Mark() || !s.Verify(testBox) {
			t.Fatalf("expired slot = %+v", s)
		}
		for key, value := range store.values {
			if sweep && len(value) >= 5000 {
				t.Fatalf("the sweep left %q", key)
			}
		}
	}
}

func TestAnAbandonedBoxIsDeletedWhole(t *testing.T) {
	store := &MemStore{}
	b := newTestBoxes(t, store, 0)
	b.CheckIn(epoch.Add(-day), testBox, deposit(testBox, 2, 1, 10), Ample())
	old := accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 9, 10, newPart(1, 10)), Ample()).Reply)
	if expire(t, b, epoch.Add(BoxLifetime-time.Second)); len(store.values) != 4 {
		t.Fatalf("%d values remain, want the version, the index and two slots", len(store.values))
	}
	if expire(t, b, epoch.Add(BoxLifetime)); len(store.values) != 1 {
		t.Fatalf("%d values remain", len(store.values))
	}
	if fresh := accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 1, 10), Ample()).Reply); fresh.Receipt.Incarnation == old.Receipt.Incarnation {
		t.Fatal("the new box has the old incarnation")
	}
}

func TestContentsFromAClockThatRanAheadStillExpire(t *testing.T) {
	b, c := newTestBoxes(t, &MemStore{}, 0), deposit(testBox, 1, 1, 10)
	b.CheckIn(epoch.Add(3650*day), testBox, c, Ample())
	expire(t, b, epoch)
	for age, live := range map[time.Duration]bool{6 * day: true, 7 * day: false} {
		if s := accepted(t, b.CheckIn(epoch.Add(age), testBox, deposit(testBox, 1, 0, 100), Ample()).Reply).Slots[0]; (s.Head != nil) != live {
			t.Fatalf("after %v the head is %v", age, s.Head)
		}
	}
}

func TestAnotherStoreVersionIsRefused(t *testing.T) {
	store := &MemStore{map[string][]byte{"v": {storeVersion + 1}}}
	if _, err := NewBoxes(store, serverKey, rand.NewChaCha8([32]byte{}), 0); err == nil {
		t.Fatal("no error")
	}
}

// flakyStore fails a write on request. The write stays visible until undo.
type flakyStore struct {
	*MemStore
	fail bool
	undo *MemStore
}

func (s *flakyStore) Apply(writes []Write) error {
	if !s.fail {
		return s.MemStore.Apply(writes)
	}
	s.fail, s.undo = false, s.Clone()
	return errors.Join(s.MemStore.Apply(writes), errors.New("failed write"))
}

func TestAnHonestMailboxIsNeverConvicted(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var (
			random   = rand.NewChaCha8([32]byte{})
			store    = &flakyStore{MemStore: &MemStore{}}
			backups  = []*MemStore{{}}
			now      = epoch
			b        *Boxes
			receipts []*wire.Receipt
		)
		restart := func(disk *MemStore) {
			var err error
			store = &flakyStore{MemStore: disk}
			if b, err = NewBoxes(store, serverKey, random, 50); err != nil {
				t.Fatal(err)
			}
		}
		restart(store.MemStore)
		request := func(t *rapid.T) {
			c := deposit(testBox, rapid.IntRange(0, 2).Draw(t, "device"), rapid.Uint64Range(0, 8).Draw(t, "counter"),
				rapid.IntRange(1, 2).Draw(t, "head"), newPart(rapid.IntRange(0, 2).Draw(t, "part"), 30))
			probe := wire.NewProbe([16]byte{byte(len(receipts))}, receipts...)
			if c.Nonce = probe.Nonce(); len(receipts) > 0 {
				c.Follows = rapid.SampledFrom(receipts).Draw(t, "follows").Incarnation
			}
			var reply *wire.CheckedIn
			if rapid.Bool().Draw(t, "read only") {
				reply, _ = b.Read(now, testBox, c.Read())
			} else {
				room := rapid.SampledFrom([]Room{Ample(), Ample(), Ample(), {Write: true}, {}}).Draw(t, "room")
				reply, _ = b.CheckIn(now, testBox, c, room).Reply.(*wire.CheckedIn)
			}
			if reply == nil {
				return
			}
			for _, s := range reply.Slots {
				if !s.Verify(testBox) || reply.Receipt.Find(s.ID()) != s.Mark() {
					t.Fatalf("slot %+v is not the receipt's", s)
				}
			}
			for _, old := range receipts {
				convicts := reply.Receipt.Contradicts(old) || probe.ShowsStale(old, &reply.Receipt)
				if convicts || old.Incarnation == reply.Receipt.Incarnation && !reply.Receipt.Covers(old) {
					t.Fatalf("%+v does not follow %+v", reply.Receipt, old)
				}
			}
			receipts = append(receipts, &reply.Receipt)
		}
		t.Repeat(map[string]func(*rapid.T){
			"a": request, "b": request, "c": request, "d": request, "e": request, "f": request, "g": request,
			"clock": func(t *rapid.T) {
				now = now.Add(rapid.SampledFrom([]time.Duration{-500 * day, -8 * day, 8 * day, 500 * day}).Draw(t, "days"))
			},
			"sweep":   func(*rapid.T) { _, _ = b.Expire(now, testBox) },
			"backup":  func(*rapid.T) { backups = append(backups, store.Clone()) },
			"restore": func(t *rapid.T) { restart(backups[rapid.IntRange(0, len(backups)-1).Draw(t, "backup")].Clone()) },
			"restart": func(*rapid.T) { restart(store.MemStore) },
			"fail": func(*rapid.T) {
				if store.fail = store.undo == nil; !store.fail {
					store.MemStore, store.undo = store.undo, nil
				}
			},
		})
	})
}

func FuzzIndex(f *testing.F) {
	f.Add((&index{slots: []entry{{counter: 1, head: item{1, 2}, parts: []part{{item: item{3, 4}}}}, {}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if x, err := decodeIndex(data); err == nil && !bytes.Equal(x.encode(), data) {
			t.Fatal("the index does not encode as it was")
		}
	})
}

func TestAGuardedSlotRefusesAnEarlierRelease(t *testing.T) {
	guarded := func(counter uint64, parts ...wire.Part) *wire.CheckIn {
		c := deposit(testBox, 1, counter, 100, parts...)
		c.Keep = append(c.Keep, wire.Guard)
		return c
	}
	store := &MemStore{}
	b := newTestBoxes(t, store, 0)
	accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 1, 100, newPart(1, 10)), Ample()).Reply)
	accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 2, 100, newPart(2, 10)), Ample()).Reply)
	if reply := accepted(t, b.CheckIn(epoch, testBox, guarded(3, newPart(3, 10)), Ample()).Reply); len(reply.Missing) > 0 {
		t.Fatalf("missing: %v", reply.Missing)
	}
	b, before := newTestBoxes(t, store, 0), store.Clone()
	refused(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 4, 100), Ample()).Reply, wire.RefusedFull)
	if !reflect.DeepEqual(store, before) {
		t.Fatal("the store changed")
	}
	// The guard ends when the parts expire, or their writer drops them.
	accepted(t, newTestBoxes(t, before, 0).CheckIn(epoch.Add(wire.Retention), testBox, deposit(testBox, 1, 4, 100), Ample()).Reply)
	accepted(t, b.CheckIn(epoch, testBox, guarded(4), Ample()).Reply)
	accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, 1, 5, 100), Ample()).Reply)
}
