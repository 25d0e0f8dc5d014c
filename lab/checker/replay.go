package checker

import (
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// vault is one vault's part of the record. Vaults are judged independently.
type vault struct {
	*world
	*tally
	history
	id    int
	nodes []*node
	// Tolerance bounds the difference between the clocks of two of its devices. The world's covers servers too.
	Tolerance time.Duration

	members  []*member
	byKey    map[record.Hash]*member
	edits    []*edit
	removals []*removal
	seeded   frontier
	grants   []*revision // every revision that makes or passes on content keys
	passed   map[[2]*revision]bool
}

func newVault(w *world, id int, nodes []*node) *vault {
	v := &vault{world: w, id: id, nodes: nodes}
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.machine != nodes[0].machine }) {
		v.Tolerance = w.Tolerance
	}
	return v
}

type removal struct {
	by  *member
	key record.Hash
	at  time.Duration
	rev *revision // nil if the record lacks it
	// target is nil if the removal never reached a device that stayed paired.
	target *member
}

func (v *vault) blame(key string, m *member, at time.Duration, what string, args ...any) {
	v.violate(key, m.node, at, "%v %s", m.id, fmt.Sprintf(what, args...))
}

// describe names a revision for people.
func (v *vault) describe(r record.Ref) string {
	author := "unknown key " + r.Author.String()
	if m := v.byKey[r.Author]; m != nil {
		author = m.id.String()
	}
	return fmt.Sprintf("revision %d of %s (%v)", r.Seq, author, r.Hash)
}

// replay turns the devices' events into members, revisions and edits.
func (v *vault) replay() {
	v.history = history{map[record.Hash]*revision{}, map[slot][]*revision{}, map[record.Hash]branch{}}
	v.byKey = map[record.Hash]*member{}
	for _, n := range v.nodes {
		v.replayDevice(n)
	}
	for _, m := range v.members {
		if m.sponsor == record.Nobody && len(m.states) > 0 && !v.contains(v.seeded, m.states[0].frontier) {
			v.seeded = append(v.seeded, m.states[0].frontier...)
		}
	}
	for _, m := range v.members {
		v.findOwnRevisions(m)
	}
	v.link()
	for _, e := range v.edits {
		if e.rev = v.revisions[e.Revision]; e.rev != nil {
			e.rev.edit = e
		}
	}
	v.applyRemovals()
	v.findGrants()
	for _, m := range v.members {
		m.active = m.online.within(m.ready, m.out)
	}
}

// player holds what is needed only while reading one device's events.
type player struct {
	*vault
	*member
	away spans
	// restore is when the backup that the device will next open was taken, or never.
	restore time.Duration
	wake    *wake
}

func (v *vault) replayDevice(n *node) {
	v.followFaults(n)
	first := len(v.members)
	p := &player{vault: v, restore: never}
	p.start(n)
	for _, e := range n.events {
		p.play(e.At, e.Body)
	}
	v.findBlindness(n, v.members[first])
	for _, m := range v.members[first:] {
		m.present = p.away.not()
		m.audible = m.present.and(n.struck.not()).within(m.asked, m.gone)
		m.gone = min(m.gone, n.destroyed)
		m.running = union(n.stopped, n.blind).not().within(m.asked, m.gone)
		m.online = m.running.and(m.present).and(n.cutOff.not())
	}
}

func (v *vault) findBlindness(n *node, first *member) {
	for i, s := range n.blind {
		n.blind[i].to = n.nextOpened(s.from)
	}
	if n.nextOpened(always) == never && (!n.late || v.crashed(n.machine, always, never)) {
		n.blind = spans{{always, never}}
		first.asked = always
		v.gaps = append(v.gaps, fmt.Sprintf("machine %d has devices that left no record", n.machine))
	}
	n.blind = union(n.blind)
}

// blindBy reports whether any of the vault's events up to t may have been lost.
func (v *vault) blindBy(t time.Duration) bool {
	return slices.ContainsFunc(v.nodes, func(n *node) bool { return n.blind.touches(always, t+v.Tolerance) })
}

func (p *player) start(n *node) {
	p.member = &member{node: n, asked: always, ready: always, gone: never, out: never, cutShort: never,
		links: map[record.Node]spans{}, stored: map[*revision]time.Duration{}, chunks: map[record.Hash]time.Duration{},
		disks: []disk{{at: always, copied: always}}}
	if n.late {
		p.asked, p.ready = never, never
	}
	p.members = append(p.members, p.member)
}

