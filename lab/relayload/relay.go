package relayload

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/internal/serverlist"
	"keystead.example/keystead/internal/wire"
)

// dialTimeout is how long a client waits to be let in.
const dialTimeout = 10 * time.Second

// relay is the process under test, and the clients that it holds.
type relay struct {
	cmd   *exec.Cmd
	dir   string
	entry wire.Server
	tls   *tls.Config

	mu      sync.Mutex
	clients []*client
	err     error // the first failure to read /proc
}

func startRelay(ctx context.Context, o options, flags ...string) (*relay, error) {
	dir, err := os.MkdirTemp("", "relayload")
	if err != nil {
		return nil, err
	}
	args := []string{"-c", o.cores, o.server, "relay", "--dir", dir, "--listen", "127.0.0.1:0", "--until-stdin-closes"}
	r := &relay{dir: dir, cmd: exec.CommandContext(ctx, "taskset", append(args, flags...)...)}
	r.cmd.Stderr = os.Stderr
	_, inErr := r.cmd.StdinPipe()
	stdout, outErr := r.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, r.cmd.Start()); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err == nil {
		r.entry, err = serverlist.ParseEntry(line)
	}
	if err != nil {
		r.stop()
		return nil, fmt.Errorf("%s did not start: %w", o.server, err)
	}
	r.tls = wire.ClientTLS(r.entry.Key)
	return r, nil
}

func (r *relay) stop() {
	_, _, _ = r.cmd.Process.Kill(), r.cmd.Wait(), os.RemoveAll(r.dir)
	for _, c := range r.clients {
		_ = c.conn.NetConn().Close()
	}
}

// proc returns the number that is skip fields after label in one of the relay's /proc files.
func (r *relay) proc(file, label string, skip int) float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", r.cmd.Process.Pid, file))
	_, after, _ := strings.Cut(string(text), label)
	if fields := strings.Fields(after); len(fields) > skip {
		if n, err := strconv.ParseFloat(fields[skip], 64); err == nil {
			return n
		}
	}
	if r.err == nil {
		r.err = errors.Join(fmt.Errorf("cannot read the relay's %s", file), err)
	}
	return 0
}

// cpu is user plus system time in seconds.
func (r *relay) cpu() float64     { return (r.proc("stat", ") ", 11) + r.proc("stat", ") ", 12)) / 100 }
func (r *relay) rssKiB() float64  { return r.proc("status", "VmRSS:", 0) }
func (r *relay) peakKiB() float64 { return r.proc("status", "VmHWM:", 0) }

type client struct {
	conn *tls.Conn
	in   *bufio.Reader
}

// join connects to the numbered channel, and returns once welcomed.
func (r *relay) join(channel int) (*client, error) {
	deadline := time.Now().Add(dialTimeout)
	nc, err := (&net.Dialer{Deadline: deadline, KeepAlive: -1}).Dial("tcp", r.entry.Addr)
	if err != nil {
		return nil, err
	}
	c := &client{conn: tls.Client(nc, r.tls)}
	c.in = bufio.NewReader(c.conn)
	hello := &wire.Hello{Version: wire.Version}
	binary.BigEndian.PutUint64(hello.Channel[:], uint64(channel))
	if err = nc.SetDeadline(deadline); err == nil {
		_, err = ask[*wire.Welcome](c, hello)
	}
	if err := errors.Join(err, nc.SetDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, nc.Close())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = append(r.clients, c)
	return c, nil
}

func (r *relay) joinPairs(n int) ([][2]*client, error) {
	pairs := make([][2]*client, n)
	return pairs, parallel(2*n, 2, func(i int) (err error) {
		pairs[i/2][i%2], err = r.join(-1 - i/2)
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
func pingAll(clients []*client) error {
	return parallel(len(clients), 32, func(i int) error {
		if err := clients[i].conn.SetDeadline(time.Now().Add(dialTimeout)); err != nil {
			return err
		}
		_, err := ask[*wire.Pong](clients[i], &wire.Ping{})
		return err
	})
}
