package storm

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/workload"
)

// The event, in vaults of five devices on average.
const (
	living, dead = 27, 13
	plannedCores = 2
	// The storm's vaults have 600,000 devices that return, and one each that does not. The others have 3.4 million online.
	stormVaults, standingVaults, standingOnline = 150_000, 1_850_000, 0.368
	returnsOver                                 = 10 * time.Second
	// editsInAWeek is what each of those others has in its mailboxes.
	editsInAWeek = 7
)

// The fleet's relays come before these.
func realMailbox(f *light.Fleet) int { return f.Relays }
func deadMailbox(f *light.Fleet) int { return f.Relays + 1 }

// fleet returns the light devices of a run.
func (o *options) fleet() (*light.Fleet, error) {
	share := o.Load * float64(o.Cores) / float64(o.Slower) / plannedCores / living
	relays, offRelays := 2, 1
	if o.Relays {
		relays, offRelays = realRelays, 0
	}
	w, err := workload.Parse(fmt.Appendf(nil, `{"seed": %d, "duration": "%v", "vaults": 1, "relays": %d, "mailboxes": 2, "no_udp": %v,
		"light": {"vaults": %.0f, "standing_vaults": %.0f, "standing_online": %v, "off_relays": %d},
		"devices_per_vault": {"2": 20, "5": 60, "8": 20}, "record_bytes": {"median": 500, "max": 2000}, "presence": {"always_on": 1},
		"storm": {"for": "10ms", "over": "%v", "with_edit": 0.1}}`,
		o.Seed, o.Length, relays, o.NoUDP, math.Ceil(share*stormVaults), share*o.Standing*standingVaults, standingOnline, offRelays, returnsOver))
	if err != nil {
		return nil, err
	}
	plan, err := w.Plan()
	if err != nil {
		return nil, err
	}
	f := &light.Fleet{
		Plan: plan, List: make([]wire.Server, len(plan.Servers)), Listed: light.Listed{Living: living, Dead: dead},
		Distance:  light.Distance{Least: 40 * time.Millisecond, Most: 150 * time.Millisecond, Loss: 0.005},
		NoTickets: o.Fault == expiredTickets, CheckOneIn: 50, Week: editsInAWeek, WithoutUDP: o.WithoutUDP,
	}
	plan.Servers[deadMailbox(f)].Faults = []workload.Fault{{Span: workload.Span{From: -time.Hour, Until: time.Hour}, Do: workload.Offline}}
	f.List[realMailbox(f)].Key = wire.Key(keyOf(f)[ed25519.SeedSize:])
	return f, nil
}

func keyOf(f *light.Fleet) ed25519.PrivateKey {
	seed := f.Secret("storm mailbox", 0)
	return ed25519.NewKeyFromSeed(seed[:])
}

// block is the first byte of every address of a run.
func (o *options) block() byte {
	if o.Public {
		return 10
	}
	return 127
}

func (o *options) host() netip.Addr { return netip.AddrFrom4([4]byte{o.block(), 0, 0, 1}) }
