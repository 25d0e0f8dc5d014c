package sim

import (
	"iter"
	"time"

	"keystead.example/keystead/internal/vault/kv"
)

// After "setup aside" each device treats its vault as a large one, and does its long work in turns between its steps.

// longestPause is how long such work may go between two turns. A checkpoint takes dozens, so much can happen meanwhile.
const longestPause = 4 * time.Millisecond

type workAside struct {
	aside, ended bool
	unfinished   []func() // each ends one work
}

func (w *world) asideFrom() int {
	if w.aside {
		return 1
	}
	return 0
}

// workAside starts the core's next long work, if it has any.
func (d *device) workAside() {
	began := d.Core
	work := began.Replica.Background.NextWork()
	if work == nil {
		return
	}
	d.w.env.Stats["works set aside"]++
	next, stop := iter.Pull(func(pause func(struct{}) bool) {
		work(func(f func()) bool {
			if d.w.ended || !pause(struct{}{}) || d.Core != began {
				return false
			}
			f()
			return !began.Replica.MustWrite() || d.flush()
		})
	})
	d.w.unfinished = append(d.w.unfinished, stop)
	var resume func()
	resume = func() {
		if d.Core == began && d.asleep {
			d.w.env.After(time.Second, resume)
		} else if _, more := next(); more {
			d.w.env.After(d.w.env.UpTo(longestPause), resume)
		} else if d.Core == began {
			d.flush()
		}
	}
	d.w.env.After(0, resume)
}

// endAside frees the work that a run leaves unfinished.
func (w *world) endAside() {
	w.ended = true
	for _, stop := range w.unfinished {
		stop()
	}
}

// savedAhead returns what a device's attic has already. Only work that was set aside may fill that ahead of an erasure.
func (w *world) savedAhead(d *device) (saved []kv.Write) {
	for _, file := range d.Disk.Attic {
		if w.aside {
			saved = append(saved, w.model.OpenAttic(d.Device, file.Data)...)
		}
	}
	return saved
}
