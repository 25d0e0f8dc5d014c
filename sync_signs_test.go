package keystead_test

import (
	"bytes"
	"errors"
	"net"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestADepositForOldKeysIsASignOfBeingBehind(t *testing.T) {
	t.Parallel()
	for _, bothRenew := range []bool{false, true} {
		w := newWorld(t, 0, 1)
		all := w.fleet(2)
		a, b := all[0], all[1]
		a.Disconnect()
		b.Disconnect()
		w.set(b, "bank", "new")
		if bothRenew {
			w.ok(b.Renew("", passphrase, false))
		}
		_ = b.Sync(t.Context())
		w.ok(a.Renew("", passphrase, false))
		for range 2 {
			if err := a.Sync(t.Context()); !errors.Is(err, keystead.ErrBehind) {
				t.Errorf("both renew: %v; Sync returned %v", bothRenew, err)
			}
			w.reopen(a)
		}
		if _ = b.Sync(t.Context()); bothRenew {
			a.Connect()
			b.Connect()
			w.converge(a, b)
		}
		if err := a.Sync(t.Context()); errors.Is(err, keystead.ErrBehind) {
			t.Errorf("both renew: %v; after the peer's turn, Sync returned %v", bothRenew, err)
		}
		w.expect(a, "bank", "new")
	}
}

// distant delays what a socket sends.
type distant struct{ net.PacketConn }

func (d distant) WriteTo(p []byte, to net.Addr) (int, error) {
	p = bytes.Clone(p)
	time.AfterFunc(150*time.Millisecond, func() { _, _ = d.PacketConn.WriteTo(p, to) })
	return len(p), nil
}

func TestSyncWaitsForAConfiguredPeerThatIsSlowerThanTheMailbox(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 1)
	all := w.fleet(2)
	laptop, nas := all[0], all[1]
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	w.ok(err)
	nas.options.Network.NoServers, nas.options.Network.Listen = true, socket.LocalAddr().String()
	nas.options.Network.ListenPacket = func(string, string) (net.PacketConn, error) { return distant{socket}, nil }
	laptop.options.Network.Peers = []string{socket.LocalAddr().String()}
	w.reopen(laptop)
	w.reopen(nas)
	w.set(nas, "bank", "one")
	nas.Connect()
	// On a busy machine the NAS may be later than one Sync waits. Without that wait, none would ever reach it.
	w.eventually("a Sync brings the edit", func() bool {
		_ = laptop.Sync(t.Context())
		_, err := laptop.Get("bank")
		return err == nil
	})
	w.expect(laptop, "bank", "one")
}
