package delivery

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// Where datagrams do not pass, a line sends them over the connection to a relay, which passes them on. To the rest of the
// client that is one more network, which may lose, delay or forge as any other. This file chooses the relay. See journal/gateways.md.

const (
	// hopGuess is taken for the round trip from a gateway to a server, until one has been timed.
	hopGuess = 100 * time.Millisecond
	// A gateway that is being dialled is waited for between these times, before the others are dialled too.
	shortestGatewayTurn, gatewayTurn = 250 * time.Millisecond, time.Second
	// One whose dial has failed, or whose connection has ended, is not dialled for the lines' sake within gatewayRest.
	gatewayRest = 30 * time.Second
)

// Gateways returns the wants for a vault's gateways, best first. The client uses whatever connection it has to each, and makes
// one only if no other gateway serves. That has a channel of its own, so that peers do not take it for a way to this device.
func Gateways(relays []wire.Path) []Want {
	wants := Wants(Gateway, relays)
	for i := range wants {
		wants[i].Path.Channel = sha256.Sum256(append([]byte("keystead gateway"), relays[i].Channel[:]...))
	}
	return wants
}

// detour is what a line knows of its way through gateways.
type detour struct {
	indirect bool  // its datagrams go through one
	early    bool  // it has begun before any gateway was connected, and is not open yet
	flow     uint8 // by which they know it
	via      *line // whose connection they last went by, while that lasts
	shunned  uint8 // a bit for the rank of each that has left it unanswered
	probe    *datagram.Probe
	probedAt time.Duration
	backupAt time.Duration // when it was last dialled as a backup
}

// gate is what the line of a gateway knows.
type gate struct {
	neededAt  time.Duration // when a line last waited for its own connection, or used it
	restUntil time.Duration
}

func (c *Client) freeFlow() uint8 {
	for range wire.MaxFlows { // In turn, so that what comes late for one line is not taken for another's.
		if c.lastFlow = (c.lastFlow + 1) % wire.MaxFlows; !slices.ContainsFunc(c.lines, func(l *line) bool { return l.flow == c.lastFlow }) {
			break
		}
	}
	return c.lastFlow
}

// mayDetour reports whether gateways are the way for a line's datagrams. Where only some datagrams
// are lost, the server's port may be what is closed, and then no gateway would help.
func (c *Client) mayDetour(l *line) bool {
	return len(c.gateways) > 0 && l.pass != nil && (l.NoUDP || l.pass.Doubt == NonePass)
}

// trusts reports whether a line can do without a connection, as far as its pass knows.
func (c *Client) trusts(l *line) bool {
	return c.valid(l.pass) && (c.mayDetour(l) && l.pass.Doubt != NotForwarded || l.pass.Doubt == 0 && !l.NoUDP)
}

// NetworkAt returns the network that a device seems to be on while it uses a gateway.
func NetworkAt(gateway wire.Key) Network { return Network(binary.BigEndian.Uint32(gateway[:])) }

// networkOf returns where a line's server sees it come from.
func (c *Client) networkOf(l *line) Network {
	if l.indirect && l.via != nil {
		return NetworkAt(l.via.Path.Server.Key)
	}
	return c.network
}

// atHome reports whether a line's server last saw it come the way that it does now.
func (c *Client) atHome(l *line) bool { return l.pass.Network == c.networkOf(l) }

func (c *Client) transmit(l *line, b []byte) {
	switch {
	case !l.indirect:
		c.do(l, Action{Verb: Transmit, Datagram: b})
	case l.via != nil:
		c.do(l.via, Action{Verb: Write, Message: &wire.Forward{Flow: l.flow, To: wire.TargetOf(l.Path.Role, l.Path.Server.Key), Data: b}})
	}
}

// noteAnswer follows any sealed answer. One that a gateway has brought does not show that this network passes datagrams.
func (c *Client) noteAnswer(l *line) {
	if l.indirect {
		c.forwardedAt, l.shunned = c.now, l.shunned&^c.bitOf(l.via)
	} else {
		c.heardAt = c.now
	}
}

func (l *line) leadsTo(g *line) bool {
	return l.Path.Role == wire.Relay && l.Path.Server.Key == g.Path.Server.Key
}

// bitOf returns the bit of the gateway to which a line is connected, or 0.
func (c *Client) bitOf(carrier *line) uint8 {
	for rank, g := range c.gateways {
		if carrier != nil && carrier.leadsTo(g) {
			return 1 << rank
		}
	}
	return 0
}

