package keystead_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/testrun/memnet"
)

// This file times edits while servers are unplugged: they refuse nothing, and a dial hangs. The simulator has no such dials.

var surveyed = flag.Int("survey", 0, "time this many vaults in each case of TestSurveyOfBadDays")

// carriage is how a device reaches its servers.
type carriage string

const (
	byDatagram   carriage = "udp"
	byGateway    carriage = "gateways"
	byConnection carriage = "tcp"
)

var carriages = []carriage{byDatagram, byGateway, byConnection}

// badDay is a pool whose servers and devices each have a site.
type badDay struct {
	*community
	carriage carriage
	sites    map[wire.Key]*memnet.Site
	dark     map[wire.Key]bool
	pairs    []*pairOfDevices
}

type pairOfDevices struct {
	author, reader    *device
	sites             [2]*memnet.Site
	relays, mailboxes []wire.Server // by rank
	edits             int
}

// newBadDay returns vaults whose devices are offline, and have a ticket for each server that they watch. Vault i has a round trip of trip(i).
func newBadDay(t *testing.T, by carriage, relays, mailboxes, vaults int, trip func(i int) time.Duration) *badDay {
	b := &badDay{carriage: by, sites: map[wire.Key]*memnet.Site{}, dark: map[wire.Key]bool{}}
	if by == byGateway {
		b.community = newGatewayPool(t, relays, mailboxes, loopback).community
	} else {
		b.community = newCommunity(t, relays, mailboxes)
	}
	for i := range vaults {
		all := b.devices(2)
		p := &pairOfDevices{author: all[0], reader: all[1]}
		for j, d := range all {
			p.sites[j] = b.network().NewSite(trip(i)/2 - serverDelay)
			d.options.Network.Dial, d.options.Network.DialUDP, d.options.Network.TCPOnly = p.sites[j].Dial, p.sites[j].Dial, by != byDatagram
			d.hooks.NoSync = true
			b.reopen(d)
		}
		p.relays, p.mailboxes = b.ranked(p.author, wire.Relay), b.ranked(p.author, wire.Mailbox)
		b.pairs = append(b.pairs, p)
	}
	b.placeServers()
	b.each(func(p *pairOfDevices) {
		p.author.Connect()
		p.reader.Connect()
		time.Sleep(30 * time.Second)
		p.author.Disconnect()
		p.reader.Disconnect()
	})
	return b
}

const serverDelay = 10 * time.Millisecond

func (b *badDay) placeServers() {
	for _, s := range slices.Concat(b.edition.Relays, b.edition.Mailboxes) {
		if b.sites[s.Key] == nil {
			b.sites[s.Key] = b.network().NewSite(serverDelay)
			b.ok(b.sites[s.Key].Host(s.Addr))
		}
	}
}

// ranked returns the servers of a role that a device's vault ranks first.
func (c *community) ranked(d *device, role wire.Role) (servers []wire.Server) {
	c.ok(d.hooks.Inside.View(func(inside any) error {
		secret, _ := inside.(*core.Core).Replica.Places.Rendezvous()
		servers = lists.Map(routes.Paths(secret, &c.edition, role, 12), func(p wire.Path) wire.Server { return p.Server })
		return nil
	}))
	return servers
}

// each runs f for all vaults at once.
func (b *badDay) each(f func(*pairOfDevices)) {
	var wg sync.WaitGroup
	for _, p := range b.pairs {
		wg.Go(func() { f(p) })
	}
	wg.Wait()
}

func (b *badDay) unplug(dark bool, servers ...wire.Server) {
	for _, s := range servers {
		b.sites[s.Key].Unplug(dark)
		b.dark[s.Key] = dark
	}
}

// unplugShare unplugs that share of each role.
func (b *badDay) unplugShare(share float64) {
	for _, role := range [][]wire.Server{b.edition.Relays, b.edition.Mailboxes} {
		b.unplug(true, role[:int(share*float64(len(role))+0.5)]...)
	}
}

func (b *badDay) unplugRanks(p *pairOfDevices, pattern string) {
	for role, marks := range strings.Split(pattern, "/") {
		for rank, mark := range marks {
			b.unplug(mark == 'x', [][]wire.Server{p.relays, p.mailboxes}[role][rank])
		}
	}
}

// pattern shows which of a vault's first servers are unplugged.
func (b *badDay) pattern(p *pairOfDevices) string {
	show := func(servers []wire.Server) string {
		return strings.Join(lists.Map(servers, func(s wire.Server) string { return map[bool]string{true: "x", false: "."}[b.dark[s.Key]] }), "")
	}
	return show(p.relays[:min(5, len(p.relays))]) + "/" + show(p.mailboxes[:min(8, len(p.mailboxes))])
}

