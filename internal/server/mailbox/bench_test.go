package mailbox

import (
	"crypto/sha256"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
)

// BenchmarkUpload is one device depositing an attachment, on a real disk.
func BenchmarkUpload(b *testing.B) {
	s, err := Open(Config{Dir: b.TempDir(), Key: serverKey})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	part := newPart(1, wire.MaxData)
	b.SetBytes(wire.MaxData)
	for i := 0; b.Loop(); i++ {
		box := wire.Name{byte(i)}
		if reply := accepted(b, s.Serve(client{box: box}, deposit(box, 1, uint64(i), 800, part))); len(reply.Missing) > 0 {
			b.Fatal("the part was not taken")
		}
	}
}

// BenchmarkChurn fills a store of 150,000 boxes, then replaces every head three
// times over at random, which is the steady state that a short load never
// reaches. Compaction is not paced, and is let catch up.
func BenchmarkChurn(b *testing.B) {
	const slots, head, index, batch = 750_000, slotHeaderSize + 800, 16 + 5*entrySize, 1000
	for b.Loop() {
		s, err := openDiskStore(&patientFS{FS: vfs.Default}, b.TempDir(), DefaultCache, func(err error) { b.Error(err) })
		must(b, err)
		s.fs.pacer.off.Store(true)
		value, random := noise(0, head), rand.New(rand.NewPCG(0, 0))
		written := func() float64 {
			t := s.db.Metrics().Total()
			return float64(t.TableBytesFlushed + t.TableBytesCompacted) // the log too
		}
		var filled float64
		var most int64
		for done := 0; done < 4*slots; done += batch {
			if done == 2*slots {
				filled = written()
			}
			var writes []Write
			for n := done; n < done+batch; n++ {
				slot := n
				if n >= slots {
					slot = random.IntN(slots)
				}
				box := wire.Name(sha256.Sum256([]byte(strconv.Itoa(slot % (slots / 5)))))
				writes = append(writes,
					Write{Key: slotKey(box, wire.SlotID{byte(slot / (slots / 5))}), Value: value},
					Write{Key: indexKey(box), Value: value[:index]})
			}
			must(b, s.Apply(writes))
			for m := s.db.Metrics(); m.Flush.NumInProgress+m.Compact.NumInProgress > 0; m = s.db.Metrics() {
				time.Sleep(time.Millisecond)
			}
			u, err := s.usage()
			must(b, err)
			most = max(most, u.used)
		}
		b.ReportMetric((written()-filled)/(2*slots*(head+index)), "written/deposited")
		b.ReportMetric(float64(most)/(slots*head+slots/5*index), "disk/live")
		must(b, s.db.Close())
	}
}

// BenchmarkReadFromMemory is a return's first read, in no order among 100,000 boxes of five slots with a week of edits. It lacks the last of those.
func BenchmarkReadFromMemory(b *testing.B) {
	boxes, names := newTestBoxes(b, new(MemStore), 0), make([]wire.Name, 100_000)
	boxes.memory.limit = 1 << 30
	request, x := &wire.ReadBox{Backlog: wire.MaxBacklog}, &index{slots: make([]entry, 5)}
	for i := range x.slots {
		e := &x.slots[i]
		*e = entry{key: wire.Key{byte(i + 1)}, counter: 9, head: item{epoch.Unix(), 300}}
		for id := range 2 {
			e.parts = append(e.parts, part{id: wire.PartID{byte(id)}, item: item{epoch.Unix(), 500}, counter: uint64(8 + id)})
		}
		request.Have = append(request.Have, wire.Position{Slot: e.id(), Counter: 8 + uint64(min(i, 1))})
	}
	for i := range names {
		names[i] = sha256.Sum256([]byte(strconv.Itoa(i)))
		boxes.memory.put(indexKey(names[i]), x.encode())
		boxes.memory.put(slotKey(names[i], x.slots[0].id()), make([]byte, slotHeaderSize+300))
		boxes.memory.put(partKey(names[i], x.slots[0].id(), wire.PartID{1}), make([]byte, 500))
	}
	b.ReportAllocs()
	for b.Loop() {
		if shown := boxes.readFromMemory(epoch, names[rand.N(len(names))], request); shown == nil || len(shown.Backlog) != 1 {
			b.Fatal("the edit was not shown")
		}
	}
}
