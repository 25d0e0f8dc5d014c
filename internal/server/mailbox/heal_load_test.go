package mailbox

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// Nothing here flushes by hand. Deposits alone fill the tables, and must not reach a write stall that holds up the healing.
func TestDepositsDoNotHoldUpTheHealingOfAFailedCompaction(t *testing.T) {
	testrun.Long(t)
	var emptied atomic.Int32
	disk := newDisk(vfs.NewMem())
	s := open(t, disk, Config{Emptied: func() { emptied.Add(1) }})
	idle := fill(t, s, 4, 3*blockSize, 1)
	must(t, s.store.db.Flush())
	spoil(t, disk, files(t, disk)[slices.IndexFunc(files(t, disk), isTable)], harms["middle bit"])

	const writers, size, most = 8, 200 << 10, 1000
	var running sync.WaitGroup
	for i := range writers {
		running.Go(func() {
			box := wire.Name{byte(i * 30), 9}
			for counter := uint64(1); counter <= most && emptied.Load() == 0 && s.Alive().Err() == nil; counter++ {
				s.Serve(client{box: box}, deposit(box, 0, counter, 300, newPart(int(counter), size)))
			}
		})
	}
	running.Wait()
	if emptied.Load() != 1 {
		t.Fatalf("it was emptied %d times: %v", emptied.Load(), s.Health())
	}
	recovers(t, s, idle)
}
