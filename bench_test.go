package keystead_test

import (
	"context"
	"net"
	"strconv"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

// BenchmarkEdit times the processor's part of an edit: the flushes are left out.
func BenchmarkEdit(b *testing.B) {
	quick := func() context.Context { return labhook.With(b.Context(), &labhook.Hooks{CheapKDF: true, NoSync: true}) }
	for _, until := range []string{"saved", "synced"} {
		b.Run(until, func(b *testing.B) {
			socket, err := net.ListenPacket("udp", "127.0.0.1:0")
			check(err)
			root, listen := b.TempDir(), func(string, string) (net.PacketConn, error) { return socket, nil }
			defer socket.Close()
			network := keystead.Network{Listen: socket.LocalAddr().String(), ListenPacket: listen}
			laptop, _, err := keystead.Create(quick(), scratch(root, "laptop", network), keystead.Setup{Name: "laptop", Passphrase: []byte("one")})
			check(err)
			defer laptop.Close()
			if until == "synced" {
				laptop.Connect()
				invitation, err := laptop.Invite()
				check(err)
				go func() { _, _ = invitation.Wait(b.Context(), func(keystead.Newcomer) bool { return true }) }()
				options := scratch(root, "phone", keystead.Network{Peers: []string{network.Listen}})
				phone, err := keystead.Join(quick(), options, keystead.Setup{Name: "phone", Passphrase: []byte("two")}, invitation.Code, nil)
				check(err)
				defer phone.Close()
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				edit, err := laptop.Put(keystead.Change{Path: "site " + strconv.Itoa(i%100), Set: map[string]string{"password": strconv.Itoa(i)}})
				if check(err); until == "synced" {
					check(laptop.WaitSynced(b.Context(), edit))
				}
			}
		})
	}
}
