package servercmd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// A cluster's ports lie below those that systems give to outgoing connections,
// so that none is taken while its server is down.
const firstPort, lastPort = 10000, 32767

func clusterCommand() *cobra.Command {
	var c cluster
	var relays, mailboxes uint16
	cmd := &cobra.Command{
		Use:   "cluster --dir DIR",
		Short: "Run relays and mailboxes on this machine, for trying things out",
		Long: "Run relays and mailboxes on loopback, each as its own process, and write DIR/servers.json\n" +
			"once all listen. Each has a folder in DIR with its key, address, pid and log. A server that\n" +
			"is killed stays down. Run again on the same DIR, the cluster keeps its keys, ports and data.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if n := int(relays) + int(mailboxes); n == 0 || n > serverlist.MaxServers {
				return fmt.Errorf("a cluster has from 1 to %d servers", serverlist.MaxServers)
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			c.add(self, wire.Relay, relays)
			c.add(self, wire.Mailbox, mailboxes)
			ctx, stop := untilSignal(cmd.Context())
			defer stop()
			return c.run(ctx, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&c.dir, "dir", "", "`folder` for the servers' keys and data")
	cmd.Flags().Uint16Var(&relays, "relays", 2, "`number` of relays")
	cmd.Flags().Uint16Var(&mailboxes, "mailboxes", 3, "`number` of mailboxes")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

type cluster struct {
	dir     string
	members []*member
}

// member is one server of a cluster.
type member struct {
	program string
	role    wire.Role
	dir     string
	port    net.Listener // holds its port while the others choose theirs
	fresh   bool         // its port was chosen in this run, and is in no list yet
	entry   wire.Server
	cmd     *exec.Cmd
}

func (c *cluster) add(program string, role wire.Role, n uint16) {
	for i := range n {
		c.members = append(c.members, &member{program: program, role: role, dir: filepath.Join(c.dir, fmt.Sprintf("%s-%d", role, i+1))})
	}
}

func (c *cluster) run(ctx context.Context, stdout, stderr io.Writer) error {
	if err := c.choosePorts(); err != nil {
		return err
	}
	path := filepath.Join(c.dir, "servers.json")
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	var starting errgroup.Group
	starting.SetLimit(16)
	for _, m := range c.members {
		starting.Go(func() error {
			err := m.start(ctx)
			if err == nil {
				running.Go(func() { m.wait(ctx, stderr) })
			}
			return err
		})
	}
	if err := starting.Wait(); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	var list serverlist.List
	for _, m := range c.members {
		if m.role == wire.Relay {
			list.Relays = append(list.Relays, m.entry)
		} else {
			list.Mailboxes = append(list.Mailboxes, m.entry)
		}
	}
	if err := replaceFile(path, list.Marshal()); err != nil {
		return err
	}
	fmt.Fprintln(stdout, path)
	<-ctx.Done()
	return nil
}

// choosePorts takes the ports of earlier runs first, so that no new server gets one.
func (c *cluster) choosePorts() error {
	defer func() {
		for _, m := range c.members {
			if m.port != nil {
				_ = m.port.Close()
			}
		}
	}()
	for _, m := range c.members {
		addr, err := os.ReadFile(m.file("addr"))
		if errors.Is(err, fs.ErrNotExist) {
			m.fresh = true
			continue
		} else if err != nil {
			return err
		}
		if m.port, err = net.Listen("tcp", strings.TrimSpace(string(addr))); err != nil {
			return fmt.Errorf("%w\nhint: is this cluster running already? To move the server to a new port, delete %s", err, m.file("addr"))
		}
	}
	for _, m := range c.members {
		if !m.fresh {
			continue
		}
		if err := m.choosePort(); err != nil {
			return err
		}
	}
	return nil
}

func (m *member) file(name string) string { return filepath.Join(m.dir, name) }

func (m *member) choosePort() (err error) {
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		return err
	}
	for range 100 {
		addr := fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(lastPort-firstPort+1))
		if m.port, err = net.Listen("tcp", addr); err == nil {
			return replaceFile(m.file("addr"), []byte(addr+"\n"))
		}
	}
	return err
}

// start returns once the server listens. Another program can take a port between
// its choice and its use, so a new server gets a few tries.
func (m *member) start(ctx context.Context) error {
	err := m.launch(ctx)
	for tries := 3; err != nil && m.fresh && tries > 0 && ctx.Err() == nil; tries-- {
		if err = m.choosePort(); err == nil {
			_ = m.port.Close()
			err = m.launch(ctx)
		}
	}
	return err
}

// launch starts the server's process. It stops when its standard input closes,
// and so outlives neither ctx nor this process, however that ends.
func (m *member) launch(ctx context.Context) error {
	log, err := os.OpenFile(m.file("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	m.cmd = exec.CommandContext(ctx, m.program, m.role.String(), "--dir", m.dir, "--listen", m.port.Addr().String(), "--until-stdin-closes")
	stdin, err := m.cmd.StdinPipe()
	if err != nil {
		return err
	}
	stdout, err := m.cmd.StdoutPipe()
	if err != nil {
		return err
	}
	m.cmd.Stderr, m.cmd.Cancel, m.cmd.WaitDelay = log, stdin.Close, 2*defaultDrain
	if err := m.cmd.Start(); err != nil {
		return err
	}
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err == nil {
		m.entry, err = serverlist.ParseEntry(line)
	}
	if err == nil {
		err = replaceFile(m.file("pid"), fmt.Appendln(nil, m.cmd.Process.Pid))
	}
	if err != nil {
		_, _ = m.cmd.Process.Kill(), m.cmd.Wait()
		text, _ := os.ReadFile(m.file("log")) // only to quote it
		lines := strings.Split(strings.TrimSpace(string(text)), "\n")
		return fmt.Errorf("%s did not start: %w\nhint: %s ends: %s", filepath.Base(m.dir), err, m.file("log"), lines[len(lines)-1])
	}
	return nil
}

func (m *member) wait(ctx context.Context, stderr io.Writer) {
	_ = m.cmd.Wait() // ProcessState says how it ended
	_ = os.Remove(m.file("pid"))
	if ctx.Err() == nil {
		fmt.Fprintf(stderr, "%s stopped (%v); see %s\n", filepath.Base(m.dir), m.cmd.ProcessState, m.file("log"))
	}
}
