package server

import (
	"container/list"
	"iter"
)

// maxIdleWorkers bounds the stacks that a loop keeps after a herd.
const maxIdleWorkers = 64

// worker is a coroutine for TLS handshakes, which crypto/tls can only run from
// start to end: when one needs more bytes, the worker yields to the loop. It is
// reused, since growing a new stack is a real part of a handshake's cost.
type worker struct {
	socket *socket
	place  *list.Element
	err    error

	next  func() (done, ok bool)
	stop  func()
	yield func(done bool) bool
}

func (l *loop) takeWorker(s *socket, place *list.Element) *worker {
	var w *worker
	if n := len(l.workers); n > 0 {
		w, l.workers = l.workers[n-1], l.workers[:n-1]
	} else {
		w = new(worker)
		w.next, w.stop = iter.Pull(func(yield func(bool) bool) {
			w.yield = yield
			for more := true; more; more = yield(true) {
				w.err = w.socket.tls.Handshake()
			}
		})
	}
	w.socket, w.place = s, place
	return w
}

func (l *loop) releaseWorker(w *worker) {
	w.socket, w.place = nil, nil
	if len(l.workers) < maxIdleWorkers {
		l.workers = append(l.workers, w)
	} else {
		w.stop()
	}
}
