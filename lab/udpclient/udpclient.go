// Package udpclient is the least client of a server's datagrams, for tests and loads. It has none of a device's rules for retries.
package udpclient

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// Patience bounds every wait.
const Patience = 30 * time.Second

// ErrNoTicket means that a server takes no datagrams.
var ErrNoTicket = errors.New("the server gave no ticket")

// GetTicket makes a handshake, and hangs up.
func GetTicket(ctx context.Context, to wire.Server, channel wire.Name) (t datagram.Ticket, err error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: Patience}, Config: datagram.Offer(wire.ClientTLS(to.Key))}
	c, err := dialer.DialContext(ctx, "tcp", to.Addr)
	if err != nil {
		return t, err
	}
	defer c.Close()
	_, err = c.Write(wire.Append(nil, &wire.Hello{Version: wire.Version, Channel: channel, Token: to.Token}))
	if err = errors.Join(err, c.SetDeadline(time.Now().Add(Patience))); err != nil {
		return t, err
	}
	m, err := wire.Read(c)
	if welcome, ok := m.(*wire.Welcome); !ok {
		return t, errors.Join(fmt.Errorf("a Hello was answered with %+v", m), err)
	} else if t, ok = datagram.NewTicket(new(c.(*tls.Conn).ConnectionState()), channel, welcome); !ok {
		return t, ErrNoTicket
	}
	return t, nil
}

// Client is one device on one channel of one server.
type Client struct {
	net.Conn
	Ticket datagram.Ticket
	Lease  *datagram.Lease
	Seen   datagram.Version

	buf [datagram.MaxSize]byte
}

// Dial gets a ticket, and opens a socket.
func Dial(ctx context.Context, to wire.Server, channel wire.Name) (c *Client, err error) {
	c = new(Client)
	if c.Ticket, err = GetTicket(ctx, to, channel); err == nil {
		c.Conn, err = new(net.Dialer).DialContext(ctx, "udp", to.Addr)
	}
	return c, err
}

// ErrRefused means that a request needs a connection.
var ErrRefused = errors.New("the ticket was refused, or the answer is too large")

// Request tries, ever more slowly, until it has an answer, and the lease of its last try.
func (c *Client) Request(m wire.Message) (answer wire.Message, err error) {
	x, ok := datagram.NewExchange(&c.Ticket, m)
	if !ok {
		return nil, fmt.Errorf("this %T cannot go by datagram", m)
	}
	for try, end := 0, time.Now().Add(Patience); time.Now().Before(end); try++ {
		err = c.SetReadDeadline(time.Now().Add(time.Second << try))
		for _, b := range x.Try(rand.Reader, time.Now(), 0) {
			_, err = c.Write(b)
		}
		for leased := false; err == nil; {
			var n int
			n, err = c.Read(c.buf[:])
			p, _ := x.Take(c.buf[:n])
			if p.Lease != nil {
				c.Lease, leased = p.Lease, p.Try == try
			}
			if p.Answer != nil {
				answer, c.Seen = p.Answer, p.Version
			}
			if p.Refused || p.Large {
				return nil, ErrRefused
			} else if answer != nil && leased {
				return answer, nil
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return nil, err
}

// Ask sends an ask, with a token or nil.
func (c *Client) Ask(token *wire.Packet) error {
	_, err := c.Write(c.Lease.Ask(c.Seen, token))
	return err
}

// Await returns the lease's next datagram of one kind, unless that takes too long.
func (c *Client) Await(kind datagram.Kind, within time.Duration) (datagram.Down, error) {
	err := c.SetReadDeadline(time.Now().Add(within))
	for err == nil {
		var n int
		n, err = c.Read(c.buf[:])
		if d, ok := c.Lease.Take(c.buf[:n]); ok && d.Kind == kind {
			return d, nil
		}
	}
	return datagram.Down{}, err
}