func (b *badDay) edit(p *pairOfDevices) {
	p.edits++
	b.set(p.author, "bank", fmt.Sprint(p.edits))
}

// giveUpAfter is the time that is noted for an edit that does not come.
const giveUpAfter = time.Minute

// arrival returns how long the latest edit takes from now.
func (p *pairOfDevices) arrival() time.Duration {
	began := time.Now()
	for ; time.Since(began) < giveUpAfter; time.Sleep(10*time.Millisecond + time.Since(began)/50) {
		if r, _ := p.reader.Get("bank"); r.Fields["password"] == fmt.Sprint(p.edits) {
			break
		}
	}
	return time.Since(began)
}

// A misfortune strikes by calling strike, and returns how long each vault's edit took.
type misfortune func(b *badDay, strike func()) map[*pairOfDevices]time.Duration

func (b *badDay) timeEach(f func(*pairOfDevices) time.Duration) map[*pairOfDevices]time.Duration {
	var mu sync.Mutex
	took := map[*pairOfDevices]time.Duration{}
	b.each(func(p *pairOfDevices) {
		d := f(p)
		mu.Lock()
		defer mu.Unlock()
		took[p] = d
	})
	return took
}

func (b *badDay) connectAll() {
	b.each(func(p *pairOfDevices) {
		for _, d := range []*device{p.author, p.reader} {
			time.Sleep(rand.N(13 * time.Second))
			d.Connect()
		}
		time.Sleep(40 * time.Second)
	})
}

// editWithin has both devices online, and an edit made at some time after the strike.
func editWithin(span time.Duration) misfortune {
	return func(b *badDay, strike func()) map[*pairOfDevices]time.Duration {
		b.connectAll()
		strike()
		return b.timeEach(func(p *pairOfDevices) time.Duration {
			time.Sleep(rand.N(span))
			b.edit(p)
			return p.arrival()
		})
	}
}

// editAfterACall has the author find its peer by a call.
func editAfterACall(b *badDay, strike func()) map[*pairOfDevices]time.Duration {
	b.each(func(p *pairOfDevices) {
		p.reader.Connect()
		time.Sleep(5 * time.Second)
		p.author.Connect()
		time.Sleep(40 * time.Second)
	})
	strike()
	return b.timeEach(func(p *pairOfDevices) time.Duration {
		b.edit(p)
		return p.arrival()
	})
}

// leave has each author deposit an edit, and go.
func (b *badDay) leave() {
	b.each(func(p *pairOfDevices) {
		b.edit(p)
		_ = p.author.Sync(b.context(p.author))
	})
	time.Sleep(time.Minute)
}

func (b *badDay) wakeAll() map[*pairOfDevices]time.Duration {
	return b.timeEach(func(p *pairOfDevices) time.Duration {
		p.reader.Connect()
		return p.arrival()
	})
}

// wakeAfter has a reader wake after the strike, to an edit that was left before it.
func wakeAfter(b *badDay, strike func()) map[*pairOfDevices]time.Duration {
	b.leave()
	strike()
	return b.wakeAll()
}

// wakeDaysLater has a reader sleep for three days, in which the strike comes, and then an edit. If the publisher drops the dead, the author has that edition.
func wakeDaysLater(dropped bool) misfortune {
	return func(b *badDay, strike func()) map[*pairOfDevices]time.Duration {
		if strike(); dropped {
			for _, role := range []*[]wire.Server{&b.edition.Relays, &b.edition.Mailboxes} {
				*role = slices.DeleteFunc(slices.Clone(*role), func(s wire.Server) bool { return b.dark[s.Key] })
			}
		}
		b.publish()
		b.pass(72 * time.Hour)
		b.each(func(p *pairOfDevices) {
			p.author.Connect()
			time.Sleep(time.Minute)
			b.edit(p)
			time.Sleep(time.Minute)
			p.author.Disconnect()
		})
		return b.wakeAll()
	}
}

// outage cuts off both devices for a minute or more, during which the strike comes and an edit is made. Nobody tells them of its end.
// Unless the author stays, it has left its edit before.
func outage(authorStays bool) misfortune {
	return func(b *badDay, strike func()) map[*pairOfDevices]time.Duration {
		b.connectAll()
		b.each(func(p *pairOfDevices) {
			p.sites[0].Unplug(authorStays)
			p.sites[1].Unplug(true)
			time.Sleep(30 * time.Second)
			if b.edit(p); !authorStays {
				time.Sleep(10 * time.Second)
				p.author.Disconnect()
			}
		})
		strike()
		return b.timeEach(func(p *pairOfDevices) time.Duration {
			time.Sleep(30*time.Second + rand.N(2*time.Minute))
			p.sites[0].Unplug(false)
			p.sites[1].Unplug(false)
			return p.arrival()
		})
	}
}

