package membership_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/membership"
)

// Random histories of thefts, restores, recoveries and partitions. The product must agree with the oracle on each set
// of acts that a device comes to hold, and must be right about what really happened.

var histories = flag.Int("histories", 400, "how many random histories to run")

var wrongRules = map[string]variant{
	"the roll with the highest number wins":                {byEpoch: true},
	"the roll with the latest clock wins":                  {byClock: true},
	"admissions that have not seen the roll count":         {oldAdmissions: true},
	"a removal does not reach a folder's new keys":         {noCarry: true},
	"a recovered folder's forgotten removals do not count": {noWas: true},
	"the list overrides cuts that it has not seen":         {listIsTheLast: true},
	"an approval lets a removed device admit others":       {outMayAdmit: true},
	"every removal that the roll has not seen counts":      {any: true},
}

func TestRollsInRandomHistories(t *testing.T) {
	counts, failures := map[string]int{}, 0
	for seed := range uint64(*histories) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), reached: map[string]bool{}}
		w.run()
		for what := range w.reached {
			counts[what]++
		}
		if w.failure != "" {
			if t.Errorf("seed %d: %s", seed, w.failure); failures == 5 {
				return
			}
			failures++
		}
	}
	t.Log(counts)
	// Had the product one of those rules, the histories would tell it from the oracle.
	for name := range wrongRules {
		if counts[name] == 0 {
			t.Errorf("no history shows that this is wrong: %s", name)
		}
	}
}

// disk is all that a restore puts back.
type disk struct {
	id    int
	was   ids
	holds set
}

type machine struct {
	disk
	copies       []disk
	stolen, dead bool
	skew         int
}

type world struct {
	ledger
	*rand.Rand
	machines []*machine
	next     int     // the last device
	thiefs   ids     // keys that a thief has
	root     [64]int // the stolen device through which he made them
	born     [64]int // when that device paired the first of their line
	reached  map[string]bool
	failure  string
}

func (w *world) fail(format string, args ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf(format, args...)
	}
}

func (w *world) sign(m *machine, r revision) *revision {
	r.author, r.byThief = m.id, m.stolen
	return w.add(&m.holds, r, nil)
}

func (w *world) newID() int { w.next++; w.born[w.next] = len(w.revs); return w.next }

func (w *world) full() bool { return len(w.revs) > 150 || w.next > 40 }

func (w *world) pick(pass func(*machine) bool) *machine {
	some := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.dead || !pass(m) })
	if len(some) == 0 {
		return nil
	}
	return some[w.IntN(len(some))]
}

func (w *world) anyOf(d ids) int {
	for _, i := range w.Perm(w.next + 1) {
		if d.has(i) {
			return i
		}
	}
	return -1
}

func (w *world) paired(s set) ids { return w.those(s, membership.Paired) }

func (w *world) known(s set) ids {
	return w.those(s, membership.Paired, membership.Suspended, membership.Removed)
}

// inHand is the keys of the machines that the owner has.
func (w *world) inHand() (d ids) {
	for _, m := range w.machines {
		if !m.dead && !m.stolen {
			d |= one(m.id)
		}
	}
	return d &^ w.thiefs
}

func (w *world) pair(m *machine) {
	n := &machine{disk: disk{id: w.newID()}, stolen: m.stolen, skew: w.IntN(200) - 100}
	w.sign(m, revision{kind: admit, target: n.id})
	if n.holds = m.holds; m.stolen {
		w.thiefs, w.root[n.id] = w.thiefs|one(n.id), w.root[m.id]
		if w.root[m.id] != m.id {
			w.born[n.id] = w.born[m.id] // A machine that he paired before the removal stays in, and can pair more.
		}
	}
	w.machines = append(w.machines, n)
}

