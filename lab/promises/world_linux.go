package promises

import (
	"context"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// world is one run: its processes, its folder and its record.
type world struct {
	ctx      context.Context // ends every process
	fail     context.CancelCauseFunc
	dir      string
	loopback string // an address of its own, so that nobody else takes a dead server's port
	began    time.Time
	serial   atomic.Int64
	streams  uint64
	running  sync.WaitGroup
	probes   sync.WaitGroup

	mu      sync.Mutex
	history history
}

func (w *world) now() time.Duration { return time.Since(w.began) }

// ok ends the run if the harness itself has failed.
func (w *world) ok(err error) bool {
	if err != nil {
		w.fail(err)
	}
	return err == nil
}

func (w *world) record(change func(*history)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(&w.history)
}

func (w *world) secret(text string) {
	w.record(func(h *history) { h.Secrets = append(h.Secrets, strings.TrimSpace(text)) })
}

func (w *world) passphraseFile() string { return filepath.Join(w.dir, "passphrase") }

// mountSmallDisk makes a disk that is easily filled, which takes root.
func (w *world) mountSmallDisk() (dir string, unmount func(), err error) {
	dir = w.newFile("small")
	w.ok(os.MkdirAll(dir, 0o700))
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", smallDisk)); err != nil {
		return "", func() {}, err
	}
	return dir, func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) }, nil
}

// random returns the seed's next stream. Only the run's main goroutine calls it.
func (w *world) random() *rand.Rand {
	w.streams++
	return rand.New(rand.NewPCG(w.history.Seed, w.streams))
}

// randomFor returns the seed's stream for a script.
func (w *world) randomFor(name string) *rand.Rand {
	return rand.New(rand.NewPCG(w.history.Seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
}

// newFile names a file that is searched for secrets at the end.
func (w *world) newFile(kind string) string {
	return filepath.Join(w.dir, "disks", fmt.Sprint(kind, "-", w.serial.Add(1)))
}

// watchMachine records each time that a sleep or a flush of one byte takes far
// too long, which no product can be blamed for, and the load average.
func (w *world) watchMachine() {
	const beat, late = 100 * time.Millisecond, 500 * time.Millisecond
	file, err := os.Create(filepath.Join(w.dir, "heartbeat"))
	if !w.ok(err) {
		return
	}
	defer file.Close()
	for i, last := 0, w.now(); pause(w.ctx, beat); i++ {
		_, err := file.WriteAt([]byte{byte(i)}, 0)
		w.ok(err)
		w.ok(file.Sync())
		now := w.now()
		if now-last > late {
			w.record(func(h *history) { h.Stalls = append(h.Stalls, span{last + beat, now}) })
		}
		last = now
		if text, err := os.ReadFile("/proc/loadavg"); err == nil && i%50 == 0 {
			var load float64
			_, _ = fmt.Sscan(string(text), &load)
			w.record(func(h *history) { h.Loads = append(h.Loads, load) })
		}
	}
}

// searchDisks looks for secrets, and for records' paths, in all that was left on disk.
func (w *world) searchDisks() error {
	disks := os.DirFS(filepath.Join(w.dir, "disks"))
	return fs.WalkDir(disks, ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(disks, name)
		w.history.Files[name] = w.history.leaks(string(data)) || strings.Contains(string(data), "once/1")
		return err
	})
}

func (w *world) write(file, text string) { w.ok(os.WriteFile(file, []byte(text), 0o600)) }

func (w *world) read(file string) string {
	data, err := os.ReadFile(file)
	w.ok(err)
	return string(data)
}
