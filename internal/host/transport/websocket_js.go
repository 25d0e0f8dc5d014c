package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"syscall/js"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A browser makes no TCP connection, so its own WebSocket takes the socket's place. The library's wrapper of that is not
// used: it closes with codes that a browser refuses, and its handler of errors can wait for a lock, which would stop every goroutine.

const (
	// A browser reads whatever comes, wanted or not. A server that gets this far ahead of the device is dropped.
	maxUnread = 64 << 20
	// Past this many unsent bytes a writer waits, as it would for a socket. No event says when they have left.
	maxBuffered, bufferedPoll = 128 << 10, 5 * time.Millisecond
)

// HasSockets is a constant, so that the linker leaves out whatever it guards.
const HasSockets = false

// onPlatform has the dialer open a server's WebSocket.
func (d Dialer) onPlatform(address *url.URL) Dialer {
	d.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
		if !inFirefox {
			return dialWebSocket(ctx, address.String())
		}
		plain := url.URL{Scheme: strings.Replace(address.Scheme, "ws", "http", 1), Host: address.Host, Path: address.Path}
		if firefoxRedials.mustAsk(plain.String()) && !answers(ctx, plain.String()) {
			return nil, errors.New("the server does not answer")
		}
		conn, err := dialWebSocket(ctx, address.String())
		firefoxRedials.note(plain.String(), err == nil)
		return conn, err
	}
	return d
}

var (
	navigator = js.Global().Get("navigator")
	inFirefox = navigator.Truthy() && strings.Contains(navigator.Get("userAgent").String(), "Firefox/")
	// firefoxRedials is for the whole program, as the browser's own count is.
	firefoxRedials redials
)

// upgrade has nothing left to do.
func (c *Conn) upgrade(context.Context, *url.URL) error { return nil }

// browserSocket joins a WebSocket to one end of a pipe, whose other end is the connection. Its handlers never block.
type browserSocket struct {
	ws       js.Value
	end      net.Conn
	handlers map[string]js.Func
	stirred  chan struct{}

	mu             sync.Mutex
	queue          []js.Value
	unread         int
	opened, closed bool
}

func dialWebSocket(ctx context.Context, address string) (_ net.Conn, err error) {
	s := &browserSocket{handlers: map[string]js.Func{}, stirred: make(chan struct{}, 1)}
	if s.ws, err = newWebSocket(address); err != nil {
		return nil, err
	}
	s.ws.Set("binaryType", "arraybuffer")
	s.on("open", func(js.Value) { s.opened = true })
	s.on("close", func(js.Value) { s.closed = true }) // It follows any error too.
	s.on("message", func(event js.Value) {
		data := event.Get("data")
		if data.Type() != js.TypeObject || s.unread > maxUnread {
			s.closed = true
		} else if !s.closed {
			s.queue, s.unread = append(s.queue, data), s.unread+data.Get("byteLength").Int()
		}
	})
	select {
	case <-s.stirred:
		if !s.isOpened() {
			err = errors.New("the WebSocket did not open, and a browser does not say why")
		}
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		s.release()
		return nil, err
	}
	conn, end := net.Pipe()
	s.end = end
	go s.receive()
	go s.send()
	return conn, nil
}

// newWebSocket fails for an address that the page may not dial, such as ws:// from https.
func newWebSocket(address string) (ws js.Value, err error) {
	defer func() {
		if thrown := recover(); thrown != nil {
			err = fmt.Errorf("the browser refuses that address: %v", thrown)
		}
	}()
	return js.Global().Get("WebSocket").New(address, wire.ALPN), nil
}

func (s *browserSocket) on(event string, handle func(js.Value)) {
	s.handlers[event] = js.FuncOf(func(_ js.Value, args []js.Value) any {
		s.change(func() { handle(args[0]) })
		return nil
	})
	s.ws.Set("on"+event, s.handlers[event])
}

func (s *browserSocket) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	select {
	case s.stirred <- struct{}{}:
	default:
	}
}

func (s *browserSocket) isOpened() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.opened
}

func (s *browserSocket) release() {
	for event, handler := range s.handlers {
		s.ws.Set("on"+event, nil)
		handler.Release()
	}
	s.ws.Call("close") // What has been written still leaves first.
}

// next returns the oldest message, or else whether no more will come.
func (s *browserSocket) next() (message []byte, closed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		return nil, s.closed
	}
	array := js.Global().Get("Uint8Array").New(s.queue[0])
	message = make([]byte, array.Length())
	js.CopyBytesToGo(message, array)
	s.queue[0], s.queue, s.unread = js.Undefined(), s.queue[1:], s.unread-len(message)
	return message, false
}

// receive passes on all that came before the end, which may be a refusal.
func (s *browserSocket) receive() {
	defer s.end.Close()
	for {
		message, closed := s.next()
		if closed {
			return
		} else if message == nil {
			<-s.stirred
		} else if _, err := s.end.Write(message); err != nil {
			return
		}
	}
}

// send runs until either end of the pipe is closed.
func (s *browserSocket) send() {
	defer s.change(func() { s.closed = true })
	defer s.release()
	for buffer := make([]byte, 32<<10); ; {
		// Setting a deadline fails once the pipe is closed.
		for s.ws.Get("bufferedAmount").Int() > maxBuffered && s.end.SetReadDeadline(time.Time{}) == nil {
			time.Sleep(bufferedPoll)
		}
		n, err := s.end.Read(buffer)
		if err != nil {
			return
		}
		array := js.Global().Get("Uint8Array").New(n)
		js.CopyBytesToJS(array, buffer[:n])
		s.ws.Call("send", array)
	}
}