// deliver gives one machine what another holds. A roll is taken from anyone, and a dismissal if it is true.
func (w *world) deliver(from, to *machine) {
	if to.stolen { // A thief sees everything.
		to.holds = to.holds.or(from.holds)
		return
	}
	for r := range w.in(from.holds.and(w.of[roll])) {
		to.holds = to.holds.with(r.n).or(r.past.and(w.of[admit]))
	}
	proved := to.holds.or(from.holds.and(w.of[admit]))
	switch word := proved.or(from.holds.and(w.of[remove])); {
	case !w.paired(proved).has(from.id):
	case from.stolen || w.paired(from.holds).has(to.id) || !w.known(from.holds).has(to.id):
		to.holds = to.holds.or(from.holds)
	case !w.paired(word).has(to.id):
		to.holds = word
	}
}

// overrule is `devices remove --paper`.
func (w *world) overrule(m *machine) *revision {
	list := w.inHand()&w.known(m.holds) | one(m.id)
	return w.call(&m.holds, revision{list: list, target: m.id, clock: len(w.revs) + m.skew}, w.anyOf(w.known(m.holds)&^list), 0)
}

// recover gives a machine new keys, and lists some others.
func (w *world) recover(m *machine, others ids, fromBackup bool) {
	r := revision{target: w.newID(), clock: len(w.revs) + m.skew}
	if m.was |= one(m.id); fromBackup {
		m.was = 0
	} else if others != 0 && w.paired(m.holds).has(m.id) {
		r.was = m.was
	}
	r.list, m.id, m.copies = others&^m.was|one(r.target), r.target, nil
	r.born = w.add(&m.holds, revision{kind: admit, author: paper, target: m.id}, nil).n
	w.call(&m.holds, r, -1, m.was)
}

func (w *world) steal(m *machine) {
	m.stolen, w.thiefs, w.root[m.id] = true, w.thiefs|one(m.id), m.id
}

// heist has the owner remove a stolen device while a third hears only the thief. Chance alone seldom arranges that.
func (w *world) heist() {
	var cast []*machine
	for range 3 {
		m := w.pick(func(m *machine) bool { return !m.stolen && !slices.Contains(cast, m) && w.paired(m.holds).has(m.id) })
		if cast = append(cast, m); m == nil {
			return
		}
	}
	remover, thief, dupe := cast[0], cast[1], cast[2]
	target, before := thief.id, remover.disk
	if !w.known(remover.holds).has(target) {
		return
	}
	if w.IntN(5) == 0 {
		w.recover(thief, w.paired(thief.holds), false) // It has new keys, and the remover has not heard.
	}
	w.steal(thief)
	w.sign(remover, revision{kind: remove, target: target, cut: remover.holds})
	if w.IntN(2) == 0 {
		if d := w.pick(func(m *machine) bool { return !m.stolen && m != remover }); w.IntN(2) == 0 {
			w.deliver(remover, d)
		}
		if remover.disk = before; w.IntN(2) == 0 {
			w.recover(remover, w.paired(remover.holds), false)
		}
	}
	for range 4 + w.IntN(12) {
		t := w.pick(func(m *machine) bool { return m.stolen && w.root[m.id] == thief.id })
		if t == nil || w.full() {
			return
		}
		w.deliver(dupe, t)
		w.thiefActs(t)
		w.deliver(t, dupe)
	}
	if w.IntN(4) == 0 {
		w.recover(dupe, w.paired(dupe.holds), false)
	}
}

