package keystead_test

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// distant delays the QUIC packets that a socket sends, for longer than Sync pauses between two looks at its links.
type distant struct{ net.PacketConn }

func (d distant) WriteTo(p []byte, to net.Addr) (int, error) {
	const quicBit = 0x40
	if p[0]&quicBit == 0 {
		return d.PacketConn.WriteTo(p, to)
	}
	p = bytes.Clone(p)
	time.AfterFunc(500*time.Millisecond, func() { _, _ = d.PacketConn.WriteTo(p, to) })
	return len(p), nil
}

func TestSyncWaitsForAConfiguredPeerThatIsSlowerThanTheMailbox(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	// The device with the lower ID dials, and the other's first letter follows its handshake more closely.
	subtest(t, "the NAS dials", func(t *testing.T) { syncWithDistantNAS(t, true) })
	subtest(t, "the laptop dials", func(t *testing.T) { syncWithDistantNAS(t, false) })
}

func syncWithDistantNAS(t *testing.T, nasDials bool) {
	w := newWorld(t, 0, 1)
	all := w.fleet(2)
	laptop, nas := all[0], all[1]
	if first := slices.MinFunc(w.status(nas).Devices, func(a, b keystead.Device) int { return strings.Compare(a.ID, b.ID) }); first.Self != nasDials {
		laptop, nas = nas, laptop
	}
	socket, err := w.listenPacket()
	w.ok(err)
	nas.options.Network.NoServers, nas.options.Network.Listen = true, socket.LocalAddr().String()
	nas.options.Network.ListenPacket = func(string, string) (net.PacketConn, error) { return distant{socket}, nil }
	laptop.options.Network.Peers = []string{socket.LocalAddr().String()}
	w.reopen(laptop)
	w.reopen(nas)
	w.set(nas, "bank", "one")
	nas.Connect()
	w.ok(laptop.Sync(t.Context()))
	w.expect(laptop, "bank", "one")
}
