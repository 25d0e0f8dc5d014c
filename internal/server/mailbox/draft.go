package mailbox

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// maxPrompt bounds what a read takes from memory alone, since all others wait for it.
const maxPrompt = 48 << 10

var errNotPrompt = errors.New("not in memory, or too large")

// draft is the work of some requests for one box. Each sees the writes of those before it, and all share one commit.
// Until that has succeeded, none of their answers may leave.
type draft struct {
	*Boxes
	from     source
	taken    int // from memory alone
	writes   []Write
	latest   map[string]int  // the place in writes of each key's last
	receipts []*wire.Receipt // that await their time
}

// source is where a draft reads. The first two fill the memory, and so must not overlap a write to the box.
type source uint8

const (
	memoryOrStore source = iota
	storeAfresh          // whatever the memory has
	storeAlone
	memoryAlone // whose lock the caller holds
)

func (d *draft) get(key []byte) ([]byte, error) {
	if i, ok := d.latest[string(key)]; ok {
		return slices.Concat(d.writes[i].Value, d.writes[i].Tail), nil
	}
	switch d.from {
	case storeAlone:
		return d.store.Get(key)
	case memoryAlone:
		value, known := d.memory.get(key)
		if d.taken += len(value) + rememberedOverhead; !known || d.taken > maxPrompt {
			return nil, errNotPrompt
		}
		return value, nil
	case memoryOrStore:
		d.memory.Lock()
		value, known := d.memory.get(key)
		d.memory.Unlock()
		if known {
			return value, nil
		}
	case storeAfresh:
	}
	value, err := d.store.Get(key)
	if err == nil {
		d.memory.Lock()
		d.memory.put(key, value)
		d.memory.Unlock()
	}
	return value, err
}

// stage adds writes. A value that they replace is never written, so that many requests cost one index.
func (d *draft) stage(writes []Write) {
	if len(d.writes) > 0 {
		again := placesOf(writes)
		writes = append(slices.DeleteFunc(slices.Clone(d.writes), func(w Write) bool {
			_, replaced := again[string(w.Key)]
			return replaced && w.Frees == 0
		}), writes...)
	}
	d.writes, d.latest = writes, placesOf(writes)
}

func placesOf(writes []Write) map[string]int {
	places := make(map[string]int, len(writes))
	for i, w := range writes {
		places[string(w.Key)] = i
	}
	return places
}

// add adds a request to the draft. One that fails adds nothing.
func (d *draft) add(now time.Time, box wire.Name, request wire.Message, room Room) Result {
	writes, latest := d.writes, d.latest
	r := d.answer(now, box, request, room)
	if r.Err != nil {
		d.writes, d.latest = writes, latest
	}
	// A damaged box is discarded, so only the store's own word may say that it is.
	if errors.Is(r.Err, errDamagedBox) && d.from == memoryOrStore {
		d.from = storeAfresh
		return d.add(now, box, request, room)
	}
	if receipt := r.receipt(); receipt != nil {
		d.receipts = append(d.receipts, receipt)
	}
	return r
}

func (d *draft) answer(now time.Time, box wire.Name, request wire.Message, room Room) Result {
	switch m := request.(type) {
	case *wire.CheckIn:
		return d.checkIn(now, box, m, room)
	case *wire.Upload:
		return d.upload(now, box, m, room)
	case *wire.ReadBox:
		return resultOf(d.read(now, box, m))
	case *wire.FetchRange:
		return resultOf(d.fetchRange(now, box, m))
	}
	return refuse(wire.RefusedMalformed)
}

// commit makes the writes durable. Only then does it let other readers see them, and date the receipts.
func (d *draft) commit(now time.Time) error {
	if len(d.writes) > 0 {
		if err := d.store.Apply(d.writes); err != nil {
			d.stopped.Store(true)
			return err
		}
	}
	d.memory.Lock()
	defer d.memory.Unlock()
	for _, w := range d.writes {
		if w.Value != nil && d.memory.takes(len(w.Value)+len(w.Tail)) {
			d.memory.put(w.Key, slices.Concat(w.Value, w.Tail))
		} else {
			d.memory.forget(w.Key)
		}
	}
	for _, r := range d.receipts {
		d.date(r, now)
	}
	return nil
}