func (w *world) ownerActs(m *machine) {
	paired := w.paired(m.holds)
	switch n := w.IntN(100); {
	case n < 6:
		m.copies = append(m.copies, m.disk)
	case n < 10 && m.copies != nil:
		m.disk = m.copies[w.IntN(len(m.copies))]
	case n < 14:
		w.overrule(m)
	case n < 17:
		w.recover(m, paired, false)
	case n < 20 && m.copies != nil:
		fresh := &machine{disk: m.copies[0], skew: w.IntN(200) - 100}
		w.recover(fresh, w.paired(fresh.holds)*ids(w.IntN(2)), true)
		w.machines = append(w.machines, fresh)
	case n < 28 && w.pick(func(o *machine) bool { return o != m && !o.stolen }) != nil:
		if m.dead = n < 22; !m.dead {
			w.steal(m)
		}
	case !paired.has(m.id):
	case n < 48:
		if d := w.anyOf(paired &^ w.inHand() &^ one(m.id)); d >= 0 {
			w.sign(m, revision{kind: remove, target: d, cut: m.holds})
		}
	case n < 54:
		w.pair(m)
	case n < 62:
		if d := w.anyOf(w.inHand() & w.those(m.holds, membership.Suspended)); d >= 0 {
			w.sign(m, revision{kind: admit, target: d})
		}
	default:
		w.sign(m, revision{kind: edit})
	}
}

func (w *world) thiefActs(m *machine) {
	others := w.known(m.holds) &^ one(m.id)
	switch n := w.IntN(100); {
	case n < 30 && others != 0: // Any cut at all.
		cuts := []set{{}, m.holds, w.revs[w.IntN(len(w.revs))].past}
		w.sign(m, revision{kind: remove, target: w.anyOf(others), cut: cuts[w.IntN(3)]})
	case n < 44:
		w.pair(m)
	case n < 54 && others&w.thiefs != 0:
		approved := w.sign(m, revision{kind: admit, target: w.anyOf(others & w.thiefs)}).target
		if o := w.pick(func(o *machine) bool { return o.stolen && o.id == approved }); o != nil {
			o.holds = o.holds.or(m.holds)
			w.pair(o)
			m.holds = o.holds
		}
	case n < 60 && m.copies != nil:
		m.disk = m.copies[0]
	default:
		w.sign(m, revision{kind: edit})
	}
}

// check holds what the product makes of some revisions against the oracle, and against what really happened.
func (w *world) check(s set) {
	heads := w.heads(s, variant{})
	if heads == nil {
		return
	}
	got := w.product(s)
	if want := w.judge(s, variant{}); got != want {
		w.fail("the product has %x, and the oracle %x", got, want)
	}
	for name, wrong := range wrongRules {
		if !w.reached[name] && got != w.judge(s, wrong) {
			w.reached[name] = true
		}
	}
	for _, h := range heads {
		for d := range w.next + 1 {
			since := func(a *revision) bool { return a.target == d && a.past.has(h.n) }
			if got.paired.has(d) && !h.list.has(d) && !slices.ContainsFunc(slices.Collect(w.in(s.and(w.of[admit]))), since) {
				w.fail("device %d is paired, which roll %d left out", d, h.n)
			}
		}
	}
	for r := range w.in(s.and(w.of[remove])) {
		if !r.byThief && r.author != paper && !w.disowned(s, r) && !w.pardoned(s, r) {
			w.checkRemoval(s, r, got)
		}
	}
}

func (w *world) checkRemoval(s set, r *revision, got view) {
	if got.paired.has(r.target) {
		w.fail("device %d is paired, which the owner removed in %d", r.target, r.n)
	}
	if w.discredited(s, r) {
		w.reached["limit: a cut is set aside, since its signer was removed without it"] = true
		return
	}
	for e := range w.in(got.applies) {
		his := e.author == r.target || w.root[e.author] == r.target && w.born[e.author] > r.n
		if e.byThief && e.n > r.n && his && !w.vouchedByAnother(e.author, r.target) {
			w.fail("edit %d applies, which a thief signed after removal %d", e.n, r.n)
		}
	}
}

// discredited reports whether a roll has removed the signer of a removal, and had seen it come too late by another's cut. It may
// then be a thief's attempt to have a device's history held, so another removal's cut may take its place.
func (w *world) discredited(s set, r *revision) bool {
	return slices.ContainsFunc(slices.Collect(w.in(s.and(w.of[roll]))), func(h *revision) bool {
		late := func(o *revision) bool { return o.target == r.author && o.author != paper && !o.cut.has(r.n) }
		return h.out.has(r.author) && h.past.has(r.n) && slices.ContainsFunc(slices.Collect(w.in(h.past.and(w.of[remove]))), late)
	})
}

