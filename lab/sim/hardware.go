package sim

import (
	"crypto/sha256"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/stall"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/links"
	"keystead.example/keystead/lab/sim/model"
)

// hardware is a device's link and processor. They outlast its program.
type hardware struct {
	lag      time.Duration // of each timer
	up, down links.Pipe
	budget   paths.Budget
	udp      udpNetwork
	room     *int64 // for more attachments; nil for a disk that is never full

	cost time.Duration // of handling one message; zero for an infinitely fast processor
	jobs []job         // that wait for the processor; it is working on the first

	meter   *stall.Meter  // of the world's run queue, if that replaces jobs
	counted time.Duration // the latest time by that meter
}

type job struct {
	messages int
	done     func()
}

// What other work costs, in messages.
const (
	handshakeCost   = 4
	bytesPerMessage = 32 << 10
)

func (d *device) hardware() *hardware {
	if d.w.hardware[d] == nil {
		d.w.hardware[d] = d.w.newHardware()
	}
	return d.w.hardware[d]
}

// shape reads "[ROUND-TRIP [KBIT[/UP-KBIT] [LOSS%]]]". What is left out is not limited.
func (d *device) shape(l *line) {
	const bytesPerKbit = 125
	h := d.hardware()
	delay := env.Must(time.ParseDuration(l.optional("0s"))) / 2
	down, up, differ := strings.Cut(l.optional("0"), "/")
	if !differ {
		up = down
	}
	loss := env.Must(strconv.ParseFloat(strings.TrimSuffix(l.optional("0"), "%"), 64)) / 100
	h.up.Rate, h.up.Delay, h.up.Loss = parseSize(up)*bytesPerKbit, delay, loss
	h.down.Rate, h.down.Delay, h.down.Loss = parseSize(down)*bytesPerKbit, delay, loss
	if valid := delay >= 0 && h.up.Rate >= 0 && h.down.Rate >= 0 && loss >= 0 && loss <= 0.05; !valid {
		env.Fail("script", "a link has no negative delay or rate, and loses at most 5%% of its packets")
	}
}

// limitRoom reads a size, or "ample".
func (d *device) limitRoom(l *line) {
	d.hardware().room = nil
	if size := l.word(); size != "ample" {
		d.hardware().room = new(int64(parseSize(size)))
	}
}

func (d *device) room() int64 {
	if room := d.hardware().room; room != nil {
		return *room
	}
	return 1 << 50
}

// spend keeps the processor busy for some messages' worth.
func (d *device) spend(messages int) { d.process(messages, func() {}) }

// process runs do once the processor has come to it, and spent some messages' worth on it.
// Timers do not wait their turn, so they fire while the answer is still queued.
func (d *device) process(messages int, do func()) {
	h := d.hardware()
	if d.w.queue != nil {
		d.w.queue.add(job{messages, do}, h)
	} else if h.cost == 0 && len(h.jobs) == 0 {
		do()
	} else if h.jobs = append(h.jobs, job{messages, do}); len(h.jobs) == 1 {
		h.work(d.w)
	}
}

// work begins the first job. Each takes what it costs by then, so a backlog ends with the overload.
func (h *hardware) work(w *world) {
	w.env.After(time.Duration(h.jobs[0].messages)*h.cost, func() {
		h.jobs[0].done()
		if h.jobs = h.jobs[1:]; len(h.jobs) > 0 {
			h.work(w)
		}
	})
}

// handle gives an event of a connection to the device's delivery client, or else to its core, in its turn.
func (c *conn) handle(messages int, toDelivery func(*carrier), toCore func(*core.Core)) {
	c.device.process(messages, func() {
		if !c.closed && !c.tell(toDelivery) {
			c.device.input(toCore)
		}
	})
}

// transferTime is what the fifth promise adds on slow links: the time for all that some
// survivor lacks to go up one link and down another, at half as much again as the bytes need.
// Chunks that it is told to skip do not count.
func (w *world) transferTime(skip map[string]bool) time.Duration {
	var up, down time.Duration
	size := w.unevenBytes(skip) * 3 / 2
	for _, d := range w.survivors() {
		h := d.hardware()
		up, down = max(up, h.up.TimeFor(size)), max(down, h.down.TimeFor(size))
	}
	return up + down
}

// unevenBytes is the size of the revisions and chunks that some survivors hold and others do not,
// or have yet to hand over.
func (w *world) unevenBytes(skip map[string]bool) (size int) {
	survivors := w.survivors()
	uneven := func(holds func(*model.Disk) bool) bool {
		count := 0
		for _, d := range survivors {
			if holds(d.Disk) {
				count++
			}
		}
		return count > 0 && count < len(survivors)
	}
	for _, r := range w.model.Revisions {
		if uneven(func(d *model.Disk) bool { return d.Holds.Has(r) || d.Acts.Has(r) }) {
			// The model keeps no bodies.
			whole := r.Raw.Size()
			for _, d := range survivors {
				if n := d.Core.Replica.Graph().Get(r.Hash); n != nil {
					whole = n.Size
				}
			}
			size += whole
		}
	}
	seen := map[string]bool{}
	for _, d := range survivors {
		for key, chunk := range d.Disk.Tables[kv.Chunks] {
			sent := len(key) == sha256.Size // A spare copy is not.
			if sent && !seen[key] && !skip[key] && uneven(func(d *model.Disk) bool { return d.Tables[kv.Chunks][key] != nil }) {
				size += len(chunk)
			}
			seen[key] = true
		}
		for _, carriedEdit := range d.Disk.Tables[kv.CarriedEdits] {
			size += len(carriedEdit)
		}
	}
	return size
}
