package mailbox

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/udpclient"
)

func TestAMailboxThatIsBehindCommitsAQuarterAsOftenAndALoneWriterNeverWaits(t *testing.T) {
	for _, c := range []struct {
		behind        bool
		writers, most int // in 400 ms; commits
		longest       time.Duration
	}{{false, 1000, 60, 10 * time.Millisecond}, {true, 1000, 20, 34 * time.Millisecond}, {true, 50, 50, time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			disk := newDisk(vfs.NewMem())
			disk.syncTime = time.Millisecond
			store := open(t, disk, Config{}).store
			var (
				mu      sync.Mutex
				commits = map[time.Time]bool{}
				longest time.Duration
				wg      sync.WaitGroup
			)
			for i := range c.writers {
				time.Sleep(400 * time.Millisecond / time.Duration(c.writers))
				wg.Go(func() {
					began := time.Now()
					store.small.strained.Store(c.behind)
					if err := store.Apply([]Write{{Key: []byte{'x', byte(i), byte(i >> 8)}, Value: []byte{1}}}); err != nil {
						t.Error(err)
					}
					mu.Lock()
					defer mu.Unlock()
					commits[time.Now()], longest = true, max(longest, time.Since(began))
				})
			}
			if wg.Wait(); len(commits) > c.most || longest > c.longest {
				t.Errorf("%+v: %d commits, and a wait of %v", c, len(commits), longest)
			}
		})
	}
}

// behindPort says that its reader is always behind.
type behindPort struct{ udpport.Port }

func (behindPort) Behind() bool { return true }

func TestCommitsLearnThatTheReaderIsBehind(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{WakeCache: 1})
	if s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 100)); s.store.small.strained.Load() {
		t.Fatal("a calm mailbox is strained")
	}
	udp, err := udpclient.Dial(t.Context(), listenBy(t, s, func(port udpport.Port) udpport.Port { return behindPort{port} }), testBox)
	must(t, err)
	defer udp.Close()
	eventually(t, "a read from the disk, which commits nothing, leaves word of the strain", func() bool {
		_, err := udp.Request(&wire.ReadBox{})
		must(t, err)
		return s.store.small.strained.Load()
	})
}
