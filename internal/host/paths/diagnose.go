package paths

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"keystead.example/keystead/internal/host/direct"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	diagnoseTime = 5 * time.Second
	// largeProbe fills several packets, also in TLS's first records, which are small. It has probeTime to arrive,
	// or on a slow path probeRoundTrips.
	largeProbe      = wire.SmallPacket
	probeTime       = 3 * time.Second
	probeRoundTrips = 10
)

// Check is one line of a diagnosis.
type Check struct {
	Name   string
	OK     bool
	Detail string
	Hint   string
	// Mailbox is the one that was tried, if any was.
	Mailbox *wire.Server
}

// Diagnose dials each wanted server afresh, and says what stands in the way.
func (m *Manager) Diagnose(ctx context.Context) []Check {
	var servers []wire.Path
	troubles := m.troubles()
	for _, info := range m.Info() {
		if path := serverOf(info.Path); path.Role != wire.Direct && !slices.Contains(servers, path) {
			servers = append(servers, path)
		}
	}
	checks, trials := make([]Check, len(servers)), make([]passage, len(servers))
	var wg sync.WaitGroup
	for i, path := range servers {
		wg.Go(func() { checks[i] = m.checkServer(ctx, path, troubles[path], &trials[i]) })
	}
	udp := m.checkDirect(ctx)
	wg.Wait()
	return slices.Concat(checks, m.checkDatagrams(trials), udp)
}

// serverOf leaves out a path's channel.
func serverOf(path wire.Path) wire.Path { return wire.Path{Role: path.Role, Server: path.Server} }

// troubles returns what each server has said is wrong, on any of its channels.
func (m *Manager) troubles() map[wire.Path]trouble {
	m.mu.Lock()
	defer m.mu.Unlock()
	all := map[wire.Path]trouble{}
	for path, l := range m.lines {
		if l.trouble.err != nil {
			all[serverOf(path)] = l.trouble
		} else if l.transfer.stalled() {
			all[serverOf(path)] = trouble{errStalled, l.transfer.stalledAt}
		}
	}
	return all
}

// checkDirect fails a check only for what the owner asked for and cannot have.
// A network that merely forbids punching leaves the relays, which suffice.
func (m *Manager) checkDirect(ctx context.Context) (checks []Check) {
	ctx, cancel := context.WithTimeout(ctx, diagnoseTime)
	defer cancel()
	if !transport.HasSockets || !m.direct.Enabled() {
		return []Check{{Name: "direct links", OK: true, Detail: "turned off"}}
	}
	reach := m.direct.Observe(ctx)
	if reach.Local.IsValid() {
		checks = append(checks, m.checkUDP(reach)...)
	}
	for _, info := range m.direct.Info() {
		check := Check{Name: "direct " + info.Addr, OK: info.Link != 0, Detail: "linked"}
		switch {
		case check.OK:
		case info.Err == nil:
			check.Detail = "no answer yet"
		case reach.Local.IsValid():
			check.Detail, check.Hint = info.Err.Error(), "check that the other device is running, listens on this address, and lets UDP in"
		default:
			check.Detail, check.Hint = info.Err.Error(), "choose another address to listen on"
		}
		checks = append(checks, check)
	}
	return checks
}

func (m *Manager) checkUDP(reach direct.Reach) (checks []Check) {
	if !m.config.NoDiscovery {
		check := Check{Name: "local network", OK: reach.Announced > 0, Detail: fmt.Sprintf("announcing UDP port %d by mDNS", reach.Local.Port())}
		if !check.OK {
			check.Detail, check.Hint = "cannot send mDNS on any interface", "allow this program to use the local network, or name a peer's address"
		}
		checks = append(checks, check)
	}
	if reach.Reflectors == 0 {
		return checks
	}
	check := Check{Name: "hole punching", OK: true}
	switch {
	case len(reach.Observed) == 0:
		check.Detail = "no relay answers over UDP, so other networks are reached through servers"
	case direct.Symmetric(reach.Observed):
		check.Detail = "this NAT changes port for each destination, so only devices with an open port are reached directly"
	default:
		check.Detail = fmt.Sprintf("relays see this device at %v", reach.Observed[0])
	}
	return append(checks, check)
}

