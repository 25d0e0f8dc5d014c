package mailload

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

const patience = 30 * time.Second

// conn is one device's connection. It checks notices as they come.
type conn struct {
	net.Conn
	replies chan wire.Message
	err     error // set before replies is closed
}

// dial does not wait for Welcome, so the first requests go in the same flight.
func dial(ctx context.Context, to wire.Server, b *box, first ...wire.Message) (*conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience}, Config: wire.ClientTLS(to.Key)}
	socket, err := dialer.DialContext(ctx, "tcp", to.Addr)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, replies: make(chan wire.Message, 1)}
	if err := c.send(&wire.Hello{Version: wire.Version, Channel: b.name()}, first...); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	go func() {
		c.err = c.read(b)
		close(c.replies)
	}()
	return c, nil
}

func (c *conn) read(b *box) error {
	for r := bufio.NewReaderSize(c.Conn, 64); ; {
		m, err := wire.Read(r)
		if err != nil {
			return err
		}
		switch m := m.(type) {
		case *wire.Welcome:
		case *wire.Changed:
			if !b.deposited(m.Position) {
				return errors.New("a notice has a wrong slot")
			}
		default:
			select {
			case c.replies <- m:
			default:
				return fmt.Errorf("the mailbox sent %+v unasked", m)
			}
		}
	}
}

func (c *conn) send(m wire.Message, more ...wire.Message) error {
	b := wire.Append(nil, m)
	for _, m := range more {
		b = wire.Append(b, m)
	}
	_, err := c.Write(b)
	return err
}

func (c *conn) ask(m wire.Message) (wire.Message, error) {
	if err := c.send(m); err != nil {
		return nil, err
	}
	return c.await()
}

func (c *conn) await() (wire.Message, error) {
	select {
	case reply, ok := <-c.replies:
		if !ok {
			return nil, c.err
		}
		return reply, nil
	case <-time.After(patience):
		return nil, errors.New("the mailbox did not answer")
	}
}

func (c *conn) checkIn(m *wire.CheckIn) (wire.Message, error) { return c.ask(m) }

func (c *conn) ping() error {
	reply, err := c.ask(&wire.Ping{})
	if _, ok := reply.(*wire.Pong); err == nil && !ok {
		return fmt.Errorf("a ping was answered with %+v", reply)
	}
	return err
}
