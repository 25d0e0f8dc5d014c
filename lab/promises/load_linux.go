package promises

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	marker  = "s3cr3t-" // starts every value and file, so that a leak can be found
	hotKeys = 6
	hottest = "hot/0"
)

// vault is a set of devices under load.
type vault struct {
	name    string
	devices []*device
	purges  bool                  // each purge brings a checkpoint
	special func(*rand.Rand, int) // its own fault, in the middle of each round
	gone    map[*device]bool      // removed
	probed  bool                  // false once a restore may have taken back what a peer acknowledged
	mu      sync.Mutex            // guards the rest
	keys    []string              // written once
	files   map[*device][]string  // the keys of each device's attachments
}

func (v *vault) remember(c *call, d *device) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if c.Exit == 0 {
		if v.keys = append(v.keys, c.Key); c.Op == opAttach {
			v.files[d] = append(v.files[d], c.Key)
		}
	}
}

// recent picks a key, most often one that is still on its way.
func (v *vault) recent(r *rand.Rand) string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if back := 1 + int(r.ExpFloat64()*5); back <= len(v.keys) {
		return v.keys[len(v.keys)-back]
	}
	return hottest
}

func (d *device) set(kind op, path string) *call {
	value := fmt.Sprintf("%s%s-%d", marker, d.name, d.w.serial.Add(1))
	return d.do(call{Op: kind, Key: path, Value: value, Stdin: value}, "set", path)
}

func (d *device) get(c call) *call {
	if path, ok := strings.CutSuffix(c.Key, fileSuffix); ok {
		return d.do(c, "attachment", "get", path, "file", "-")
	}
	return d.do(c, "get", c.Key)
}

// client uses a device until ctx ends, in bursts and lulls.
func (v *vault) client(ctx context.Context, d *device, r *rand.Rand) {
	for pause(ctx, time.Duration(r.ExpFloat64()*float64(d.think))) {
		hot := fmt.Sprint("hot/", min(int(r.ExpFloat64()*2), hotKeys-1))
		fresh := fmt.Sprint("once/", d.w.serial.Add(1))
		switch n := r.IntN(100); {
		case d.mode == locked && n < 20:
			d.get(call{Op: opPeek, Key: hot})
		case d.mode == locked && n < 75, d.mode == noDaemon && r.IntN(3) == 0, n >= 90:
			d.status()
		case n < 30:
			d.set(opUpdate, hot)
		case n < 50:
			v.remember(d.set(opSave, fresh), d)
		case n < 52:
			v.attach(d, fresh, r)
		case n < 55:
			v.discard(d, fresh, r)
		case n < 65:
			d.get(call{Op: opRead, Key: v.recent(r)})
		default:
			d.get(call{Op: opRead, Key: hot})
		}
	}
}

func (v *vault) attach(d *device, path string, r *rand.Rand) {
	size := 1 << (8 + r.IntN(13)) // up to four chunks
	if saved := d.set(opSave, path); saved.Exit == 0 {
		v.remember(d.attach(path, size, r), d)
	}
}

// attach adds a file that does not compress to a record.
func (d *device) attach(path string, size int, r *rand.Rand) *call {
	data := fmt.Appendf(nil, "%s%s", marker, path)
	for len(data) < size {
		data = append(data, byte(r.Uint32()))
	}
	c := call{Op: opAttach, Key: path + fileSuffix, Value: fileDigest(data)}
	return d.pipe(c, data, io.Discard, "attach", path, "-", "--name", "file")
}

func (v *vault) discard(d *device, path string, r *rand.Rand) {
	args := []string{"rm", path}
	if v.purges && r.IntN(2) == 0 {
		args = []string{"purge", path, "--yes"}
	}
	if saved := d.set(opScratch, path); saved.Exit == 0 {
		d.do(call{Op: opDelete, Key: path}, args...)
	}
}

// pause waits, and reports whether ctx is still live.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
