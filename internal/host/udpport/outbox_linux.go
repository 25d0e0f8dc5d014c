package udpport

import (
	"slices"
	"sync"
)

// mostWaiting bounds the datagrams in an outbox. Whoever adds the last sends them all, and so cannot outrun the system.
const mostWaiting = 512

// outbox gathers what is sent while the reader is at work. It then leaves by a few calls, outside
// whatever lock its senders held, and on another core if the reader has more to do.
type outbox struct {
	socket int

	mu      sync.Mutex
	gathers bool
	waiting parcels

	sending sync.Mutex // keeps the order
	leaving parcels
	post    post
}

// parcels is datagrams, or runs of them, with their bytes end to end.
type parcels struct {
	list []parcel
	data []byte
}

type parcel struct {
	to         Addr
	start, end int
	segment    int // the size of a run's datagrams, or 0
}

func (o *outbox) add(to Addr, b []byte, segment int) {
	o.mu.Lock()
	w := &o.waiting
	w.list, w.data = append(w.list, parcel{to, len(w.data), len(w.data) + len(b), segment}), append(w.data, b...)
	due := !o.gathers || len(w.list) >= mostWaiting
	if o.mu.Unlock(); due {
		o.flush()
	}
}

// gather says whether somebody will call flush soon.
func (o *outbox) gather(on bool) {
	o.mu.Lock()
	o.gathers = on
	o.mu.Unlock()
}

func (o *outbox) flush() {
	o.sending.Lock()
	defer o.sending.Unlock()
	o.mu.Lock()
	o.leaving, o.waiting = o.waiting, parcels{o.leaving.list[:0], o.leaving.data[:0]}
	o.mu.Unlock()
	o.send(o.leaving.list)
}

// send drops what the system will not take. If that is a run, it may take its datagrams: some routes and cards cannot cut one up.
func (o *outbox) send(list []parcel) {
	for len(list) > 0 {
		sent := o.post.send(o.socket, list, o.leaving.data)
		if p := list[0]; sent == 0 && p.segment > 0 {
			var each []parcel
			for b := range slices.Chunk(o.leaving.data[p.start:p.end], p.segment) {
				each, p.start = append(each, parcel{to: p.to, start: p.start, end: p.start + len(b)}), p.start+len(b)
			}
			o.send(each)
		}
		list = list[max(sent, 1):]
	}
}