func (p *player) play(at time.Duration, body record.Body) {
	m := p.member
	switch b := body.(type) {
	case *record.Fault:
		switch b.Kind {
		case record.Wipe:
			m.gone = min(m.gone, at)
		case record.Restore:
			p.restore = min(p.restore, b.By)
		}
	case *record.Joining:
		p.join(at, b)
	case *record.Joined:
		p.paired(at, b.Key)
	case *record.Opened:
		p.open(at, b)
	case *record.Commit:
		p.commit(at, b)
	case *record.Final:
		p.open(at, &record.Opened{Key: m.key})
		m.final, m.states = b, append(m.states, state{at, b.Frontier, true})
	case *record.Presence:
		p.setPresence(at, b.Online)
	case *record.Links:
		p.setLinks(at, b)
	case *record.Connected:
		m.connections = append(m.connections, timed[*record.Connected]{at, b})
	case *record.Edit:
		e := &edit{Edit: b, by: m, returned: at}
		m.edits, p.vault.edits = append(m.edits, e), append(p.vault.edits, e)
	case *record.Removal:
		p.removals = append(p.removals, &removal{by: m, key: b.Target, at: at})
	case *record.Synced:
		m.synced = append(m.synced, timed[*record.Synced]{at, b})
	case *record.Current:
		m.current = append(m.current, timed[*record.Current]{at, b})
	case *record.Finding:
		m.findings = append(m.findings, timed[*record.Finding]{at, b})
		p.forks[b.Kind]++
		p.name(b.Server, naming{how: b.Kind, device: m.id, at: at})
	case *record.Published:
		m.published = append(m.published, timed[*record.Finding]{at, (*record.Finding)(b)})
	case *record.Withdrawn:
		m.withdrawn = append(m.withdrawn, timed[*record.Withdrawn]{at, b})
	case *record.Arrived:
		m.arrived = append(m.arrived, timed[*record.Arrived]{at, b})
	case *record.Rejected:
		m.rejected = append(m.rejected, timed[*record.Rejected]{at, b})
		p.rejections += b.Count
	case *record.Overdue:
		if p.wake != nil && p.wake.at == never {
			p.wake.overdue = b.By
		}
	case *record.Traffic:
		m.traffic = append(m.traffic, timed[int]{at, b.Bytes})
		if p.wake != nil && p.wake.at != never {
			p.wake.bytes += b.Bytes
		}
		if p.counting(m.node, at) {
			p.bytes += b.Bytes
		}
	}
}

// counting is false for a device's first Traffic, if that closes the set-up.
func (*player) counting(n *node, at time.Duration) bool {
	if n.late || at > lag {
		return true
	}
	i := slices.IndexFunc(n.events, func(e record.Event) bool {
		_, ok := e.Body.(*record.Traffic)
		return ok
	})
	return at > max(n.events[i].At, 0)
}

func (p *player) join(at time.Duration, b *record.Joining) {
	if p.gone != never {
		p.start(p.node)
		p.asked, p.ready, p.restore = never, never, never
	}
	if p.ready == never && len(p.states) > 0 { // a new attempt, with an empty store
		p.disks = append(p.disks, disk{len(p.states), at, always})
	}
	p.asked, p.sponsor = min(p.asked, at), b.Sponsor
}

func (p *player) paired(at time.Duration, key record.Hash) {
	p.key, p.byKey[key] = key, p.member
	p.asked, p.ready = min(p.asked, at), min(p.ready, at)
}

func (p *player) open(at time.Duration, b *record.Opened) {
	if b.Key != (record.Hash{}) {
		p.paired(at, b.Key)
	}
	f := b.Frontier
	if p.restore != never {
		if f == nil {
			f = p.frontierAt(p.restore - lag)
		}
		p.disks = append(p.disks, disk{len(p.states), at, p.restore})
		p.restore = never
	} else if f == nil {
		return
	}
	p.states = append(p.states, state{at, f, true})
}

func (p *player) commit(at time.Duration, c *record.Commit) {
	m := p.member
	if len(c.Revisions) > 0 {
		m.commits = append(m.commits, timed[*record.Commit]{at, c})
	}
	for i := range c.Revisions {
		r := p.history.add(at, &c.Revisions[i])
		if _, ok := m.stored[r]; !ok {
			m.stored[r] = at
		}
		if p.wake != nil && r.Author == m.key {
			p.wake.wrote = true
		} else if p.wake != nil {
			p.wake.fetched = append(p.wake.fetched, r)
		}
	}
	for _, chunk := range c.Chunks {
		if _, ok := m.chunks[chunk]; !ok {
			m.chunks[chunk] = at
		}
	}
	for i := range c.Exchanges {
		m.exchanges = append(m.exchanges, timed[*record.Exchange]{at, &c.Exchanges[i]})
	}
	if c.Frontier != nil {
		m.states = append(m.states, state{at: at, frontier: c.Frontier})
	}
}

