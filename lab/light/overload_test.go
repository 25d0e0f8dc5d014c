package light

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/lab/workload"
)

var (
	modelLoad     = flag.Float64("load", 0, "run the model of an overloaded mailbox at this load")
	modelLength   = flag.Duration("for", 90*time.Second, "how long the model runs after the first return")
	modelSeed     = flag.Int("seed", 1, "of the model's vaults")
	modelVaults   = flag.Int("vaults", 1000, "how many stand for the storm's two million")
	modelStanding = flag.Float64("standing", 1, "the part of the standing vaults that the model has")
	modelNoUDP    = flag.Float64("no-udp", 0.3, "the part of the model's devices that use gateways")
)

// overload is the sudden storm at one mailbox, which stands for the 27 that live. Its five relays are never short of time.
type overload struct {
	load, standing, noUDP float64
	vaults, seed          int
	length                time.Duration
}

// outcome is what the devices counted, and the hundredths of each OfferedSpan for which the core worked.
type outcome struct {
	*Tally
	used []int
}

const modelRelays, living, dead = 5, 27, 13

func (o overload) fleet(t *testing.T) *Fleet {
	t.Helper()
	w, err := workload.Parse(fmt.Appendf(nil, `{"seed": %d, "duration": "1h", "vaults": 1, "relays": %d, "mailboxes": 2, "no_udp": %v,
		"light": {"vaults": %d, "standing_vaults": %.0f, "standing_online": 0.368},
		"devices_per_vault": {"2": 20, "5": 60, "8": 20}, "record_bytes": {"median": 500, "max": 2000}, "presence": {"always_on": 1},
		"storm": {"for": "10ms", "over": "10s", "with_edit": 0.1}}`, o.seed, modelRelays, o.noUDP, o.vaults*75/1000, 0.925*o.standing*float64(o.vaults)))
	if err != nil {
		t.Fatal(err)
	}
	p, err := w.Plan()
	if err != nil {
		t.Fatal(err)
	}
	p.Servers[modelRelays+1].Faults = []workload.Fault{{Span: workload.Span{From: -time.Hour, Until: time.Hour}, Do: workload.Offline}}
	return &Fleet{
		Plan: p, Listed: Listed{living, dead}, CheckOneIn: 1000, WithoutUDP: ByGateway,
		Distance: Distance{Least: 40 * time.Millisecond, Most: 150 * time.Millisecond, Loss: 0.005},
	}
}

func (o overload) run(t *testing.T) (got outcome) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		const plannedCores, allVaults = 2 * living, 2e6
		f, c := o.fleet(t), new(core)
		p := serveAltered(t, f, nil, func(server *servercmd.Options) {
			if server.Role == wire.Mailbox && server.Listen == f.List[modelRelays].Addr {
				c.install(server)
			}
		})
		network := p.network(f)
		dial := network.Dial
		network.Dial = func(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error) {
			if to == network.Servers[modelRelays] {
				if err := c.awaitBacklog(ctx); err != nil {
					return nil, err
				}
			}
			return dial(ctx, from, to)
		}
		// The devices come in the course of four beats, so that they ask evenly. The last tenth of that time is left for them to settle.
		const warmUp = 4 * tuning.AwayGap * 10 / 9
		start := time.Now().Add(warmUp)
		measured := make(chan []int, 1)
		go func() { measured <- c.measure(o.load/plannedCores*allVaults/float64(o.vaults), start, o.length) }()
		got = outcome{playOn(t, f, network, start, warmUp, o.length), <-measured}
	})
	return got
}

// measure slows the core from OfferedBefore the start, and returns its use in each span until the end.
func (c *core) measure(slower float64, start time.Time, length time.Duration) (used []int) {
	time.Sleep(time.Until(start) - OfferedBefore)
	c.locked(func() { c.slower = slower })
	for range (OfferedBefore + length) / OfferedSpan {
		time.Sleep(OfferedSpan)
		c.locked(func() { used, c.spent = append(used, int(100*c.spent/OfferedSpan)), 0 })
	}
	c.locked(func() { c.slower = 0 })
	return used
}

const spansBefore = int(OfferedBefore / OfferedSpan)

// ends returns from when on the core always had a tenth to spare.
func (o outcome) ends() time.Duration {
	spans := len(o.used)
	for spans > spansBefore && o.used[spans-1] < 90 {
		spans--
	}
	return time.Duration(spans-spansBefore) * OfferedSpan
}

// idleLoad returns how many times the usual the standing devices sent, in datagrams and dials, in the worst run of spans that covers a beat.
func (o outcome) idleLoad() (worst float64) {
	const beat = 5
	// The usual is one ask of each living mailbox in a beat. The spans before the storm are too few to measure it well.
	usual := float64(o.Counts[Standing]*MailboxDepth*living) / (living + dead) * float64(OfferedSpan) / float64(tuning.AwayGap)
	sent := make([]int, len(o.used)+1)
	for what, spans := range o.Offered {
		for span, n := range spans {
			if strings.HasPrefix(what, "standing: ") && span < len(sent) {
				sent[span] += n
			}
		}
	}
	mean := func(spans []int) (sum float64) {
		for _, n := range spans {
			sum += float64(n) / float64(len(spans))
		}
		return sum
	}
	for span := spansBefore; span+beat <= len(o.used); span++ {
		worst = max(worst, mean(sent[span:span+beat])/usual)
	}
	return worst
}

func (o outcome) String() string {
	text := fmt.Sprintf("ends after %v; idle devices send %.2f times the usual; current %.1f, %.1f s; stored %.1f, %.1f s; %d behind, %d unstored\n%-34s%5d\n",
		o.ends(), o.idleLoad(), o.ToCurrent.Bound(0.99)/1000, o.ToCurrent.Bound(1)/1000, o.ToStored.Bound(0.5)/1000, o.ToStored.Bound(1)/1000,
		o.Counts[Behind], o.Counts[Unstored], "the core, in hundredths", o.used)
	for _, what := range slices.Sorted(maps.Keys(o.Offered)) {
		text += fmt.Sprintf("%-34s%5d\n", what, o.Offered[what])
	}
	return text
}

// Before devices spared crowded mailboxes, the idle ones sent four times the usual here, and the overload never ended.
func TestAnOverloadEndsAndIdleDevicesAddLittleToIt(t *testing.T) {
	t.Parallel()
	got := overload{load: 2, standing: 1, noUDP: 0.3, vaults: 300, seed: 1, length: 75 * time.Second}.run(t)
	if t.Log(got); got.idleLoad() > 3 || got.ends() > time.Minute+OfferedSpan || got.Counts[Behind]+got.Counts[Wrong] > 0 {
		t.Fail()
	}
}

func TestModelOfAnOverload(t *testing.T) {
	if *modelLoad == 0 {
		t.Skip("it needs -load")
	}
	t.Log(overload{load: *modelLoad, standing: *modelStanding, noUDP: *modelNoUDP, vaults: *modelVaults, seed: *modelSeed, length: *modelLength}.run(t))
}
