package servercmd

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/public"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/pool"
)

const (
	probeTimeout = 10 * time.Second
	// A datagram is tried a few times, a second apart.
	datagramTries = 3
	maxFault      = 200
)

var errNotPublic = errors.New("the address is not public; a pool within one network needs --allow-private")

// privateRanges is what --allow-private adds. Link-local addresses, where a cloud's metadata is, are never probed.
var privateRanges = public.Ranges("127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "::1/128", "fc00::/7")

// prober uses servers as two devices of one vault would.
type prober struct {
	allowed []netip.Prefix
	lookUp  func(context.Context, string) ([]netip.AddrPort, error)
}

func newProber(allowPrivate bool) prober {
	p := prober{lookUp: transport.LookUp}
	if allowPrivate {
		p.allowed = privateRanges
	}
	return p
}

// dial connects only to addresses that it has itself resolved and checked, so that a second answer for a name changes nothing.
// Devices may dial any of a name's addresses, so all must pass.
func (p prober) dial(ctx context.Context, _, hostPort string) (net.Conn, error) {
	addrs, err := p.lookUp(ctx, hostPort)
	if err != nil || len(addrs) == 0 {
		return nil, errors.New("the name does not resolve") // The error would name the keeper's own resolver.
	}
	if slices.ContainsFunc(addrs, func(to netip.AddrPort) bool { return !public.MaySend(to, p.allowed) }) {
		return nil, errNotPublic
	}
	return transport.DialAny(ctx, addrs)
}

// dialer uses no proxy, which would look the name up by itself.
func (p prober) dialer() transport.Dialer {
	return transport.Dialer{Dial: p.dial, Chosen: func() string { return transport.NoProxy }}
}

func (p prober) probe(ctx context.Context, r pool.Registration) pool.Report {
	found := make([]pool.Report, len(r.Addrs))
	var probes sync.WaitGroup
	for i, addr := range r.Addrs {
		probes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			if err := p.visit(ctx, wire.Server{Addr: addr, Key: r.Key}, slices.Contains(r.Roles, wire.Mailbox), &found[i]); err != nil {
				found[i].Fault = faultText(err)
			}
		})
	}
	probes.Wait()
	report := pool.Report{Addrs: r.Addrs, Fault: found[0].Fault, Network: found[0].Network, Took: found[0].Took}
	for i, one := range found {
		if one.Fault == "" {
			report.Passed = append(report.Passed, r.Addrs[i])
		} else if i > 0 {
			one.Notes = append(one.Notes, one.Fault)
		}
		for _, note := range one.Notes {
			report.Notes = append(report.Notes, r.Addrs[i]+": "+note)
		}
	}
	return report
}

// faultText is short and printable, since an error may quote what a server sent.
func faultText(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		err = op.Err // without the keeper's own address
	}
	quoted := fmt.Sprintf("%+.*q", maxFault, err.Error())
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// visit probes one address, and fills in r all but the fault.
func (p prober) visit(ctx context.Context, s wire.Server, asMailbox bool, r *pool.Report) error {
	began := time.Now()
	var channel wire.Name
	_, _ = rand.Read(channel[:])
	dialer := p.dialer()
	dialer.AsksTicket = true
	var devices [2]*transport.Conn
	for i := range devices {
		conn, err := dialer.Connect(ctx, s, channel)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		devices[i] = conn
	}
	author, reader := devices[0], devices[1]
	err := probeForward(author, reader)
	if err == nil && asMailbox {
		err = probeMailbox(author, reader, s.Key, channel)
	}
	if ctx.Err() != nil {
		return errors.New("it took a connection, and then hung")
	} else if err != nil {
		return err
	}
	// Private servers share a few ranges, and whoever allowed them needs no cap.
	if r.Took, r.Network = time.Since(began), author.Addr().String(); public.Is(author.Addr().Addr()) {
		r.Network = pool.NetworkOf(author.Addr().Addr())
	}
	if ticket := reader.Ticket(channel); ticket != nil && reader.IsDirect() {
		if err := probeDatagram(ticket, reader.Addr()); err != nil {
			r.Notes = append(r.Notes, "no answer by UDP: "+faultText(err))
		}
	}
	return nil
}

func probeForward(from, to *transport.Conn) error {
	sent := []byte(rand.Text())
	if _, err := from.Write(wire.Append(nil, &wire.Packet{Data: sent})); err != nil {
		return err
	}
	m, err := wire.Read(to)
	if got, ok := m.(*wire.Packet); err == nil && (!ok || !bytes.Equal(got.Data, sent)) {
		return errors.New("it does not forward what it is sent")
	}
	return err
}

func probeMailbox(author, reader *transport.Conn, key wire.Key, box wire.Name) error {
	if author.Welcome.Quota == 0 {
		return errors.New("it is not a mailbox")
	}
	slot, err := leaveDeposit(author, box)
	if err != nil {
		return err
	}
	ask := new(wire.ReadBox)
	_, _ = rand.Read(ask.Nonce[:])
	if _, err := reader.Write(wire.Append(nil, ask)); err != nil {
		return err
	}
	m, err := wire.Read(reader)
	if err != nil {
		return err
	}
	read, ok := m.(*wire.CheckedIn)
	if !ok || len(read.Slots) != 1 || !bytes.Equal(read.Slots[0].Head, slot.Head) || !read.Slots[0].Verify(box) {
		return errors.New("it does not give back a deposit that it took")
	}
	if r := read.Receipt; !r.Verify(key) || r.Box != box || r.Nonce != ask.Nonce || r.Find(slot.ID()) != slot.Mark() {
		return errors.New("its receipt does not hold")
	}
	return nil
}

// probeDatagram sends to the address of a connection, which has been checked.
func probeDatagram(ticket *datagram.Ticket, to netip.AddrPort) error {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err != nil {
		return err
	}
	defer socket.Close()
	exchange, _ := datagram.NewExchange(ticket, &wire.Ping{}) // A Ping always fits.
	var buf [datagram.MaxSize]byte
	for range datagramTries {
		err = socket.SetReadDeadline(time.Now().Add(time.Second))
		for _, b := range exchange.Try(rand.Reader, time.Now(), 0) {
			_, err = socket.Write(b)
		}
		for err == nil {
			var n int
			n, err = socket.Read(buf[:])
			if progress, _ := exchange.Take(buf[:n]); progress.Answer != nil {
				return nil
			}
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return err
}
