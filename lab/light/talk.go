package light

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/muster"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// Sizes are those of real devices in vaults of five.
const (
	greetingSize, ackSize = 525, 340
	// A call is so many bytes of the vault's secret, its sender, and a bit for each peer that it names.
	callSecret, callSize = 16, 21
	// editOverhead is what an envelope adds to an edit, and meanEdit stands for each that a peer is sent to catch up.
	editOverhead, meanEdit = 420, 700
)

// talk stands in for the scheduler's round, its speaker and its calls. The muster is the product's own.
type talk struct {
	roundAt, changedAt time.Duration
	settledBy          time.Duration // paths that open by then are taken to have been open for long
	muster             *muster.Muster
	greetedAt, saidAt  time.Duration
	heard              uint32 // a bit for each peer that has spoken by a live path
	shownOn            *path
	callAt, calledAt   time.Duration
	late, lateAt       time.Duration // how late an answer has lately come, and when
}

type presence uint8

const (
	unsure presence = iota
	here
	away
)

// peer is what a device knows of another.
type peer struct {
	held     holdings // as it last stated
	reach    uint8
	waitsFor uint32 // the first statement to tell it what it waits to hear, or 0
	contact
}

// contact is what is forgotten of a peer when a round begins.
type contact struct {
	presence presence
	answered bool
	awake    bool          // a notice has told of its check-in
	askedAt  time.Duration // since when its answer is awaited
	// It is to be greeted at recallAt, on the path where it has called, unless it has been heard by then.
	recallAt time.Duration
	calledOn *path
	caller   uint32
	// Its greeting, by greetedOn, waits for the muster to say who answers.
	greetedOn *path
	greeter   uint32
}

func isAway(p *peer) bool { return p.presence == away }
func isHere(p *peer) bool { return p.presence == here }

// peersThat returns a bit for each that passes a test.
func (d *device) peersThat(pass func(*peer) bool) (bits uint32) {
	for i := range d.peers {
		if i != int(d.index) && pass(&d.peers[i]) {
			bits |= 1 << i
		}
	}
	return bits
}

func (d *device) anyPeer(pass func(*peer) bool) bool { return d.peersThat(pass) != 0 }
func (d *device) allAnswered() bool                  { return !d.anyPeer(func(p *peer) bool { return !p.answered }) }
func (d *device) owes(p *peer) bool                  { return p.held.lacks(d.held) > 0 }

func (d *device) behind() bool {
	return d.anyPeer(func(p *peer) bool { return d.held.lacks(p.held) > 0 })
}

// patience is how long to wait for an answer. It goes by the quickest mailbox, or else relay.
func (d *device) patience() time.Duration {
	var quickest [wire.Direct]time.Duration
	for i := range d.paths {
		p := &d.paths[i]
		rtt := p.rtt
		if p.request != nil {
			rtt = max(rtt, d.clock.Now-p.sentAt)
		}
		if rtt > 0 {
			quickest[p.Role] = min(rtt, cmp.Or(quickest[p.Role], rtt))
		}
	}
	wait := max(tuning.MinPatience, tuning.PatienceTrips*cmp.Or(quickest[wire.Mailbox], quickest[wire.Relay]))
	if d.strained() {
		wait = max(wait, d.late)
	}
	return min(wait, tuning.MaxPatience)
}

func (d *device) strained() bool { return d.clock.Within(d.lateAt, tuning.LateFor) }
func (d *device) slow() bool     { return d.patience() > tuning.LiveFor/2 }
func (d *device) crowded() bool  { return d.strained() && d.patience() > tuning.LiveFor/4 }

func (d *device) beginRound() {
	d.roundAt, d.changedAt = d.clock.Now, d.clock.Now
	d.counters[d.index]++
	for i := range d.peers {
		if d.peers[i].contact = (contact{}); d.peers[i].held == nil {
			d.peers[i].held = make(holdings, len(d.held))
		}
	}
	if d.unsent > 0 {
		d.vault.sent.take(d.held)
		d.depositOwn()
	}
}

// settle begins a visit as a device stands that has been online for hours.
func (d *device) settle() {
	d.settledBy, d.standingBy, d.changedAt = d.clock.Now+tuning.RoundLimit, true, 0
	if d.crowd.Listed.Dead > 0 {
		d.asksDeadAt = epoch + d.crowd.upTo(tuning.AwayGap)
	}
	for i, other := range d.vault.devices {
		if p := &d.peers[i]; other.neverComes() {
			p.presence, d.callAt = away, d.clock.Now+tuning.AwayGap+tuning.CallSlack*time.Duration(d.index)/format.MaxPaired
		} else {
			p.presence, p.answered = here, true
		}
	}
}

