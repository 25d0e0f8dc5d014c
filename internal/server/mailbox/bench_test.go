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