func (p *player) setPresence(at time.Duration, online bool) {
	p.away = p.away.turn(!online, at)
	waiting := p.wake != nil && p.wake.at == never
	switch {
	case online && waiting:
		p.wake.at = at
		p.wakes = append(p.wakes, p.wake)
	case !online && !waiting:
		if p.wake != nil {
			p.wake.ended = true
		}
		p.wake = &wake{at: never} // collects offline edits until the next wake
	}
}

// setLinks notes the servers that the device wants, and its direct links. An
// empty list of servers changes nothing: a device that dials nobody is not excused.
func (p *player) setLinks(at time.Duration, l *record.Links) {
	now := slices.Clone(l.Want)
	for _, n := range l.Up {
		if !slices.Contains(now, n) {
			now = append(now, n)
		}
	}
	if len(p.home) == 0 || at <= 0 {
		p.home = l.Want
	}
	for n, s := range p.links {
		if !slices.Contains(now, n) && (n.IsDevice() || len(l.Want) > 0) {
			p.links[n] = s.turn(false, at)
		}
	}
	for _, n := range now {
		p.links[n] = p.links[n].turn(true, at)
	}
}

// findOwnRevisions marks what a member wrote, as opposed to fetched back after a
// rollback: a revision under its key that was nowhere else yet.
func (v *vault) findOwnRevisions(m *member) {
	for _, c := range m.commits {
		var own []*revision
		var chunks []record.Hash
		for _, stored := range c.body.Revisions {
			r := v.revisions[stored.Hash]
			unnamed := v.byKey[r.Author] == nil && m.abandoned(c.at) && !v.isSeeded(r.Ref)
			if r.author == nil && (r.Author == m.key || unnamed) && c.at <= r.first+v.Tolerance {
				own, chunks = append(own, r), append(chunks, r.Chunks...)
			}
		}
		for _, r := range own {
			r.author, r.made, r.chunks, r.seen = m, c.at, chunks, c.body.Frontier
		}
	}
}

// lastOwn is the last revision of a kind that a member wrote by t.
func (v *vault) lastOwn(m *member, kind string, t time.Duration) *revision {
	for _, c := range slices.Backward(between(m.commits, always, t)) {
		for _, stored := range c.body.Revisions {
			if r := v.revisions[stored.Hash]; r.author == m && r.Kind == kind {
				return r
			}
		}
	}
	return nil
}

// applyRemovals decides who is out. A removal may die with its author's disk, or be
// refused because its author was itself removed or suspended; then its target stays.
func (v *vault) applyRemovals() {
	targeted := map[record.Hash]bool{}
	for _, r := range v.removals {
		targeted[r.key] = true
		if r.rev = v.lastOwn(r.by, record.RemoveRevision, r.at); r.rev != nil {
			r.at = r.rev.made
		}
		if m := v.stillPairing(r); v.byKey[r.key] == nil && m != nil {
			m.cutShort = min(m.cutShort, r.at)
		}
	}
	witnesses := slices.DeleteFunc(slices.Clone(v.members), func(m *member) bool { return m.final == nil || targeted[m.key] })
	v.putOut(witnesses)
	// A suspended device is no witness, if a paired one is left.
	if paired := slices.DeleteFunc(witnesses, func(m *member) bool { return m.out != never }); len(paired) > 0 {
		v.putOut(paired)
	}
}

// putOut applies the removals that reached their target or a witness, and the suspensions that follow.
func (v *vault) putOut(witnesses []*member) {
	for _, m := range v.members {
		m.out = never
	}
	for _, r := range v.removals {
		holds := func(m *member) bool {
			return r.rev == nil || v.covers(m.final.Frontier, r.rev.Ref) || v.announced(m, r)
		}
		r.target = nil
		if target := v.byKey[r.key]; target != nil && (len(witnesses) == 0 || slices.ContainsFunc(witnesses, holds) || v.announced(target, r)) {
			r.target, target.out = target, min(target.out, r.at)
		}
	}
	for range v.members { // suspension passes down a chain of sponsors
		for _, m := range v.members {
			v.suspend(m)
		}
	}
}