func (d *device) beginMuster() {
	var peers []format.DeviceID
	for i := range d.peers {
		if i != int(d.index) && len(d.vault.relays) > 0 {
			peers = append(peers, format.DeviceID{byte(i)})
		}
	}
	d.muster = muster.Begin(d.clock.Now, peers)
}

func (d *device) musterFacts() muster.Facts {
	return muster.Facts{
		Now: d.clock.Now, Patience: d.patience(), Behind: d.behind(), Crowded: d.crowded(),
		NoRelay: !d.relayOpen() && !d.relayHoped() && d.anyPath(wire.Mailbox, func(p *path) bool { return p.welcomed }),
	}
}

func (d *device) reviewMuster() {
	m, f := d.muster, d.musterFacts()
	for i := range d.peers {
		if p := &d.peers[i]; p.greetedOn != nil && p.greetedOn.open && m.Serve(format.DeviceID{byte(i)}, f) {
			d.send(p.greetedOn, p.greeter, d.note(handover).seal(&d.vault.secret, min(ackSize+p.held.lacks(d.held)*meanEdit, wire.MaxData)))
		}
	}
	if !m.Over(f) {
		d.due(m.Next(f))
		return
	}
	asked := cmp.Or(d.greetedAt, d.clock.Now)
	if d.muster, d.chosen = nil, false; m.HasCompany() {
		asked = d.clock.Now + f.Patience
		closing := d.note(statement)
		closing.stage = format.MusterClosing
		d.broadcast(closing.seal(&d.vault.secret, greetingSize))
	}
	if !f.NoRelay {
		d.beginHush()
	}
	for i := range d.peers {
		if p := &d.peers[i]; !p.answered {
			p.askedAt = asked
		}
	}
	d.reviewBoxes()
}

// speak says what is due on live paths.
func (d *device) speak() {
	if d.muster != nil {
		d.reviewMuster()
	}
	if d.muster == nil && d.greetedAt != 0 {
		d.showSelf()
	}
	for i := range d.paths {
		if p := &d.paths[i]; p.greets && p.open && (d.muster == nil || p.Role == wire.Relay && !p.leased) {
			p.greets = false
			d.greet(p)
		}
	}
	for i := range d.peers {
		p := &d.peers[i]
		if d.passed(&p.recallAt) && p.calledOn.open {
			d.send(p.calledOn, p.caller, d.note(greeting).seal(&d.vault.secret, ackSize))
		}
		if i != int(d.index) && d.muster == nil && p.askedAt != 0 && p.presence != away && d.due(p.askedAt+d.patience()) {
			p.presence, d.chosen = away, false
			d.clock.Sooner(&d.callAt, 0)
			d.reviewBoxes()
		}
	}
	if d.passed(&d.callAt) {
		d.callPeers()
	}
}

// note returns one with this device's statement, which is made anew unless it is fresh.
func (d *device) note(k kind) note {
	if d.clock.Throttle(&d.saidAt, tuning.LiveFor) {
		d.counters[d.index]++
	}
	n := note{kind: k, from: d.index, reach: d.reach.Byte(), counter: d.counters[d.index], heard: d.heard, held: d.held}
	if d.muster != nil {
		n.stage = format.Mustering
	}
	return n
}

func (d *device) outdate() { d.saidAt = 0 }

// stateReach follows a change in how many ranks are needed.
func (d *device) stateReach(reach routes.Reach) {
	deeper := reach.Mailboxes > d.reach.Mailboxes
	d.reach = reach
	if d.outdate(); reach.Byte() == 0 && d.anyPeer(isHere) { // Peers that followed can come back.
		d.broadcast(d.note(statement).seal(&d.vault.secret, ackSize))
	}
	if deeper && !d.anyPath(wire.Mailbox, func(p *path) bool { return !p.spare && p.works() }) {
		for i := range d.peers {
			d.peers[i].waitsFor = d.counters[d.index] + 1
		}
	}
}

func (d *device) send(p *path, to uint32, data []byte) {
	if d.crowd.count(Packets); p.server == ideal {
		d.sendIdeal(p, to, data)
	} else {
		d.delivery.Send(p.Path, &wire.Packet{Peer: to, Data: data})
	}
}

