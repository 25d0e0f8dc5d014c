package server

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Write is how crypto/tls sends a record.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(p) <= cap(s.held)-len(s.held) {
		s.held = append(s.held, p...)
		return len(p), nil
	}
	s.sendHeld()
	return s.send(p)
}

// hold has small writes wait in buf until release.
func (s *socket) hold(buf []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = buf
	}
}

func (s *socket) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sendHeld()
}

// sendHeld needs s.mu.
func (s *socket) sendHeld() {
	held := s.held
	if s.held = nil; len(held) > 0 {
		if _, err := s.send(held); err != nil {
			s.abort()
		}
	}
}

// send needs s.mu.
func (s *socket) send(p []byte) (int, error) {
	switch s.conn.server.month.Stream(len(p)); {
	case s.fd < 0:
		return 0, net.ErrClosed
	case len(s.unsent) > 0:
		s.setUnsent(append(s.unsent, p...))
		return len(p), nil
	}
	n, errno := send(s.fd, p)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, errno
	}
	if n < len(p) {
		s.setUnsent(append(s.unsent, p[n:]...))
		s.rewatch()
	}
	return len(p), nil
}

// SetWriteDeadline does nothing, since writes never wait.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) flush() {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	for s.writable() && s.conn.writeChunk(s.tls) {
	}
}

func (s *socket) writable() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) == 0 && s.fd >= 0
}

// sendUnsent reports whether all of it has gone.
func (s *socket) sendUnsent() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, errno := send(s.fd, s.unsent)
	if errno != 0 && errno != unix.EAGAIN {
		s.abort()
	}
	if n < len(s.unsent) {
		s.unsent = s.unsent[:copy(s.unsent, s.unsent[n:])]
		return false
	}
	s.setUnsent(nil)
	s.rewatch()
	return true
}

func (s *socket) setUnsent(b []byte) {
	s.conn.charge(cap(b) - cap(s.unsent))
	s.unsent = b
}