// carriers returns a connection to each gateway that has one and is not among the shunned. Those that are held anyway come first.
func (c *Client) carriers(shunned uint8) (ready []*line) {
	for _, use := range []Use{Hold, Watch, Gateway} {
		for rank, g := range c.gateways {
			i := slices.IndexFunc(c.lines, func(l *line) bool { return l.Use == use && l.conn >= opening && l.open && l.leadsTo(g) })
			if i >= 0 && shunned>>rank&1 == 0 {
				ready, shunned = append(ready, c.lines[i]), shunned|1<<rank
			}
		}
	}
	return ready
}

func (l *line) goesBy(carrier *line) bool {
	return l.indirect && l.via == carrier && (l.lease != nil || l.flight != nil)
}

func (c *Client) load(carrier *line) int {
	return c.countLines(func(l *line) bool { return l.goesBy(carrier) && l.Path.Role == wire.Mailbox })
}

// openIfCarried opens a line once its first request can leave. The scheduler paces all its waits by how long that takes, so it must not include a relay's dial.
func (c *Client) openIfCarried(l *line) {
	if l.early && (!l.indirect || len(c.carriers(0)) > 0) {
		if l.flight, l.tryAt = nil, c.now+gather; !l.overdue {
			l.since = 0
		}
		c.open(l, l.pass.Trip)
	}
}

// findCarrier gives a line the connection for its next try, and reports whether there is one. A line stays where it is, since a move costs a read.
func (c *Client) findCarrier(l *line) bool {
	if len(c.carriers(0)) == 0 {
		l.shunned = 0
	}
	ready, coming := c.carriers(l.shunned), false
	if len(ready) == 0 && (l.shunned == 0 || l.flight.test || !l.dead && c.blamesGateways(l)) {
		coming = c.callGateway(l)
	}
	if len(ready) == 0 && (!coming || !l.flight.test) {
		if ready = c.carriers(c.bitOf(l.via)); len(ready) == 0 {
			ready = c.carriers(0)
		}
		if !coming {
			l.shunned = 0
		}
	}
	if len(ready) == 0 {
		c.awaitCarrier(l, coming)
		return false
	}
	ready = slices.DeleteFunc(ready, func(o *line) bool { return o.Use != ready[0].Use })
	if !slices.Contains(ready, l.via) {
		l.via = slices.MinFunc(ready, func(a, b *line) int { return c.load(a) - c.load(b) })
	}
	if !c.atHome(l) {
		l.pass.Trip = min(max(l.pass.Trip, l.via.trip+hopGuess), longestTrip)
	}
	if len(l.flight.sentAt) == 0 && l.timeouts == 0 && !l.overdue {
		l.since = 0 // The wait for the gateway was not the server's.
	}
	return true
}

// blamesGateways reports whether they are more likely at fault for a line's silence than its server. If one that has
// answered through them might again, it is asked first: a crowd must not dial more relays for each dead mailbox.
func (c *Client) blamesGateways(l *line) bool {
	if c.forwardedAt >= l.since {
		return false
	}
	i := slices.IndexFunc(c.lines, func(o *line) bool { return o != l && o.indirect && o.lease != nil && o.timeouts == 0 })
	if i >= 0 && c.lines[i].askedAt == 0 {
		c.lines[i].askBy(c.now)
		c.wakeAt = c.now
	}
	return i < 0
}

func (c *Client) awaitCarrier(l *line, coming bool) {
	switch {
	case coming && !l.flight.test:
		c.await(l)
	case coming:
	case l.flight.test:
		l.flight, l.usedAt = nil, c.now
		increment(&l.lingers)
	default:
		l.flight, l.byConn = nil, true
	}
}

// callGateway reports whether a gateway that a line does not shun is being dialled. If none has been for less than its turn, it has the others dialled.
func (c *Client) callGateway(l *line) (coming bool) {
	var others []*line
	for rank, g := range c.gateways {
		if l.shunned>>rank&1 != 0 || c.now < g.restUntil {
			continue
		}
		i := slices.IndexFunc(c.lines, func(o *line) bool { return o.leadsTo(g) && (o.Use == Hold || o == g && g.isCalled(c.now)) })
		if i < 0 {
			others = append(others, g)
			continue
		}
		// One that is held is dialled for as long as it is down. No line must wait for that, with no timer of its own.
		if held := c.lines[i]; held != g && held.conn == dialling && c.due(held.dialledAt+redialGap) {
			continue
		}
		if c.lines[i] == g {
			g.neededAt = c.now
		}
		if coming = true; c.lines[i].conn == none || !c.due(c.lines[i].dialledAt+c.lines[i].turn()) {
			return true
		}
	}
	for _, g := range others {
		if g.neededAt = c.now; !coming { // None has been late yet, so one is enough.
			return true
		}
	}
	return coming
}

