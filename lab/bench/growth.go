package bench

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/lab/gauge"
)

func measureHistory(ctx context.Context, s settings, out io.Writer) error {
	for _, edits := range []int{100, s.count} {
		err := s.with(ctx, func(r *rig) {
			r.serve(relayCount, mailboxCount)
			r.standard()
			r.all("profile")
			var peak int64
			for done, turn := 0, 0; done < edits && r.ok(); turn++ {
				changed := r.change(min(edits/deviceCount+1, 200, edits-done))
				r.call(turn%deviceCount, request{Op: "put", Passwords: changed})
				r.converge()
				done, peak = done+len(changed), max(peak, r.diskUse(away))
			}
			r.all("profile")
			r.verify()
			r.sleep(r.settle)
			sizes := r.do(away, "close")
			open, unlock := r.timeStarts(away, r.want)
			r.do(away, "connect")
			disk, first := r.diskUse(away), r.pair()
			if r.verify(); r.ok() {
				fmt.Fprintf(out, "after %d edits: statement %d B, anti-rollback state %d B, disk %d kB (at most %d), start-up %v, unlock %v, first sync %v\n",
					edits, sizes.StatementBytes, sizes.StateBytes, disk/1000, peak/1000, open, unlock, rounded(first))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// timeStarts returns the median times to open a closed device in a new process, and then to unlock it and read a record.
// The device is offline, so it has only the passwords of its last sync. It is left open.
func (r *rig) timeStarts(i int, has passwords) (open, unlock time.Duration) {
	var opens, unlocks sample
	for range 5 {
		r.spawn(i)
		opens = append(opens, r.do(i, "open").took())
		path := recordPath(0)
		unlocks = append(unlocks, r.do(i, "unlock").took()+r.call(i, request{Op: "await", Passwords: passwords{path: has[path]}}).took())
	}
	return rounded(gauge.Percentile(opens, 50)), rounded(gauge.Percentile(unlocks, 50))
}

func rounded(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }

func (r *rig) diskUse(i int) (size int64) {
	r.fail(filepath.WalkDir(r.deviceDir(i), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if info, err := entry.Info(); err == nil { // a staged file may be gone already
			size += info.Size()
		}
		return nil
	}))
	return size
}

func measureAttachment(ctx context.Context, s settings, out io.Writer) error {
	return s.with(ctx, func(r *rig) {
		r.serve(relayCount, mailboxCount)
		r.standard()
		r.all("profile")
		var saved, first, last, edits sample
		for i := 0; i < r.count && r.ok(); i++ {
			file := request{Op: "attach", Text: fmt.Sprint("file", i), Size: r.size}
			attached := r.call(0, file)
			saved = append(saved, attached.took())
			var arrivals sample
			for waiting := []int{1, 2, 3, 4}; len(waiting) > 0 && r.ok(); {
				// Once an edit from the same device has arrived, so has the attachment's own.
				start, end := r.edit(0, func() { r.sleep(20 * time.Millisecond) }, func() {})
				edits = append(edits, end.Sub(start))
				waiting = slices.DeleteFunc(waiting, func(i int) bool {
					a := r.do(i, "status")
					done := a.Status != nil && a.Status.MissingChunks == 0
					if done {
						arrivals = append(arrivals, a.End.Sub(attached.Start))
					}
					return done
				})
				if time.Since(attached.Start) > patience {
					r.fail(fmt.Errorf("the attachment did not arrive in %v", patience))
				}
			}
			file.Op = "digest"
			for i := range r.devices {
				if r.call(i, file).Text != attached.Text {
					r.fail(fmt.Errorf("device %d has another attachment", i))
				}
			}
			if r.ok() {
				first, last = append(first, arrivals[0]), append(last, slices.Max(arrivals))
			}
		}
		r.all("profile")
		if r.verify(); r.ok() {
			fmt.Fprintf(out, "%d bytes saved: %v\non one other device: %v\non all: %v\nedits meanwhile: %v\n", r.size, saved, first, last, edits)
		}
	})
}