// vouchedByAnother reports whether a second stolen device has approved one of a thief's line. It could as well have signed the edit.
func (w *world) vouchedByAnother(device, root int) bool {
	return device != root && slices.ContainsFunc(w.revs, func(a *revision) bool {
		return a.kind == admit && a.byThief && w.root[a.target] == root && (w.root[a.author] != root || a.author != root && w.born[a.author] < w.born[device])
	})
}

// disowned reports whether the owner has, with the paper key, left out the signer of a removal before he had seen it.
func (w *world) disowned(s set, r *revision) bool {
	return slices.ContainsFunc(slices.Collect(w.in(s.and(w.of[roll]))), func(h *revision) bool {
		return !h.past.has(r.n) && !w.spread(h.list|h.was, s.and(w.of[admit]).not(h.past)).has(r.author)
	})
}

// pardoned reports whether the owner has seen a removal, and put its target on a list all the same.
func (w *world) pardoned(s set, r *revision) bool {
	return slices.ContainsFunc(slices.Collect(w.in(s.and(w.of[roll]))), func(h *revision) bool { return h.past.has(r.n) && h.list.has(r.target) })
}

func (w *world) heal() {
	for range 3 {
		for _, a := range w.machines {
			for _, b := range w.machines {
				if a != b && !a.dead && !b.dead && !a.stolen && !b.stolen {
					w.deliver(a, b)
				}
			}
		}
	}
}

func (w *world) everything() (all set) {
	for _, r := range w.revs {
		all = all.with(r.n)
	}
	return all
}

func (w *world) run() {
	w.machines = []*machine{{}}
	for range 2 + w.IntN(2) {
		w.pair(w.machines[w.IntN(len(w.machines))])
	}
	w.heal()
	side := map[*machine]int{}
	for range 60 + w.IntN(200) {
		a := w.pick(func(*machine) bool { return true })
		switch n := w.IntN(100); {
		case w.full():
		case n < 3:
			for _, m := range w.machines {
				side[m] = w.IntN(1 + n)
			}
		case n < 4:
			w.heist()
		case n < 62:
			if b := w.pick(func(b *machine) bool { return b != a && side[a] == side[b] }); b != nil {
				if w.deliver(a, b); !b.stolen {
					w.check(b.holds)
				}
			}
		case a.stolen:
			w.thiefActs(a)
		default:
			w.ownerActs(a)
		}
	}
	w.check(w.everything()) // The rule must hold for any acts, however they came to be stored.
	w.takeBack(w.pick(func(m *machine) bool { return !m.stolen }))
}

// takeBack ends each history. The owner signs one roll of the machines in his hand. Then the thieves do their worst,
// and all that they sign is stored.
func (w *world) takeBack(m *machine) {
	for _, r := range w.revs {
		if r.kind != edit && !r.byThief {
			m.holds = m.holds.with(r.n).or(r.past.and(w.of[admit])) // His own acts have reached it.
		}
	}
	h := w.overrule(m)
	for range 10 {
		if t := w.pick(func(t *machine) bool { return t.stolen }); t != nil && w.next < 60 && len(w.revs) < 250 {
			if w.IntN(2) == 0 {
				t.holds = t.holds.or(m.holds)
			}
			w.thiefActs(t)
		}
	}
	w.check(w.everything())
	got := w.product(w.everything())
	if got.paired != h.list {
		w.fail("the last roll lists %b, and %b are paired", h.list, got.paired)
	}
	for e := range w.in(got.applies) {
		if e.byThief && e.n > h.n {
			w.fail("a thief's edit %d applies, which came after the last roll", e.n)
		}
	}
}
