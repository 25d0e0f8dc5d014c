package membership_test

import (
	"iter"
	"math/bits"
)

// This file states the rule of rolls a second time, over sets of numbered revisions. It shares no code with the product.

// set is a set of revisions, and ids one of devices.
type (
	set [4]uint64
	ids uint64
)

func (s set) has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s set) with(i int) set { s[i/64] |= 1 << (i % 64); return s }
func (s set) or(o set) set   { return set{s[0] | o[0], s[1] | o[1], s[2] | o[2], s[3] | o[3]} }
func (s set) and(o set) set  { return set{s[0] & o[0], s[1] & o[1], s[2] & o[2], s[3] & o[3]} }
func (s set) not(o set) set  { return set{s[0] &^ o[0], s[1] &^ o[1], s[2] &^ o[2], s[3] &^ o[3]} }
func (d ids) has(i int) bool { return d>>i&1 != 0 }
func one(i int) ids          { return 1 << i }

type kind int

const (
	edit   kind = iota
	admit       // also an approval
	remove      // its cut is what its signer held
	roll
)

const (
	founder = 0
	paper   = 63
)

type revision struct {
	n, author, target int
	kind              kind
	past, cut         set
	// Of a roll: the members, the devices that it removes, and the earlier keys of its target, which born admitted.
	list, out, was ids
	born           int
	// ousts tells the paper key's removal of a device from the end of a folder's earlier keys.
	ousts bool

	// The rule reads none of these.
	epoch, clock int
	byThief      bool
}

// variant switches off one part of the rule, or puts another in its place.
type variant struct {
	byEpoch, byClock                                               bool
	oldAdmissions, noCarry, noWas, listIsTheLast, outMayAdmit, any bool
}

type history struct {
	revs []*revision
	of   [roll + 1]set
	by   [64]set
}

func (l *history) in(s set) iter.Seq[*revision] {
	return func(yield func(*revision) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(l.revs[i*64+bits.TrailingZeros64(word)]) {
					return
				}
			}
		}
	}
}

type view struct {
	paired  ids
	applies set // edits
}

// heads returns the rolls that no other has seen.
func (l *history) heads(s set, wrong variant) (heads []*revision) {
	rolls := s.and(l.of[roll])
	for r := range l.in(rolls) {
		rolls = rolls.not(r.past)
	}
	for r := range l.in(rolls) {
		switch {
		case heads == nil || !wrong.byEpoch && !wrong.byClock:
			heads = append(heads, r)
		case wrong.byEpoch && r.epoch >= heads[0].epoch, wrong.byClock && r.clock >= heads[0].clock:
			heads[0] = r
		}
	}
	return heads
}

// judge is the whole rule, for a set that has a roll. Of rolls that have not seen each other, each must allow a device or an edit.
func (l *history) judge(s set, wrong variant) view {
	v := view{paired: ^ids(0), applies: l.of[edit]}
	for _, h := range l.heads(s, wrong) {
		o := l.under(s, h, wrong)
		v.paired, v.applies = v.paired&o.paired, v.applies.and(o.applies)
	}
	return v
}

// spread adds to some devices all that they lead to by some admissions.
func (l *history) spread(from ids, admissions set) ids {
	for before := ids(0); before != from; {
		before = from
		for a := range l.in(admissions) {
			if from.has(a.author) {
				from |= one(a.target)
			}
		}
	}
	return from
}

func (l *history) under(s set, h *revision, wrong variant) (v view) {
	admissions := s.and(l.of[admit])

	// 1. The roll settles each removal that it has seen. Another counts if its signer comes from the list.
	unseen := admissions.not(h.past)
	trusted, earlier := l.spread(h.list, unseen)|one(paper), l.spread(h.was, unseen)
	var removed ids
	var late set // what some cut that counts leaves out
	for r := range l.in(s.and(l.of[remove]).not(h.past)) {
		if !wrong.any && !trusted.has(r.author) && (!earlier.has(r.author) || r.target == h.target || wrong.noWas) {
			continue
		}
		removed, late = removed|one(r.target), late.or(l.by[r.target].not(r.cut))
		if trusted.has(r.author) && (r.author != paper || r.ousts) && h.was.has(r.target) && !r.cut.has(h.born) && !wrong.noCarry {
			removed, late = removed|one(h.target), late.or(l.by[h.target])
		}
	}

	// 2. Members are those on the list, and those that members have admitted since they saw the roll.
	var since set
	for a := range l.in(unseen.not(late)) {
		if (a.past.has(h.n) || wrong.oldAdmissions) && (!h.out.has(a.author) || wrong.outMayAdmit) {
			since = since.with(a.n)
		}
	}
	sound := l.spread(one(founder)|one(paper), admissions.and(h.past).not(late))
	if wrong.listIsTheLast {
		sound = ^ids(0)
	}
	members := l.spread(h.list&sound, since)
	v.paired = members &^ removed &^ h.out

	// 3. A member's edits apply as far as each cut allows. The roll is one more cut for those that it removes.
	for d := range 64 {
		if h.out.has(d) && (sound | members).has(d) {
			v.applies = v.applies.or(l.by[d].and(h.cut))
		} else if members.has(d) {
			v.applies = v.applies.or(l.by[d])
		}
	}
	v.applies = v.applies.and(s).not(late)
	return v
}
