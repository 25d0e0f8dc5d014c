package light

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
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
	// Distance puts the devices far from the servers.
	Distance Distance
	// Listed, if set, has two mailboxes stand for a whole list: the first for all that live, and the second for those that are dead.
	Listed Listed
	// NoTickets has the devices begin without any.
	NoTickets bool
	// WithoutUDP is for the devices that have none.
	WithoutUDP WayWithoutUDP
	// CheckOneIn leaves the signatures of an honest mailbox's other receipts unchecked. Each costs as much as the rest of a read.
	CheckOneIn int
	// Week is how many edits of the past week lie in each of a standing vault's boxes.
	Week int

	// ranked has the servers of vaults that do not draw their own, by secret.
	ranked map[[32]byte][]int
}

// Listed counts a list's mailboxes.
type Listed struct{ Living, Dead int }

// rank draws a vault's servers, best first: its mailboxes and then its relays. They are spread as evenly
// as by the product's ranking, which takes a hundred times as long for a list of 300. A share of a larger event may have fewer
// servers than a vault has ranks. They are then drawn again, under other channels, so that each gets the load that it would in the whole.
func (f *Fleet) rank(secret [32]byte) (servers []int) {
	if f.ranked[secret] != nil {
		return f.ranked[secret]
	}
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
	if f.Listed.Living == 0 {
		draw(f.Relays, f.Mailboxes, MailboxDepth)
	} else {
		servers = f.Listed.draw(r, f.Relays)
	}
	if r.Float64() >= f.Light.OffRelays {
		draw(0, f.Relays, relayDepth)
	} else if f.Relays > 0 {
		servers = append(servers, slices.Repeat([]int{ideal}, usualRelays)...)
	}
	return servers
}

// draw ranks a list's mailboxes, and returns the servers that stand for the first. A vault whose six are all dead
// draws again: it would go to the outer mailboxes, which light devices do not.
func (l Listed) draw(r *rand.Rand, living int) (servers []int) {
	for !slices.Contains(servers, living) {
		servers = servers[:0]
		for _, n := range r.Perm(l.Living + l.Dead)[:min(MailboxDepth, l.Living+l.Dead)] {
			servers = append(servers, living+min(1, max(0, l.Dead-n)))
		}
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
