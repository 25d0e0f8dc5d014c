package mailbox

import (
	"reflect"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

func TestReadWritesNothing(t *testing.T) {
	store := &MemStore{}
	b := newTestBoxes(t, store, 0)
	for _, marks := range []int{0, 2} {
		for device := range marks {
			b.CheckIn(epoch, testBox, deposit(testBox, device, 1, 10), Ample())
		}
		before := store.Clone()
		reply, err := b.Read(epoch, testBox, &wire.ReadBox{Have: []wire.Position{{Slot: firstSlot.ID(), Counter: 1}}, Nonce: wire.Nonce{7}})
		must(t, err)
		r := accepted(t, reply).Receipt
		if len(r.Marks) != marks || len(reply.Slots) != marks/2 || r.Nonce != (wire.Nonce{7}) || !reflect.DeepEqual(store, before) {
			t.Errorf("with %d slots: %+v", marks, reply)
		}
	}
}

func TestReadBringsTheSmallPartsThatAreNewToTheReader(t *testing.T) {
	store, keep := &MemStore{}, []wire.PartID{{1}, {2}, {3}, {4}}
	for i, size := range []int{1000, 1000, wire.MaxBacklogPart + 1, 1000} {
		c := deposit(testBox, 1, uint64(i+1), 10, newPart(i+1, size))
		c.Keep, c.Notify = keep, true
		want := &wire.Changed{Position: wire.Position{Slot: c.Slot.ID(), Counter: c.Slot.Counter}}
		if r := newTestBoxes(t, store, 0).CheckIn(epoch, testBox, c, Ample()); !reflect.DeepEqual(r.Notice, want) {
			t.Fatalf("notice: %+v", r.Notice)
		}
	}
	for _, c := range []struct {
		had  uint64
		room uint32
		want []int
	}{{0, 4000, []int{1, 2, 4}}, {1, 2500, []int{2, 4}}, {0, 2500, nil}, {1, 0, nil}, {4, 4000, nil}} {
		have := []wire.Position{{Slot: firstSlot.ID(), Counter: c.had}}
		reply, err := newTestBoxes(t, store, 0).Read(epoch, testBox, &wire.ReadBox{Have: have, Backlog: c.room})
		must(t, err)
		var got, want []wire.Part
		for _, f := range reply.Backlog {
			got = append(got, f.Parts...)
		}
		for _, id := range c.want {
			want = append(want, newPart(id, 1000))
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%+v: got %d parts", c, len(got))
		}
	}
}

func TestABoxThatIsMadeAndDeletedDoesNotFollowItself(t *testing.T) {
	b, later := newTestBoxes(t, &MemStore{}, 0), epoch.Add(BoxLifetime+day)
	before, err := b.Read(epoch, testBox, &wire.ReadBox{Nonce: wire.Nonce{1}})
	must(t, err)
	c := deposit(testBox, 1, 1, 10)
	c.Follows = before.Receipt.Incarnation
	made := accepted(t, b.CheckIn(epoch, testBox, c, Ample()).Reply).Receipt
	_, err = b.Expire(later, testBox)
	must(t, err)
	probe := wire.NewProbe([16]byte{1}, &made)
	after, err := b.Read(later, testBox, &wire.ReadBox{Follows: made.Incarnation, Nonce: probe.Nonce()})
	must(t, err)
	if r := &after.Receipt; len(r.Marks) > 0 || r.Contradicts(&made) || probe.ShowsStale(&made, r) {
		t.Errorf("%+v after %+v", r, made)
	}
}
