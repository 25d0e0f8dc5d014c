package relayload

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/gauge"
)

// dialTimeout is how long a client waits to be let in.
const dialTimeout = 10 * time.Second

// relay is the process under test, and the clients that it holds.
type relay struct {
	*gauge.Server // nil in the probe, which only connects

	dir   string
	entry wire.Server

	mu      sync.Mutex
	clients []*client
}

func startRelay(ctx context.Context, o options, flags ...string) (*relay, error) {
	dir, err := os.MkdirTemp("", "relayload")
	if err != nil {
		return nil, err
	}
	command := append([]string{"taskset", "-c", o.cores, o.server, "relay"}, flags...)
	server, err := gauge.StartServer(ctx, command, dir, os.Stderr)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &relay{Server: server, dir: dir, entry: server.Server}, nil
}

func (r *relay) stop() {
	r.Kill()
	_ = os.RemoveAll(r.dir)
	for _, c := range r.clients {
		_ = c.conn.NetConn().Close()
	}
}

type client struct {
	conn *tls.Conn
	in   *bufio.Reader
}

// join connects to the numbered channel as a device does, and returns once welcomed.
func (r *relay) join(ctx context.Context, channel int) (*client, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var name wire.Name
	binary.BigEndian.PutUint64(name[:], uint64(channel))
	joined, err := transport.Dialer{}.Connect(ctx, r.entry, name)
	if err != nil {
		return nil, err
	}
	c := &client{conn: joined.Conn, in: bufio.NewReader(joined)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = append(r.clients, c)
	return c, nil
}

func (r *relay) joinPairs(ctx context.Context, n int) ([][2]*client, error) {
	pairs := make([][2]*client, n)
	return pairs, gauge.Each(ctx, 2*n, 2, func(i int) (err error) {
		pairs[i/2][i%2], err = r.join(ctx, -1-i/2)
		return err
	})
}

func ask[Reply wire.Message](c *client, m wire.Message) (reply Reply, err error) {
	if _, err := c.conn.Write(wire.Append(nil, m)); err != nil {
		return reply, err
	}
	if m, err = wire.Read(c.in); err != nil {
		return reply, err
	}
	reply, ok := m.(Reply)
	if !ok {
		return reply, fmt.Errorf("got %#v", m)
	}
	return reply, nil
}

// pingAll fails unless the relay still serves every client.
func pingAll(ctx context.Context, clients []*client) error {
	return gauge.Each(ctx, len(clients), 32, func(i int) error {
		if err := clients[i].conn.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
			return err
		}
		_, err := ask[*wire.Pong](clients[i], &wire.Ping{})
		return err
	})
}
