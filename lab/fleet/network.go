package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/slowlink"
	"keystead.example/keystead/lab/workload"
)

// linger is how long after its last dial a server still counts as wanted, and
// how long after its last packet a direct peer still counts as linked.
const linger = 15 * time.Second

// longSilence is the shortest time without a byte received that is recorded.
const longSilence = 30 * time.Second

var errNoNetwork = errors.New("network is unreachable")

// network is one device's view of the world. It counts bytes, notes whom the
// device talks to, and carries out the faults that need no help from the device.
//
// A frozen device's every read, write and look at the clock blocks. When a
// device or a server is offline nothing passes, in either direction, and the
// other end is not told; a connection that lost data is reset afterwards.
type network struct {
	*worker
	index int
	peers map[netip.AddrPort]record.Node // those it may talk to directly
	link  *slowlink.Link

	bytes   atomic.Int64
	heard   atomic.Int64 // the run time of the last byte received, or 0 before the first
	offline atomic.Bool
	thaw    atomic.Pointer[chan struct{}] // nil unless frozen

	mu       sync.Mutex
	conns    map[*conn]bool
	sockets  map[*socket]time.Duration // those on which a server has lately answered, and when
	severed  []net.Conn                // sockets that the device has lost, and the server not yet
	contacts []contact                 // by node
	answered map[workload.Target]int   // open connections, by role, on which a server has answered
}

// contact is a server or direct peer that the device deals with.
type contact struct {
	node         record.Node
	seen         time.Duration // last dial of a server, or packet from a peer
	dials, conns int           // under way, and open
}

func newNetwork(w *worker, device int) *network {
	return &network{
		worker: w, index: device, link: slowlink.New(w.Devices[device].Link),
		peers: map[netip.AddrPort]record.Node{}, conns: map[*conn]bool{}, sockets: map[*socket]time.Duration{}, answered: map[workload.Target]int{},
	}
}

func (n *network) freeze(frozen bool) {
	if frozen {
		thaw := make(chan struct{})
		n.thaw.CompareAndSwap(nil, &thaw)
	} else if thaw := n.thaw.Swap(nil); thaw != nil {
		close(*thaw)
	}
}

// hold blocks while the device is frozen.
func (n *network) hold() {
	if thaw := n.thaw.Load(); thaw != nil {
		<-*thaw
	}
}

// cut takes the network away or brings it back. The device sees its connections
// fail, as when an interface goes down.
func (n *network) cut(offline bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.offline.Store(offline)
	if offline {
		for s := range n.sockets {
			s.setAnswered(false)
		}
		for c := range n.conns {
			c.broken.Store(true)
			_ = c.SetDeadline(time.Unix(1, 0)) // wakes its reader; it may be closed already
		}
		return
	}
	for _, c := range n.severed {
		_ = c.Close() // nobody is left to tell
	}
	n.severed = nil
}

// contact needs the lock.
func (n *network) contact(node record.Node) *contact {
	i, known := slices.BinarySearchFunc(n.contacts, node, func(c contact, node record.Node) int { return cmp.Compare(c.node, node) })
	if !known {
		n.contacts = slices.Insert(n.contacts, i, contact{node: node})
	}
	return &n.contacts[i]
}

func (n *network) note(node record.Node, dials int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := n.contact(node)
	c.seen, c.dials = n.log.now(), c.dials+dials
}

// received counts bytes that are about to be handed to the device, and records the silence that they end.
func (n *network) received(bytes int) {
	if bytes == 0 {
		return
	}
	n.bytes.Add(int64(bytes))
	now := n.log.now()
	if last := time.Duration(n.heard.Swap(int64(now))); last != 0 && now-last >= longSilence {
		n.log.addAt(now, record.DeviceNode(n.index), &record.Silence{For: now - last})
	}
}

// outage returns when a server's present time offline ends, if it is in one.
func (n *network) outage(server int) (until time.Duration, offline bool) {
	for _, f := range n.Servers[server].Faults {
		if f.Do == workload.Offline && f.Holds(n.log.now()) {
			return f.Until, true
		}
	}
	return 0, false
}

// sitOut waits for the server to be online, and reports whether it had to.
func (n *network) sitOut(ctx context.Context, server int) (waited bool) {
	for until, offline := n.outage(server); offline && ctx.Err() == nil; until, offline = n.outage(server) {
		n.log.wait(ctx, until)
		waited = true
	}
	return waited
}

func (n *network) dial(ctx context.Context, protocol, addr string) (net.Conn, error) {
	node, ok := n.serverAt[addr]
	if !ok {
		return nil, fmt.Errorf("%s is not a server of this run", addr)
	}
	n.hold()
	n.note(node, 1)
	defer n.note(node, -1)
	if n.sitOut(ctx, node.Index()); n.offline.Load() {
		return nil, errNoNetwork
	}
	raw, err := dialer(addr, n.index).DialContext(ctx, protocol, addr)
	if err != nil {
		n.noteExhaustion(record.DeviceNode(n.index), err)
		return nil, err
	}
	c := &conn{Conn: n.link.Shape(raw), network: n, server: node}
	c.open, c.closed = context.WithCancel(context.Background())
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conns[c] = true
	n.contact(node).conns++
	c.broken.Store(n.offline.Load())
	return c, nil
}

