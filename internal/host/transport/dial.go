// Package transport makes one connection to one server, directly, through a
// proxy or over WebSocket, and queues messages on any byte stream.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// Dialer connects to servers. The zero value uses the system's network and
// HTTPS_PROXY or ALL_PROXY, subject to NO_PROXY.
type Dialer struct {
	Dial  DialFunc
	Proxy func(*http.Request) (*url.URL, error)
	// Chosen, if set, gives the owner's choice of proxy, which CheckProxy has passed. Unless empty, it replaces the environment's.
	Chosen func() string
	// AsksTicket has a server that takes datagrams send a ticket for them.
	AsksTicket bool
	// CanWait lets an overloaded server turn this dial away before others.
	CanWait bool
	// ForTicket says that the dial only replaces a refused ticket, and may wait behind all others.
	ForTicket bool
	// Failures counts the dials of this server that have failed in a row. Each begins at another of a name's addresses.
	Failures int
	// Patient says that the server has answered before, so that its silence more likely shows a queue than a wrong address.
	Patient bool
	// Pace, if set, is given each TCP connection to make, once the name has been looked up.
	Pace func(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error)

	answered   *atomic.Bool                                            // set once a TCP connection is made
	publicOnly bool                                                    // of the server that is being dialled
	lookUp     func(context.Context, string) ([]netip.AddrPort, error) // in place of LookUp, for tests
}

// ErrNoSockets is for what needs more than a WebSocket.
var ErrNoSockets = errors.New("a browser cannot make that kind of connection")

// Stage is a step of making a connection.
type Stage string

// The stages, in order.
const (
	StageProxy     Stage = "proxy"
	StageTCP       Stage = "tcp"
	StageWebSocket Stage = "websocket"
	StageTLS       Stage = "tls"
	StageHello     Stage = "hello"
)