// stillPairing finds the target of a removal among the newcomers that had not finished pairing:
// the one that says that it has the key, if its sponsor announced admitting that key.
func (v *vault) stillPairing(r *removal) (target *member) {
	for _, m := range v.members {
		admitted := func(p *member) bool {
			until := r.at + notice
			if p == r.by { // it announces the removal with the same two names
				until = r.at - 1
			}
			return m.sponsoredBy(p) && p.announcedAct(p.key, r.key, m.asked-v.Tolerance, until)
		}
		if m.flagged(removed, r.key, always, m.ready-1) && slices.ContainsFunc(v.members, admitted) {
			if target != nil {
				return nil // a key is one device's
			}
			target = m
		}
	}
	return target
}

// admission is the last admission that sponsor signed before m was ready.
func (v *vault) admission(m, sponsor *member) *revision {
	return v.lastOwn(sponsor, record.AdmitRevision, m.ready+v.Tolerance)
}

// announced reports whether m's last disk took a removal whose signer it still counted as paired, or that another device could pass on.
// A removal may be stored ahead of its parents, and then no frontier shows it.
func (v *vault) announced(m *member, r *removal) bool {
	if target := v.byKey[r.key]; target == nil || m != target && target.sponsor == r.by.id {
		return false // its admission is announced with the same two names
	}
	return slices.ContainsFunc(after(m.findings, r.at-v.Tolerance), func(f timed[*record.Finding]) bool {
		return f.body.Kind == membership && slices.Equal(f.body.Devices, []record.Hash{r.by.key, r.key}) &&
			(!v.knowsRemoved(m, r.by, f.at-lag) || v.passedOn(r, f.at)) && m.keptToEnd(f.at)
	})
}

// passedOn reports whether r was signed before its signer's own removal, and by t a device that did not know of that had taken it.
func (v *vault) passedOn(r *removal, t time.Duration) bool {
	if slices.ContainsFunc(v.removals, func(o *removal) bool { return o.key == r.by.key && o.at <= r.at+v.Tolerance }) {
		return false
	}
	return slices.ContainsFunc(v.members, func(p *member) bool {
		return p != r.by && (p.blind.touches(r.at, t) || slices.ContainsFunc(between(p.findings, r.at-v.Tolerance, t+lag), func(f timed[*record.Finding]) bool {
			return p.announcedAct(r.by.key, r.key, f.at, f.at) && !v.knowsRemoved(p, r.by, f.at-lag)
		}))
	})
}

// suspend puts a newcomer out if its sponsor's remover had not seen it admitted.
func (v *vault) suspend(m *member) {
	for _, sponsor := range v.members {
		if !m.sponsoredBy(sponsor) || sponsor.out == never || m.ready == never {
			continue
		}
		admission := v.admission(m, sponsor)
		unseen, removed := false, false
		for _, r := range v.removals {
			if r.target == sponsor {
				removed = true
				unseen = unseen || admission == nil || r.rev == nil || !v.sawAdmitted(r, admission, m)
			}
		}
		if unseen || !removed {
			m.out = min(m.out, sponsor.out)
		}
	}
}

// sawAdmitted reports whether a remover had m's admission on its disk when it signed.
func (v *vault) sawAdmitted(r *removal, admission *revision, m *member) bool {
	since := max(admission.made-v.Tolerance, r.by.diskSince(r.at))
	return v.follows(r.rev, admission) || since <= r.at && r.by.announcedAct(admission.Author, m.key, since, r.at)
}

// knowsRemoved reports whether m had a removal of target on its disk at t.
func (v *vault) knowsRemoved(m, target *member, t time.Duration) bool {
	return slices.ContainsFunc(v.removals, func(r *removal) bool {
		return r.key == target.key && r.rev != nil && v.covers(m.frontierAt(t), r.rev.Ref)
	})
}

// knowsUnpaired also counts a removal of target's sponsor that was signed before target asked to be paired.
func (v *vault) knowsUnpaired(m, target *member, t time.Duration) bool {
	return v.knowsRemoved(m, target, t) || slices.ContainsFunc(v.removals, func(r *removal) bool {
		return r.target != nil && target.sponsoredBy(r.target) && r.at+v.Tolerance < target.asked &&
			r.rev != nil && v.covers(m.frontierAt(t), r.rev.Ref)
	})
}

// insideCut reports whether some remover of a revision's author had seen it.
func (v *vault) insideCut(rev *revision) bool {
	return slices.ContainsFunc(v.removals, func(r *removal) bool {
		return r.key == rev.Author && (r.rev == nil || v.covers(r.rev.seen, rev.Ref))
	})
}