// links lists, in order, the servers that the device wants and the nodes that it is connected to.
// It reuses the memory of into, since every device is asked twice a second.
func (n *network) links(now time.Duration, into *record.Links) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for s, heard := range n.sockets {
		if now-heard > leaseLinger {
			s.setAnswered(false)
		}
	}
	n.contacts = slices.DeleteFunc(n.contacts, func(c contact) bool { return c.dials+c.conns == 0 && now-c.seen > linger })
	into.Want, into.Up = into.Want[:0], into.Up[:0]
	for _, c := range n.contacts {
		if c.node.IsServer() {
			into.Want = append(into.Want, c.node)
		}
		if c.conns > 0 || c.node.IsDevice() {
			into.Up = append(into.Up, c.node)
		}
	}
}

// conn is a connection to a server.
type conn struct {
	net.Conn
	network  *network
	server   record.Node
	open     context.Context
	closed   context.CancelFunc
	broken   atomic.Bool // the device went offline
	lossy    atomic.Bool // data was dropped while the server was offline
	writes   atomic.Int64
	answered atomic.Bool // data came after TLS's handshake
}

func (c *conn) Read(b []byte) (int, error) {
	if c.broken.Load() {
		return 0, errNoNetwork
	}
	n, err := c.Conn.Read(b)
	c.network.hold()
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.broken.Load() {
		return n, err
	}
	if c.broken.Load() || c.network.sitOut(c.open, c.server.Index()) || c.lossy.Load() {
		return 0, errNoNetwork
	}
	// The first write opens TLS, and the second ends its handshake.
	if c.network.received(n); n > 0 && c.writes.Load() > 1 && !c.answered.Load() {
		c.noteAnswer()
	}
	return n, err
}

func (c *conn) noteAnswer() {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns[c] && !c.answered.Swap(true) {
		n.countAnswered(c.server, 1)
	}
}

// countAnswered records when the device gains its first connection to a role, or loses its last. It needs the lock.
func (n *network) countAnswered(server record.Node, change int) {
	role := n.Servers[server.Index()].Role
	was := n.answered[role] > 0
	if n.answered[role] += change; was != (n.answered[role] > 0) && n.log.now() < n.End() {
		n.log.add(record.DeviceNode(n.index), &record.Connected{Role: string(role), Up: !was})
	}
}

func (c *conn) Write(b []byte) (int, error) {
	c.network.hold()
	if _, offline := c.network.outage(c.server.Index()); offline && !c.broken.Load() {
		c.lossy.Store(true)
		c.network.bytes.Add(int64(len(b)))
		return len(b), nil
	}
	if c.broken.Load() || c.lossy.Load() {
		return 0, errNoNetwork
	}
	c.writes.Add(1)
	n, err := c.Conn.Write(b)
	c.network.bytes.Add(int64(n))
	return n, err
}

func (c *conn) Close() error {
	n := c.network
	c.closed()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns[c] {
		delete(n.conns, c)
		n.contact(c.server).conns--
		if c.answered.Load() {
			n.countAnswered(c.server, -1)
		}
	}
	if n.offline.Load() {
		c.broken.Store(true)
		n.severed = append(n.severed, c.Conn)
		return c.SetDeadline(time.Unix(1, 0))
	}
	return c.Conn.Close()
}

func (n *network) listenPacket(_, addr string) (net.PacketConn, error) {
	pc, err := net.ListenPacket("udp4", addr)
	if err != nil {
		n.noteExhaustion(record.DeviceNode(n.index), err)
		return nil, err
	}
	return &packetConn{pc, n}, nil
}

// packetConn is a socket for direct links that reaches only the allowed peers.
type packetConn struct {
	net.PacketConn
	network *network
}

func (c *packetConn) peer(addr net.Addr) (record.Node, bool) {
	udp, ok := addr.(*net.UDPAddr)
	if !ok || c.network.offline.Load() {
		return record.Nobody, false
	}
	at := udp.AddrPort()
	node, ok := c.network.peers[netip.AddrPortFrom(at.Addr().Unmap(), at.Port())]
	return node, ok
}

func (c *packetConn) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		n, addr, err := c.PacketConn.ReadFrom(b)
		if c.network.hold(); err != nil {
			return n, addr, err
		}
		if node, ok := c.peer(addr); ok {
			c.network.received(n)
			c.network.note(node, 0)
			return n, addr, nil
		}
	}
}

func (c *packetConn) WriteTo(b []byte, addr net.Addr) (int, error) {
	if c.network.hold(); c.network.offline.Load() {
		return len(b), nil
	}
	c.network.bytes.Add(int64(len(b)))
	if _, ok := c.peer(addr); !ok {
		return len(b), nil
	}
	return c.PacketConn.WriteTo(b, addr)
}