func (m *Manager) checkServer(ctx context.Context, path wire.Path, said trouble, datagrams *passage) Check {
	check := Check{Name: fmt.Sprintf("%s %s", path.Role, path.Server.Addr)}
	if path.Role == wire.Mailbox {
		check.Mailbox = new(path.Server)
	}
	_, _ = rand.Read(path.Channel[:]) // not the vault's, whose traffic this connection would be sent
	dialling, cancel := context.WithTimeout(ctx, diagnoseTime)
	defer cancel()
	dialer := m.dialer
	dialer.AsksTicket = m.takesDatagrams(path.Server)
	m.mu.Lock()
	listed := path.Server.Addr
	path.Server = m.wayTo(path)
	m.mu.Unlock()
	conn, err := dialer.Connect(dialling, path.Server, path.Channel)
	if err != nil {
		check.Detail, check.Hint = said.explain(err).Error(), hint(err)
		return check
	}
	defer conn.Close()
	if said.hear(path.Role, conn.Welcome); said.err != nil {
		check.Detail, check.Hint = said.err.Error(), hint(said.err)
		return check
	}
	if m.losesLargePackets(ctx, path, conn) {
		check.Detail = fmt.Sprintf("answers, but %d bytes did not get there and back", largeProbe)
		check.Hint = "a VPN or tunnel may be dropping full packets: lower the MTU of its interface, as to 1280; or else the link or the server is overloaded"
		return check
	}
	*datagrams = m.tryDatagrams(ctx, path, conn)
	check.OK, check.Detail = true, fmt.Sprintf("answers in %v with the listed key", conn.RTT.Round(10*time.Microsecond))
	if relay, _, tunnelled := strings.Cut(conn.Via, "?"); tunnelled && path.Server.Addr != listed {
		check.Detail += ", through " + relay
	} else if conn.Via != listed {
		check.Detail += ", at " + conn.Via
	}
	if conn.Proxied {
		check.Detail += ", through the proxy"
	}
	return check
}

// losesLargePackets sends a Packet from a second connection to the first. A handshake fits in small packets,
// so it passes on a path that drops those which every edit needs. If the trial cannot be made, it reports false.
func (m *Manager) losesLargePackets(ctx context.Context, path wire.Path, reader *transport.Conn) bool {
	dialling, cancel := context.WithTimeout(ctx, diagnoseTime)
	defer cancel()
	writer, err := m.dialer.Connect(dialling, path.Server, path.Channel)
	if err != nil {
		return false
	}
	defer writer.Close()
	trial, cancel := context.WithTimeout(ctx, max(probeTime, probeRoundTrips*writer.RTT))
	defer cancel()
	defer context.AfterFunc(trial, func() { _, _ = writer.Close(), reader.Close() })()
	_, err = writer.Write(wire.Append(nil, &wire.Packet{Data: make([]byte, largeProbe)}))
	for arrived := false; err == nil && !arrived; {
		var message wire.Message
		message, err = wire.Read(reader)
		_, arrived = message.(*wire.Packet)
	}
	return err != nil && trial.Err() != nil && ctx.Err() == nil
}

func limitHint(limit wire.Limit) string {
	step := "ask its operator for more room, or list another mailbox"
	if limit == wire.LimitAddressBytes || limit == wire.LimitAddressBoxes {
		step = "the quota comes back over a day"
	}
	return "nothing is lost, and devices that are online together still sync; " + step
}

func hint(err error) string {
	refused, ok := errors.AsType[*transport.RefusedError](err)
	if ok && refused.Limit == wire.LimitMonth || errors.Is(err, errNearCap) {
		return "other servers of the list stand in for it; if there are none, list another, or ask its operator to raise --monthly-cap"
	}
	if ok {
		switch refused.Code {
		case wire.RefusedVersion:
			return "the server is older than this device: ask its operator to upgrade it, or list another"
		case wire.RefusedOutdated:
			return "the server is newer than this device: upgrade keystead here"
		case wire.RefusedToken:
			return "this server is private: ask its operator for the token, and put it in the server list"
		case wire.RefusedFull:
			return limitHint(refused.Limit)
		default:
			return "the device retries by itself, and uses other servers meanwhile"
		}
	}
	if refused, ok := errors.AsType[*bulkRefused](err); ok {
		return limitHint(refused.limit)
	}
	var stage transport.Stage
	if failure, ok := errors.AsType[*transport.Error](err); ok {
		stage = failure.Stage
	}
	name, dns := errors.AsType[*net.DNSError](err)
	switch {
	case errors.Is(err, errStalled):
		return "this network may cut off connections after a few kilobytes, or the server is overloaded: try another network, a proxy or a bundle"
	case errors.Is(err, errNotMailbox):
		return "move it to the relays of the server list, and run `keystead servers set`"
	case errors.Is(err, wire.ErrWebSite):
		return "open any web page, and sign in to this network; if it intercepts TLS, a wss:// address passes through"
	case errors.Is(err, wire.ErrWrongKey):
		return "the server list is out of date, or another server now has this address"
	case stage == transport.StageProxy:
		return "check the proxy in HTTPS_PROXY or ALL_PROXY and its password, or the one in `keystead config`, and that it allows connections to this port"
	case dns && transport.IsLocalName(name.Name):
		return "no machine on the local network answers to this name by mDNS: check that it is on and near, or list its address"
	case dns:
		return "the name does not resolve: check this device's DNS, and the address in the server list"
	case stage == transport.StageTCP:
		return "the server is down, or this network blocks the port; if the network needs a proxy, set HTTPS_PROXY, or run `keystead config set proxy URL`, which a daemon follows too"
	case stage == transport.StageWebSocket:
		return "sign in to this network if it has a page for that; or check the server's certificate, and that any reverse proxy passes WebSocket upgrades"
	case stage == transport.StageTLS && hungUp(err):
		return "the server hung up at once, as it does when it is full or this address is over its limits; or something else answers here"
	}
	return "the server is overloaded or frozen, or something else answers at this address, such as a Wi-Fi sign-in page"
}

func hungUp(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) }