// turn is how long a gateway's dial is waited for. A machine that has taken the connection is more likely busy than dead.
func (l *line) turn() time.Duration {
	if l.pass == nil {
		return gatewayTurn
	}
	wait := max(2*l.pass.Trip+slack, shortestGatewayTurn)
	if l.reached {
		wait *= 2
	}
	return min(wait, gatewayTurn)
}

func (g *line) isCalled(now time.Duration) bool {
	return g.neededAt != 0 && now-g.neededAt < linger
}

// tendGateways keeps a connection of their own to those that lines use or wait for.
func (c *Client) tendGateways() {
	for _, g := range c.gateways {
		if slices.ContainsFunc(c.lines, func(l *line) bool { return l.goesBy(g) }) {
			g.neededAt = c.now
		} else if g.isCalled(c.now) {
			c.due(g.neededAt + linger)
		}
		c.tendConnection(g)
	}
}

// loseCarrier follows the end of a connection. The leases that went by it lead nowhere now.
func (c *Client) loseCarrier(carrier *line) {
	for _, l := range c.lines {
		if l.via == carrier && l.indirect {
			c.leaveWay(l)
		} else if l.via == carrier {
			l.via = nil
		}
	}
}

// leaveWay has a line ask for a new lease at once.
func (c *Client) leaveWay(l *line) {
	c.loseLease(l)
	if l.via = nil; l.flight != nil && l.flight.answered {
		l.flight = nil
	} else if l.flight != nil {
		l.flight.wait, l.flight.lost = 0, false
	}
	c.wakeAt = c.now
}

// restGateway follows a relay's failure.
func (c *Client) restGateway(relay *line) {
	for _, g := range c.gateways {
		if relay.leadsTo(g) {
			g.neededAt, g.restUntil = 0, c.now+gatewayRest
		}
	}
}

// spread moves a mailbox to another relay, if one has them all. That one could otherwise hold back every notice until the next ask.
func (c *Client) spread() {
	for _, l := range c.lines {
		if !l.indirect || l.via == nil || l.lease == nil || l.flight != nil || l.Path.Role != wire.Mailbox || c.load(l.via) < 2 {
			continue
		}
		for _, other := range c.carriers(l.shunned) {
			if other.Use == Hold && c.load(other) == 0 {
				c.leaveWay(l)
				l.via = other
				return
			}
		}
	}
}

// backsUp reports whether a line is to a gateway, while others depend on those. Such a line keeps a connection of its own.
// A lease would be lost with the relay that carries it, and no peer could reach the device until its next ask.
func (c *Client) backsUp(l *line) bool {
	return c.bitOf(l) != 0 && slices.ContainsFunc(c.lines, func(o *line) bool { return o.indirect && o.Path.Role == wire.Mailbox })
}

// dialBackups follows a beat. A short visit does without them.
func (c *Client) dialBackups() {
	for _, l := range c.lines {
		if l.indirect && l.lease != nil && c.now-l.upAt > linger && (l.backupAt < l.upAt || c.now-l.backupAt > retestAfter) && c.backsUp(l) {
			l.summoned, l.backupAt = true, c.now
		}
	}
}

// takeForwarded handles what a gateway has passed back.
func (c *Client) takeForwarded(carrier *line, m *wire.Forwarded) {
	i := slices.IndexFunc(c.lines, func(l *line) bool { return l.flow == m.Flow && l.indirect })
	if i < 0 || c.bitOf(carrier) == 0 {
		return
	}
	switch l := c.lines[i]; {
	case len(m.Data) > 0:
		c.Take(l.Path, m.Data)
	case l.via != carrier:
	default: // It does not serve that server, whatever the list says.
		l.shunned |= c.bitOf(carrier)
		if len(c.carriers(l.shunned)) > 0 {
			c.leaveWay(l)
		} else {
			l.noteUnreachable()
		}
	}
}

// probeDirect finds out, now and then, whether a line still needs gateways.
func (c *Client) probeDirect(l *line) {
	if l.indirect && !l.NoUDP && (l.probedAt == 0 || c.now-l.probedAt > retestAfter && c.now == c.beatAt) {
		l.probe, l.probedAt = datagram.NewProbe(c.world.Rand), c.now
		c.do(l, Action{Verb: Transmit, Datagram: l.probe[:]})
	}
}

// takeProbe reports whether a datagram answers a line's probe, and then has the line go directly.
func (c *Client) takeProbe(l *line, b []byte) bool {
	if l == nil || l.pass == nil || !l.probe.Answers(b) {
		return false
	}
	c.leaveWay(l)
	l.probe, l.indirect, l.pass.Doubt, c.passes.Changed, c.heardAt = nil, false, 0, true, c.now
	return true
}
