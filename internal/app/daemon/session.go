package daemon

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// session is the host's side of one client. It runs one call at a time, and is
// that call's input and output stream.
type session struct {
	*host
	conn   net.Conn
	frames <-chan frame // closed when the client has gone

	// lease is set once the session has given the passphrase, and using while its call needs the keys.
	lease, using *hold
	// verified says that the passphrase has been checked since the last Decide.
	verified bool
	// doneWithKeys tells the keyring that the running call needs the keys no more.
	doneWithKeys func()

	input     []byte // received and not yet read
	inputDone bool
}

// serve runs a client's calls until it leaves or the host closes.
func (h *host) serve(conn net.Conn) {
	defer conn.Close()
	if !h.unlessClosing(func() { h.conns[conn] = struct{}{} }) {
		return
	}
	defer h.forget(conn)

	// Reading ahead lets a client's departure cancel the call that it waits for.
	ctx, cancel := context.WithCancel(h.closing)
	frames, ended := make(chan frame), make(chan struct{})
	defer close(ended)
	go func() {
		defer cancel()
		defer close(frames)
		for {
			f, err := readFrame(conn) // A buffer would keep a request's secrets for as long as the client stays.
			if err != nil {
				return
			}
			select {
			case frames <- f:
			case <-ended:
				return
			}
		}
	}()

	s := &session{host: h, conn: conn, frames: frames}
	for s.next(ctx) {
	}
	if s.lease != nil {
		h.keys.release(s.lease)
	}
}

// next answers one request, and reports whether another may follow.
func (s *session) next(ctx context.Context) bool {
	var req request
	select {
	case <-ctx.Done():
		return false
	case f := <-s.frames:
		if f.decode(frameCall, &req) != nil {
			return false
		}
	}
	if !s.unlessClosing(func() { s.calls.Add(1) }) {
		return false
	}
	defer s.calls.Done()

	result, err := s.run(ctx, req)
	if err != nil {
		return writeValue(s.writer(), frameFailed, newRemoteError(err)) == nil
	}
	return writeValue(s.writer(), frameResult, result) == nil
}

func (s *session) run(ctx context.Context, req request) (any, error) {
	defer clear(req.Input)
	op := ops.Named(req.Op)
	if op == nil {
		return nil, fmt.Errorf("%w: it has no %q", ErrVersion, req.Op)
	}
	s.doneWithKeys = func() {}
	if op.Has(ops.NeedsKeys) {
		using, done := s.keys.use(s.lease, req.Peek)
		if using == nil {
			s.lease = nil
			return nil, errUnproven
		}
		s.using, s.doneWithKeys = using, func() { s.using = nil; done() }
		defer s.doneWithKeys()
	}
	// Until this frame, a client that loses the host knows that nothing was done.
	if err := writeFrame(s.writer(), frameStarted, nil); err != nil {
		return nil, err
	}
	s.input, s.inputDone = nil, false
	in, out := op.New()
	if err := decMode.Unmarshal(req.Input, in); err != nil {
		return nil, err
	}
	err := op.Run(ctx, ops.Session{Vault: s.vault, Stream: handOut{s}}, in, out)
	if op.Has(ops.LeavesSecrets) {
		s.keys.trim()
	}
	// A device that has retired is why its host closes, and leaves no vault for the next.
	if op.Has(ops.Repeats) && s.closing.Err() != nil && (op != ops.Retire.Row || err != nil) {
		return nil, errAgain
	}
	if status, ok := out.(*keystead.Status); ok { // Another session's lease opens nothing to this one.
		status.Locked = s.keys.locked()
	}
	return out, err
}

// writer returns the connection, on which a closing host waits only so long.
func (s *session) writer() io.Writer {
	if s.closing.Err() != nil {
		_ = s.conn.SetWriteDeadline(time.Now().Add(stallLimit))
	}
	return s.conn
}

// receive returns the client's next frame. A client that vanishes is an error,
// never the end of its input, so half a file is not taken for the whole.
func (s *session) receive() (f frame, err error) {
	if s.using == nil {
		return s.nextFrame(nil)
	}
	if !s.keys.await(s.using, func() { f, err = s.nextFrame(s.using.revoked.Done()) }) {
		return frame{}, errRevoked
	}
	return f, err
}

func (s *session) nextFrame(revoked <-chan struct{}) (frame, error) {
	closing := s.closing.Done()
	var stalled <-chan time.Time
	for {
		select {
		case f, ok := <-s.frames:
			if !ok {
				return frame{}, io.ErrClosedPipe
			}
			return f, nil
		case <-revoked:
			return frame{}, errRevoked
		case <-closing:
			closing, stalled = nil, time.After(stallLimit)
		case <-stalled:
			return frame{}, ErrInterrupted
		}
	}
}

// Read reads the client's input stream.
func (s *session) Read(p []byte) (int, error) {
	if len(s.input) == 0 && !s.inputDone {
		if err := writeFrame(s.writer(), frameWant, nil); err != nil {
			return 0, err
		}
		f, err := s.receive()
		if err != nil {
			return 0, err
		}
		if f.kind != frameData {
			return 0, errProtocol
		}
		s.input, s.inputDone = f.body, len(f.body) == 0
	}
	if s.inputDone {
		return 0, io.EOF
	}
	n := copy(p, s.input)
	s.input = s.input[n:]
	return n, nil
}

// handOut is the client's output stream for what a call has read from the vault. Once that flows, the call
// needs no keys, and a client that stops reading must not keep them in memory.
type handOut struct{ *session }

func (h handOut) Write(p []byte) (int, error) {
	h.doneWithKeys()
	return h.session.Write(p)
}

// Write writes to the client's output stream.
func (s *session) Write(p []byte) (int, error) {
	if err := writeFrame(s.writer(), frameData, p); err != nil {
		return 0, err
	}
	return len(p), nil
}