// Error says at which stage a dial failed.
type Error struct {
	Stage Stage
	Err   error
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %v", e.Stage, e.Err) }
func (e *Error) Unwrap() error { return e.Err }

// RefusedError is a server's refusal of Hello, or of a request.
type RefusedError struct{ wire.Refusal }

func (e *RefusedError) Error() string {
	switch e.Code {
	case wire.RefusedBusy:
		if e.Limit == wire.LimitMonth {
			return "the server has stopped until its month ends: " + e.Limit.String()
		}
		return "the server is busy"
	case wire.RefusedVersion:
		return fmt.Sprintf("the server is too old for protocol version %d: upgrade keystead-server there", wire.Version)
	case wire.RefusedOutdated:
		return fmt.Sprintf("the server no longer speaks protocol version %d: upgrade Keystead on this device", wire.Version)
	case wire.RefusedToken:
		return "the server did not accept the access token"
	case wire.RefusedFull:
		return "the mailbox refuses deposits: " + e.Limit.String()
	case wire.RefusedDraining:
		return "the server is shutting down"
	case wire.RefusedStorage:
		return "the mailbox's store has failed or lost data"
	default:
		return fmt.Sprintf("the server refused with code %d", e.Code)
	}
}

// Conn is a connection to a server that has proved its key.
type Conn struct {
	*tls.Conn
	Welcome *wire.Welcome // nil until AwaitWelcome has succeeded
	RTT     time.Duration // of the TLS handshake
	Via     string        // the listed address that answered
	Proxied bool
	cork    *cork
	counted countedConn
	socket  net.Conn
	carrier net.Conn // the socket, or the WebSocket on it
}

// LocalAddr returns the socket's address.
func (c *Conn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

// Addr returns the address at the socket's other end, if it has one.
func (c *Conn) Addr() netip.AddrPort {
	tcp, _ := c.socket.RemoteAddr().(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// IsDirect reports whether neither a proxy nor a web server stands between the socket and the server.
func (c *Conn) IsDirect() bool { return !c.Proxied && !strings.Contains(c.Via, "://") }

// Ticket returns the ticket that came with the Welcome, or nil.
func (c *Conn) Ticket(channel wire.Name) *datagram.Ticket {
	state := c.ConnectionState()
	if ticket, ok := datagram.NewTicket(&state, channel, c.Welcome); ok {
		return &ticket
	}
	return nil
}

// Close closes the socket and never blocks. Frames delimit themselves, so the
// farewells of TLS and WebSocket would add nothing.
func (c *Conn) Close() error {
	err := c.socket.Close()
	if ws, ok := c.carrier.(*webSocket); ok {
		go ws.release()
	}
	return err
}

// Connect dials a server, checks its key and joins a channel. Its errors are
// of type *Error.
func (d Dialer) Connect(ctx context.Context, server wire.Server, channel wire.Name) (*Conn, error) {
	c, err := d.Open(ctx, server)
	if err != nil {
		return nil, err
	}
	// A failure shows in the read that follows, and a refusal there says more.
	_, _ = c.Write(wire.Append(nil, Hello(server, channel)))
	if err := c.AwaitWelcome(ctx, c); err != nil {
		return nil, err
	}
	return c, nil
}

// Hello returns the first message of a connection.
func Hello(server wire.Server, channel wire.Name) *wire.Hello {
	return &wire.Hello{Version: wire.Version, Channel: channel, Token: server.Token}
}

// openAt is Open for one of a server's addresses.
func (d Dialer) openAt(ctx context.Context, addr string, key wire.Key) (*Conn, error) {
	target, wsURL, err := endpoint(addr)
	if err != nil {
		return nil, &Error{StageTCP, err}
	}
	d = d.onPlatform(wsURL)
	proxy, err := d.proxyFor(target)
	if err != nil {
		return nil, &Error{StageProxy, err}
	}
	stage, first := StageTCP, target
	if proxy != nil {
		stage, first = StageProxy, hostPort(proxy)
	}
	addrs, err := d.addresses(ctx, first)
	if err != nil {
		return nil, &Error{stage, err}
	}
	if d.publicOnly {
		if addrs, err = keepPublic(target, addrs, proxy == nil && d.Dial == nil); err != nil {
			return nil, &Error{StageTCP, err}
		}
	}
	connect := func(ctx context.Context, addrs []netip.AddrPort) (*Conn, error) {
		socket, err := d.reach(ctx, first, addrs)
		if err != nil {
			return nil, &Error{stage, err}
		}
		return &Conn{Via: addr, Proxied: proxy != nil, socket: socket}, nil
	}
	secure := func(ctx context.Context, c *Conn) (*Conn, error) {
		if err := d.secure(ctx, c, key, proxy, target, wsURL); err != nil {
			return nil, err
		}
		return c, nil
	}
	c, err := connect(ctx, addrs)
	if err != nil {
		return nil, err
	}
	attempts := []func(context.Context) (*Conn, error){func(ctx context.Context) (*Conn, error) { return secure(ctx, c) }}
	// What accepts at one address may not be the server, as when an IPv6 record has outlived a move. So the next
	// is tried too, which is of the other family. No more are, since a server that sheds load looks the same.
	if rest := addrs[slices.Index(addrs, c.Addr())+1:]; len(rest) > 0 && !c.Proxied {
		attempts = append(attempts, func(ctx context.Context) (*Conn, error) {
			next, err := connect(ctx, rest)
			if err != nil {
				return nil, err
			}
			return secure(ctx, next)
		})
	}
	return firstOf(ctx, attempts, each(d.handshakeTurn()), func(c *Conn) { _ = c.Close() })
}

// handshakeTurn returns how long a handshake has to itself. Only a first dial is hasty, and a crowd's are spread.
func (d Dialer) handshakeTurn() time.Duration {
	turn := time.Second
	if d.Patient || d.Failures > 0 {
		turn = 8 * time.Second
	}
	return turn + rand.N(turn)
}

// secure takes c from a TCP connection to the end of the handshake, or closes it.
func (d Dialer) secure(ctx context.Context, c *Conn, key wire.Key, proxy *url.URL, target string, wsURL *url.URL) (err error) {
	stage := StageProxy
	limitUnsent(c.socket)
	interrupt := context.AfterFunc(ctx, func() { _ = c.socket.Close() })

	c.carrier = c.socket
	if HasSockets && c.Proxied {
		err = c.tunnel(ctx, proxy, target)
	}
	if err == nil && wsURL != nil {
		stage, err = StageWebSocket, c.upgrade(ctx, wsURL)
	}
	if err == nil {
		stage, err = StageTLS, c.handshake(ctx, d.tlsConfig(key))
	}
	if !interrupt() {
		err = fmt.Errorf("no answer: %w", ctx.Err())
	}
	if err != nil {
		_ = c.Close()
		return &Error{stage, err}
	}
	return nil
}

func (d Dialer) dial(ctx context.Context, hostPort string) (net.Conn, error) {
	addrs, err := d.addresses(ctx, hostPort)
	if err != nil {
		return nil, err
	}
	return d.reach(ctx, hostPort, addrs)
}

// addresses returns those of a name in the order to try, or none if Dial is to look it up.
func (d Dialer) addresses(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	if d.Dial != nil {
		return nil, nil
	}
	if d.lookUp == nil {
		d.lookUp = LookUp
	}
	addrs, err := d.lookUp(ctx, hostPort)
	turn := d.Failures % max(len(addrs), 1)
	return slices.Concat(addrs[turn:], addrs[:turn]), err
}

func (d Dialer) reach(ctx context.Context, hostPort string, addrs []netip.AddrPort) (net.Conn, error) {
	connect := func(ctx context.Context) (conn net.Conn, err error) {
		if d.Dial != nil {
			conn, err = d.Dial(ctx, "tcp", hostPort)
		} else if !HasSockets {
			err = ErrNoSockets
		} else {
			conn, err = DialAny(ctx, addrs)
		}
		if err == nil && d.answered != nil {
			d.answered.Store(true)
		}
		return conn, err
	}
	if d.Pace != nil {
		return d.Pace(ctx, connect)
	}
	return connect(ctx)
}

// NetDialer returns the system's dialer as it suits a connection to a server.
func NetDialer() *net.Dialer {
	// Kernel keepalives on five connections would exceed the idle budget.
	return &net.Dialer{KeepAlive: -1, Control: delayAcks}
}

// endpoint returns the host:port in a server's address, and its URL if it has one.
func endpoint(addr string) (string, *url.URL, error) {
	if !strings.Contains(addr, "://") {
		return addr, nil, nil
	}
	u, err := url.Parse(addr)
	if err != nil {
		return "", nil, err
	}
	return hostPort(u), u, nil
}

func hostPort(u *url.URL) string {
	switch {
	case u.Port() != "":
		return u.Host
	case u.Scheme == "wss" || u.Scheme == "https":
		return net.JoinHostPort(u.Hostname(), "443")
	case u.Scheme == socks:
		return net.JoinHostPort(u.Hostname(), "1080")
	}
	return net.JoinHostPort(u.Hostname(), "80")
}

func (d Dialer) tlsConfig(key wire.Key) *tls.Config {
	config := datagram.Decline(wire.ClientTLS(key))
	if d.AsksTicket {
		datagram.Offer(config)
	}
	if d.CanWait {
		datagram.SayCanWait(config)
	}
	if d.ForTicket {
		datagram.SayForTicket(config)
	}
	return config
}

func (c *Conn) handshake(ctx context.Context, config *tls.Config) error {
	c.counted.Conn = c.carrier
	c.cork = &cork{Conn: &c.counted, handshaking: true}
	c.Conn = tls.Client(c.cork, config)
	start := time.Now()
	err := c.HandshakeContext(context.WithoutCancel(ctx))
	c.RTT, c.cork.handshaking = time.Since(start), false
	if err != nil {
		_ = c.cork.release() // the alert, which tells the operator of a wrongly listed key
	}
	return nameWebSite(err)
}

// AwaitWelcome reads the answer to Hello through r, which is c or wraps it.
// On failure it closes c, and returns an *Error.
func (c *Conn) AwaitWelcome(ctx context.Context, r io.Reader) error {
	interrupt := context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	answer, err := wire.Read(r)
	switch answer := answer.(type) {
	case *wire.Welcome:
		c.Welcome = answer
	case *wire.Refusal:
		err = &RefusedError{*answer}
	case nil:
	default:
		err = errors.New("the server did not answer Hello")
	}
	if !interrupt() {
		err = fmt.Errorf("no answer: %w", ctx.Err())
	}
	if err != nil {
		_ = c.Close()
		return &Error{StageHello, err}
	}
	return nil
}
