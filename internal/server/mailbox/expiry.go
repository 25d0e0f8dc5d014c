package mailbox

import (
	"bytes"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// erase removes expired heads and parts from x and returns the writes that
// remove them from the store. Counters, digests and signatures stay.
func (d *draft) erase(now int64, box wire.Name, x *index) (writes []Write, err error) {
	for i := range x.slots {
		e := &x.slots[i]
		e.parts = slices.DeleteFunc(e.parts, func(p part) bool {
			if !p.live(now) {
				writes = append(writes, p.deletions(box, e.id())...)
			}
			return !p.live(now)
		})
		if e.head.size > 0 && !e.head.live(now) {
			s, err := d.slot(box, e, now)
			if err != nil {
				return nil, err
			}
			writes = append(writes, Write{Key: slotKey(box, e.id()), Value: slices.Concat(s.Digest[:], s.Sig[:]), Frees: e.head.size})
			e.head.size = 0
		}
	}
	return writes, nil
}

// makeRoom drops, from a box with too many slots, the one that has been idle longest, if its contents have expired
// and been erased. A live one never gives way, or a removed device could push out the word of its removal.
// The box then needs a new incarnation, since its receipts no longer cover the earlier ones.
func (x *index) makeRoom(box wire.Name) []Write {
	if len(x.slots) <= wire.MaxSlots {
		return nil
	}
	oldest := -1
	for i, e := range x.slots {
		empty := e.head.size == 0 && len(e.parts) == 0
		if empty && (oldest < 0 || e.head.written < x.slots[oldest].head.written) {
			oldest = i
		}
	}
	if oldest < 0 {
		return nil
	}
	gone := Write{Key: slotKey(box, x.slots[oldest].id())}
	x.slots = slices.Delete(x.slots, oldest, oldest+1)
	return []Write{gone}
}

// restamp pulls times that lie far in the future back to now, and reports
// whether there were any. They come from a clock that has since been corrected,
// and would otherwise keep contents for as long as that clock was wrong.
func (x *index) restamp(now int64) (changed bool) {
	pull := func(i *item) {
		if i.written-now > int64(24*time.Hour/time.Second) {
			i.written, changed = now, true
		}
	}
	for i := range x.slots {
		e := &x.slots[i]
		pull(&e.head)
		for j := range e.parts {
			pull(&e.parts[j].item)
		}
	}
	return changed
}

// Expire frees the expired contents of one box, and deletes the box once it has
// had no deposit for BoxLifetime. It reports whether it wrote anything. Reads
// hide expired contents whether or not Expire has run.
func (b *Boxes) Expire(now time.Time, box wire.Name) (bool, error) {
	d := &draft{Boxes: b, from: storeAlone} // A sweep is no reason to remember a box.
	x, err := d.load(box)
	if err != nil || len(x.slots) == 0 {
		return false, err
	}
	restamped := x.restamp(now.Unix())
	writes, err := d.erase(now.Unix(), box, x)
	if err != nil {
		return false, err
	}
	oldest := now.Add(-BoxLifetime).Unix()
	switch {
	case !slices.ContainsFunc(x.slots, func(e entry) bool { return e.head.written > oldest }):
		for i := range x.slots {
			writes = append(writes, Write{Key: slotKey(box, x.slots[i].id())})
		}
		writes = append(writes, Write{Key: indexKey(box)})
	case restamped || len(writes) > 0:
		writes = append(writes, Write{Key: indexKey(box), Value: x.encode()})
	default:
		return false, nil
	}
	d.stage(writes)
	return true, d.commit(now)
}

// List returns up to limit boxes, ascending: from the first if after is nil,
// and otherwise those that follow it. With an error, it returns those before the failure.
func (b *Boxes) List(after *wire.Name, limit int) ([]wire.Name, error) {
	from := []byte("b")
	if after != nil {
		from = append(indexKey(*after), 0)
	}
	keys, err := b.store.Keys(from, []byte("c"), limit)
	names := make([]wire.Name, len(keys))
	for i, k := range keys {
		copy(names[i][:], bytes.TrimPrefix(k, []byte("b")))
	}
	return names, err
}
