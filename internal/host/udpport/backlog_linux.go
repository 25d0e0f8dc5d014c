package udpport

import "time"

const (
	// standingWait is about how long a datagram waits in a queue that never empties.
	standingWait = 200 * time.Millisecond
	// Queues are judged after trimEvery, and leastPolls. A reader that has merely been kept from its core has fewer.
	trimEvery, leastPolls = 100 * time.Millisecond, 16
	// perDatagram is about the buffer to ask for, for one request. Linux doubles it, and counts its own overhead.
	perDatagram = 768
	// minQueueSize holds all the datagrams of a few requests.
	minQueueSize = 16 << 10
)

// backlog is the size of one queue. A long one takes in a burst. But under more load than the reader can meet it would
// stay full, and every answer would come after its sender had given up. So one that does not empty is cut down to
// what is read in standingWait, and the kernel drops the rest, which costs the reader nothing.
type backlog struct {
	size  int
	taken int // datagrams since the last resize
	full  int // the reads among those that found as many as they had room for
}

func (b *backlog) note(taken, room int) {
	if b.taken += taken; taken == room {
		b.full++
	}
}

// resize is told how often the queue has been looked at, and reports whether its size has changed.
func (b *backlog) resize(polls int, elapsed time.Duration) bool {
	old := b.size
	if neverEmpty := b.full == polls && polls > 0; neverEmpty {
		b.size = max(int(time.Duration(b.taken*perDatagram)*standingWait/elapsed), minQueueSize)
	} else {
		b.size <<= min(elapsed/trimEvery, 8)
	}
	b.size, b.taken, b.full = min(b.size, queueSize), 0, 0
	return b.size != old
}