func (d *device) broadcast(data []byte) {
	for i := range d.paths {
		if p := &d.paths[i]; p.open && !p.leased && p.held {
			d.send(p, 0, data)
		}
	}
}

// tell sends something by the first relay alone.
func (d *device) tell(data []byte) {
	for _, i := range d.vault.relays {
		if p := &d.paths[i]; p.open && !p.leased {
			d.send(p, 0, data)
			return
		}
	}
}

// showSelf calls nobody on the first mailbox that works, so that a copy of this device would notice it.
func (d *device) showSelf() {
	for _, i := range d.vault.mailboxes {
		if p := &d.paths[i]; p.works() && !p.standby {
			if d.shownOn != p {
				d.shownOn = p
				d.send(p, 0, d.token(0))
			}
			return
		}
	}
}

// expect begins the wait for some peers' answers.
func (d *device) expect(peers uint32) {
	for i := range d.peers {
		if p := &d.peers[i]; peers&(1<<i) != 0 && p.askedAt == 0 && p.presence != away {
			p.askedAt = d.clock.Now
		}
	}
}

func (d *device) greet(p *path) {
	silent := d.peersThat(func(p *peer) bool { return !p.answered })
	switch {
	case p.standby:
		d.call(p, silent)
		return
	case p.Role == wire.Mailbox && d.relayHoped():
		d.call(p, d.peersThat(isAway))
	case p.leased && p.held:
		return
	case p.leased:
		d.call(p, silent)
	default:
		k, size := greeting, greetingSize
		if d.unsent > 0 && d.greetedAt == 0 {
			k, size = bringing, greetingSize+editOverhead+d.unsent
		}
		if d.greetedAt = cmp.Or(d.greetedAt, d.clock.Now); d.muster != nil {
			d.muster.Relayed(d.clock.Now, p.rank == 0)
		}
		d.send(p, 0, d.note(k).seal(&d.vault.secret, size))
	}
	if d.muster == nil && (p.Role == wire.Relay || !d.relayHoped() || d.greetedAt != 0) {
		d.expect(silent)
	}
}

func (d *device) call(p *path, peers uint32) {
	differs := func(p *peer) bool { return !isAway(p) || d.owes(p) || d.held.lacks(p.held) > 0 }
	resting := !d.clock.Within(d.changedAt, tuning.CallLagging) && peers&d.peersThat(differs) == 0
	if spared := p.Role == wire.Mailbox && (d.crowdUntil > d.clock.Now || resting) && d.relayOpen(); peers != 0 && !spared {
		d.calledAt = d.clock.Now
		d.send(p, 0, d.token(peers))
	}
}

func (d *device) token(called uint32) []byte {
	return binary.BigEndian.AppendUint32(append(slices.Clone(d.vault.secret[:callSecret]), d.index), called)
}

// callPeers calls those that are away, wherever no other device does.
func (d *device) callPeers() {
	called := d.peersThat(func(p *peer) bool { return isAway(p) && (!p.answered || d.owes(p)) })
	if called == 0 {
		return
	}
	lags := d.clock.Within(d.changedAt, tuning.CallLagging) && d.anyPeer(func(p *peer) bool { return isAway(p) && d.owes(p) })
	for i := range d.paths {
		if p := &d.paths[i]; p.open && p.hushedUntil <= d.clock.Now && (!p.standby || lags && p.Role == wire.Relay) {
			d.call(p, called)
		}
	}
	d.clock.Sooner(&d.callAt, tuning.AwayGap)
	d.due(d.callAt)
}

func (d *device) takeCall(p *path, m *wire.Packet) {
	from, called := m.Data[callSecret], binary.BigEndian.Uint32(m.Data[callSecret+1:])
	if int(from) >= len(d.peers) {
		d.crowd.blame(p.server, errPacket)
		return
	}
	if crossed := d.clock.Within(d.calledAt, time.Second); called&^(1<<d.index) != 0 && (!crossed || from < d.index) {
		p.hushedUntil = d.clock.Now + tuning.AwayGap + tuning.CallSlack
	}
	caller := &d.peers[from]
	if called&(1<<d.index) == 0 || caller.recallAt != 0 && p.Role == wire.Mailbox {
		return
	}
	if caller.calledOn, caller.caller = p, m.Peer; p.Role == wire.Mailbox && d.relayOpen() {
		d.clock.Sooner(&caller.recallAt, d.patience()/2)
	} else {
		d.clock.Sooner(&caller.recallAt, 0)
	}
}

