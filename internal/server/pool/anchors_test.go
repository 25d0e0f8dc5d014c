package pool

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func (w *world) anchors() (keys []wire.Key) {
	for _, s := range w.list.Mailboxes {
		if a := w.list.Traits(wire.Mailbox, s.Key).Anchor; a.Group != 0 && a.To == 0 {
			keys = append(keys, s.Key)
		}
	}
	return keys
}

func TestAnchorsAreOldVouchedAndSpread(t *testing.T) {
	w := newWorld(t)
	w.add(14, wire.Mailbox, "")
	for _, operator := range []string{"a", "b", "c"} {
		w.add(8, wire.Mailbox, operator)
	}
	if w.publish(); w.anchors() != nil {
		t.Error("a newcomer is an anchor")
	}
	w.now = w.now.Add(7 * day)
	if counts := w.publish().CountAnchors(); counts != [4]int{0, 3, 3, 3} {
		t.Fatal(counts)
	}
	groups := map[string]uint8{}
	for _, key := range w.anchors() {
		m, group := w.Find(key), w.list.Traits(wire.Mailbox, key).Anchor.Group
		if had, seen := groups[m.Operator]; !m.Vouched || seen && had != group {
			t.Errorf("%q is in group %d", m.Operator, group)
		}
		groups[m.Operator] = group
	}
	one := w.anchors()[0]
	if w.rounds(30, one); w.publish().CountAnchors()[0] != 0 {
		t.Error("half an hour's fault has ended an anchor")
	}
	if w.rounds(60, one); w.publish().CountAnchors() != [4]int{1, 3, 3, 3} || slices.Contains(w.anchors(), one) {
		t.Errorf("a dead anchor stays: %v", w.list.CountAnchors())
	}
}

// A device finds a peer on an earlier edition by the anchors that the later one says it had.
func TestNoChurnRewritesTheAnchorsOfEarlierEditions(t *testing.T) {
	for seed := range uint64(3) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		names := []string{"a", "b", "c", "a", ""}[seed:]
		for i := range 30 {
			w.add(1, wire.Mailbox, names[i%len(names)])
		}
		w.now = w.now.Add(7 * day)
		anchorsAt := func(l *serverlist.List, serial uint64) (keys []wire.Key) {
			for _, era := range l.Eras([32]byte{byte(seed)}) {
				if era.From <= serial {
					keys = nil
					for _, s := range era.Anchors {
						keys = append(keys, s.Key)
					}
				}
			}
			return keys
		}
		had, down := map[uint64][]wire.Key{}, []wire.Key(nil)
		for range 40 {
			switch m := w.Members[random.IntN(len(w.Members))]; random.IntN(3) {
			case 0:
				down = append(down, m.Key)
			case 1:
				w.Convict(m.Key)
			default:
				m.Draining = w.now
			}
			w.add(1, wire.Mailbox, names[random.IntN(len(names))])
			w.now = w.now.Add(day)
			w.rounds(inARow, down...)
			list := w.publish()
			if had[list.Serial] = anchorsAt(list, list.Serial); len(had[list.Serial]) != serverlist.AnchorGroups {
				t.Fatalf("seed %d: a vault has no anchors: %v", seed, list.CountAnchors())
			}
			again := w.Draft(list, w.now)
			if again.Publisher, again.Signature = list.Publisher, list.Signature; !bytes.Equal(again.Marshal(), list.Marshal()) {
				t.Fatalf("seed %d: a new edition with nothing new", seed)
			}
		}
		for serial, keys := range had {
			if !slices.Equal(anchorsAt(w.list, serial), keys) {
				t.Errorf("seed %d: the anchors of edition %d have changed", seed, serial)
			}
		}
		if w.list.CountAnchors()[0] == 0 {
			t.Errorf("seed %d: no anchor has ended", seed)
		}
	}
}