// One vault, at a round trip of 100 ms. The pattern says which of its relays and mailboxes are unplugged, by rank.
func TestDeadServersAreNotWaitedFor(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, c := range []struct {
		name, pattern string
		by            carriage
		misfortune
		within time.Duration
	}{
		{"an edit as three gateways die", "xxx../", byGateway, editWithin(time.Second), time.Second},
		{"an edit after a call has been answered", "xx.../xx", byDatagram, editAfterACall, time.Second},
		{"a wake without three gateways", "xxx../", byGateway, wakeAfter, time.Second},
		{"a wake without six mailboxes", "/xxxxxx", byDatagram, wakeDaysLater(false), 1500 * time.Millisecond},
		{"a wake without six mailboxes or UDP", "/xxxxxx", byConnection, wakeDaysLater(false), 1500 * time.Millisecond},
		{"a wake without any of the eleven", "xxxxx/xxxxxx", byConnection, wakeDaysLater(false), 10 * time.Second},
		{"a wake whose list has lost them all", "xxxxx/xxxxxx", byDatagram, wakeDaysLater(true), time.Second},
	} {
		subtest(t, c.name, func(t *testing.T) {
			b := newBadDay(t, c.by, 6, 8, 1, func(int) time.Duration { return 100 * time.Millisecond })
			p := b.pairs[0]
			if took := c.misfortune(b, func() { b.unplugRanks(p, c.pattern) })[p]; took > c.within {
				t.Errorf("it took %v, and the limit is %v", took, c.within)
			}
		})
	}
}

func TestAConnectionThatEndsAnOutageIsKeptUntilItsWelcome(t *testing.T) {
	virtual(t, func(t *testing.T) {
		b := newBadDay(t, byConnection, 2, 7, 1, func(int) time.Duration { return 100 * time.Millisecond })
		p := b.pairs[0]
		var sent, welcomed atomic.Bool
		p.reader.hooks.OnSend = func(wire.Path, wire.Message) { sent.Store(true) }
		p.reader.hooks.OnReceive = func(wire.Path, wire.Message) { welcomed.Store(true) }
		b.reopen(p.reader)
		b.unplugShare(1)
		p.reader.Connect()
		time.Sleep(26 * time.Second) // Its first dial of the outer mailbox has failed.
		b.unplug(false, p.mailboxes[6])
		b.eventually("a connection", sent.Load)
		if time.Sleep(time.Second); !welcomed.Load() {
			t.Error("it hung up")
		}
	})
}

// TestSurveyOfBadDays prints how long edits take. It holds them to nothing but arriving, since ranks are random.
func TestSurveyOfBadDays(t *testing.T) {
	if *surveyed == 0 {
		t.Skip("it needs -survey")
	}
	for _, c := range []struct {
		name  string
		share float64
		misfortune
	}{
		{"edit", 0.4, editWithin(time.Minute)},
		{"sudden", 0.4, editWithin(time.Second)},
		{"wake", 1.0 / 3, wakeAfter},
		{"days later", 0.6, wakeDaysLater(false)},
		{"days later, dropped", 0.6, wakeDaysLater(true)},
		{"outage", 0, outage(true)},
		{"outage and deaths", 1.0 / 3, outage(true)},
		{"return to a deposit", 1.0 / 3, outage(false)},
	} {
		for _, by := range carriages {
			subtest(t, c.name+"/"+string(by), func(t *testing.T) {
				b := newBadDay(t, by, 15, 15, *surveyed, func(i int) time.Duration { return time.Duration(40+i*37%111) * time.Millisecond })
				took := c.misfortune(b, func() { b.unplugShare(c.share) })
				order := slices.SortedFunc(slices.Values(b.pairs), func(p, q *pairOfDevices) int { return int(took[q] - took[p]) })
				at := func(share float64) float64 { return took[order[int(share*float64(len(order)))]].Seconds() }
				worst := lists.Map(order[:min(6, len(order))], func(p *pairOfDevices) string {
					return fmt.Sprintf("v%d %s %.1f", slices.Index(b.pairs, p), b.pattern(p), took[p].Seconds())
				})
				t.Logf("%-19s %-8s p50 %.2f, p90 %.2f, p99 %.2f; %s", c.name, by, at(0.5), at(0.1), at(0.01), strings.Join(worst, ", "))
				if took[order[0]] >= giveUpAfter {
					t.Error("an edit did not come")
				}
			})
		}
	}
}