func (d *device) edit(bytes int) {
	d.crowd.count(Edits)
	d.held[d.index]++
	if d.unsent = min(d.unsent+bytes, wire.MaxBacklogPart); d.visit == nil {
		return
	}
	d.clock.Now = d.crowd.now() + epoch
	d.vault.sent.take(d.held)
	d.changedAt = d.clock.Now
	d.outdate()
	d.broadcast(d.note(push).seal(&d.vault.secret, editOverhead+bytes))
	d.expect(^uint32(0))
	d.depositOwn()
}

func (d *device) takePacket(p *path, m *wire.Packet) {
	if len(m.Data) == callSize && bytes.HasPrefix(m.Data, d.vault.secret[:callSecret]) {
		d.takeCall(p, m)
		return
	}
	n, ok := open(&d.vault.secret, len(d.held), m.Data)
	if !ok {
		d.crowd.blame(p.server, errPacket)
		return
	} else if n.from == d.index { // A liar's replay.
		return
	}
	from, id := &d.peers[n.from], format.DeviceID{n.from}
	first, news := d.heard&(1<<n.from) == 0, d.held.lacks(n.held) > 0
	echoes, asks := n.heard&(1<<d.index) != 0, n.kind == greeting || n.kind == bringing
	if from.presence == away && !asks && from.askedAt != 0 && d.clock.Within(from.askedAt, 2*tuning.MaxPatience) {
		d.late, d.lateAt = 2*(d.clock.Now-from.askedAt), d.clock.Now
	}
	if d.heard |= 1 << n.from; first {
		d.outdate()
	}
	from.presence, from.answered = here, from.answered || echoes
	if echoes {
		from.recallAt = 0
	}
	if n.kind != greeting && n.kind != statement {
		d.take(n.held)
	}
	if n.kind == statement && n.part != 0 {
		d.recheck()
	}
	if d.noteStatement(n); !d.owes(from) || asks {
		from.askedAt = 0
	}
	if d.muster != nil {
		d.muster.Heard(muster.Letter{From: id, Stage: n.stage, Request: asks, Echo: from.answered}, d.clock.Now)
	}
	d.answer(p, m.Peer, n, first, news)
}

// answer replies to a note. first says that its sender had not been heard in this round, and news that it showed an edit which this device lacked.
func (d *device) answer(p *path, to uint32, n note, first, news bool) {
	id, lacking := format.DeviceID{n.from}, n.held.lacks(d.held)
	say := func(k kind, size int) { d.send(p, to, d.note(k).seal(&d.vault.secret, min(size, wire.MaxData))) }
	switch asks := n.kind == greeting || n.kind == bringing; {
	case d.muster != nil && d.muster.Holds(id):
		if asks {
			d.peers[n.from].greetedOn, d.peers[n.from].greeter = p, to
		}
	case news && (n.kind == greeting || n.kind == statement):
		say(bringing, ackSize+lacking*meanEdit)
	case asks && lacking > 0 && (!first || d.answersFor(n.from)):
		say(handover, ackSize+lacking*meanEdit)
	case asks && (first || p.rank == 0), news, first && n.stage != format.MusterClosing:
		say(statement, ackSize)
	}
}

// answersFor reports whether this device is the one, of all that hear a greeting, to send what its sender lacks.
func (d *device) answersFor(asker uint8) bool {
	before := uint32(1)<<d.index - 1
	return d.peersThat(func(p *peer) bool { return isHere(p) && !d.owes(p) })&before&^(1<<asker) == 0
}

// noteStatement follows a peer's, by any path. It spares the device that peer's slots, if it has all that the statement shows.
func (d *device) noteStatement(n note) {
	if n.from == d.index {
		return
	}
	from := &d.peers[n.from]
	if n.counter > d.counters[n.from] {
		d.chosen, from.reach = d.chosen && from.reach == n.reach, n.reach
		if d.muster != nil {
			d.muster.Stated(format.DeviceID{n.from}, d.clock.Now)
		}
	}
	if from.held.take(n.held); d.held.lacks(n.held) == 0 {
		d.counters[n.from] = max(d.counters[n.from], n.counter)
	}
}
