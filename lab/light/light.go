package light

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/workload"
)

// How many servers a vault uses, and how many it watches, as in package routes.
const (
	usualRelays, relayDepth      = 2, 5
	usualMailboxes, MailboxDepth = 3, 6
)

// Fleet is what all processes of a run know of its light devices. The rest follows from the workload's seed.
type Fleet struct {
	*workload.Plan
	// List has the entry of each of Plan.Servers.
	List []wire.Server
}

// Network is how one process reaches the servers.
type Network struct {
	Servers []netip.AddrPort
	// Loopback gives each device an address of its own, in 127.128.0.0/9. Otherwise all have Source, and differ by port.
	Loopback bool
	Source   netip.Addr
	// Dial connects from an address, or from any if that is zero.
	Dial func(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error)
	// Listen opens a UDP socket that receives for all of those addresses.
	Listen func() (*net.UDPConn, error)
}

// rank draws a vault's servers, best first: its mailboxes and then its relays. They are spread as evenly
// as by the product's ranking, which takes a hundred times as long for a list of 300. A share of a larger event may have fewer
// servers than a vault has ranks. They are then drawn again, under other channels, so that each gets the load that it would in the whole.
func (f *Fleet) rank(secret [32]byte) (servers []int) {
	r := rand.New(rand.NewChaCha8(secret))
	draw := func(first, count, depth int) {
		if f.Share == 0 || count == 0 {
			depth = min(depth, count)
		}
		for drawn := 0; drawn < depth; {
			if s := first + r.IntN(count); !slices.Contains(servers[len(servers)-drawn%count:], s) {
				servers, drawn = append(servers, s), drawn+1
			}
		}
	}
	draw(f.Relays, f.Mailboxes, MailboxDepth)
	if r.Float64() >= f.Light.OffRelays {
		draw(0, f.Relays, relayDepth)
	}
	return servers
}

func (f *Fleet) secret(vault int) [32]byte { return f.Secret("light secret", vault) }

// channelMark is in the middle of each light vault's channels.
const channelMark = "is light"

func channel(secret [32]byte, rank int) wire.Name {
	name := sha256.Sum256(append(secret[:], byte(rank)))
	copy(name[16:], channelMark)
	return name
}

// Uses reports whether a channel is a light vault's.
func Uses(channel wire.Name) bool { return string(channel[16:][:len(channelMark)]) == channelMark }

// slotKeys returns the key of each device of a vault. All vaults share them, which saves a mailbox nothing.
func (f *Fleet) slotKeys() (keys []ed25519.PrivateKey) {
	for i := range format.MaxPaired {
		seed := f.Secret("light slot", i)
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
	}
	return keys
}

func slotID(key ed25519.PrivateKey) wire.SlotID { return wire.SlotID(key[ed25519.SeedSize:]) }
