package mailbox

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomyDisk is the real one, with room whatever else is on it. It may have a mount point.
type roomyDisk struct {
	vfs.FS
	mountPoint string
}

func (roomyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 100 << 30, TotalBytes: 100 << 30}, nil
}

func (d roomyDisk) Rename(from, to string) error {
	if from == d.mountPoint {
		return syscall.EBUSY
	}
	return d.FS.Rename(from, to)
}

func TestADamagedStoreOnItsOwnDiskIsReplacedThere(t *testing.T) {
	for _, kind := range []string{"mount point", "link"} {
		t.Run(kind, func(t *testing.T) {
			c := Config{Dir: t.TempDir(), Key: serverKey, CloseWithin: time.Minute}
			place := filepath.Join(c.Dir, StoreDir)
			if c.FS = (roomyDisk{vfs.Default, place}); kind == "link" {
				place, c.FS = t.TempDir(), roomyDisk{FS: vfs.Default}
				if err := os.Symlink(place, filepath.Join(c.Dir, StoreDir)); err != nil {
					t.Skip(err)
				}
			}
			for start := range 3 {
				s, err := Open(c)
				if err != nil {
					t.Fatal(err)
				}
				must(t, s.Close())
				live, _ := filepath.Glob(filepath.Join(place, "MANIFEST-*"))
				kept, _ := filepath.Glob(filepath.Join(place, "damaged", "MANIFEST-*"))
				if len(live) != 1 || len(kept) != min(start, 1) {
					t.Fatalf("after start %d the disk has %q, and %q aside", start, live, kept)
				}
				must(t, os.Truncate(live[0], 0))
			}
			found := &newService(c).aside
			found.measure()
			must(t, found.tidy(true))
			if _, err := os.Stat(filepath.Join(place, "damaged")); err == nil {
				t.Error("the damaged store is never freed")
			}
		})
	}
}

func TestHealingTouchesOnlyTheStoresOwnFiles(t *testing.T) {
	for _, mounted := range []bool{true, false} {
		c := Config{Dir: t.TempDir(), Key: serverKey, CloseWithin: time.Minute, FS: roomyDisk{FS: vfs.Default}}
		place := filepath.Join(c.Dir, StoreDir)
		if mounted {
			c.FS = roomyDisk{vfs.Default, place}
		}
		must(t, os.MkdirAll(filepath.Join(place, "damaged"), 0o700))
		others := []string{"operators.tar", "server.log", "damaged/photo.jpg"}
		for _, name := range others {
			must(t, os.WriteFile(filepath.Join(place, name), []byte("mine"), 0o600))
		}
		for range 3 {
			s, err := Open(c)
			if err != nil {
				t.Fatal(err)
			}
			must(t, s.Close())
			live, _ := filepath.Glob(filepath.Join(place, "MANIFEST-*"))
			must(t, os.Truncate(live[0], 0))
		}
		for _, name := range others {
			if _, err := os.Stat(filepath.Join(place, name)); err != nil {
				t.Errorf("mounted %v: %v", mounted, err)
			}
		}
	}
}
