package membership_test

import (
	"slices"
	"strconv"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// ledger is a history together with the acts that the product reads. They bear no signatures, which it does not check.
type ledger struct {
	history
	acts     []*format.Revision // by number; nil for an edit
	admitted ids
	rosters  map[set]*membership.Roster
}

var (
	identities [64]*format.Identity
	deviceIDs  [64]format.DeviceID
	numbers    = map[format.DeviceID]int{}
	genesis    = &format.Revision{Hash: format.Hash{0xff}}
)

func init() {
	for i := range identities {
		identities[i] = &format.Identity{Name: strconv.Itoa(i)}
		deviceIDs[i] = identities[i].ID()
		numbers[deviceIDs[i]] = i
	}
	genesis.Header = format.Header{Kind: format.Genesis, Author: deviceIDs[founder], Op: &format.Op{Device: identities[founder], Paper: identities[paper]}}
}

func hashOf(n int) format.Hash { return format.Hash{1, byte(n * 37), byte(n)} }

func (d ids) each() (all []format.DeviceID) {
	for i := range 64 {
		if d.has(i) {
			all = append(all, deviceIDs[i])
		}
	}
	return all
}

func (l *ledger) roster(s set) *membership.Roster {
	s = s.not(l.of[edit])
	if l.rosters[s] == nil {
		acts := []*format.Revision{genesis}
		for r := range l.in(s) {
			acts = append(acts, l.acts[r.n])
		}
		if l.rosters == nil {
			l.rosters = map[set]*membership.Roster{}
		}
		l.rosters[s] = l.rosters[set{}].Rebuild(acts)
	}
	return l.rosters[s]
}

// those returns the devices that a set of revisions gives some standing.
func (l *ledger) those(s set, standings ...membership.Standing) (some ids) {
	for _, m := range l.roster(s).Members {
		if !m.Paper && slices.Contains(standings, m.Standing()) {
			some |= one(numbers[m.ID])
		}
	}
	return some
}

// allowed returns the edits of a device that each of its bounds allows. With no graph here, a cut's tips name every one.
func (l *ledger) allowed(m *membership.Member) set {
	edits := l.by[numbers[m.ID]].and(l.of[edit])
	for _, b := range m.Bounds {
		var listed set
		for _, t := range b.Tips {
			listed = listed.with(int(t.Seq))
		}
		edits = edits.and(listed)
	}
	return edits
}

// product returns what the product makes of a set of revisions.
func (l *ledger) product(s set) (v view) {
	for _, m := range l.roster(s).Members {
		v.applies = v.applies.or(l.allowed(m).and(s))
	}
	v.paired = l.those(s, membership.Paired)
	return v
}

func (l *ledger) cutOf(device int, s set) format.Cut {
	c := format.Cut{Device: deviceIDs[device]}
	for r := range l.in(s) {
		switch {
		case r.author == device && r.kind == edit:
			c.Tips = append(c.Tips, format.Ref{Author: c.Device, Seq: uint64(r.n)})
		case r.author == device, r.author == paper && r.kind == admit:
			c.Acts = append(c.Acts, hashOf(r.n))
		}
	}
	return c
}

// add appends a revision by a signer that holds some others, which then include it. op is given for a roll.
func (l *ledger) add(holds *set, r revision, op *format.Op) *revision {
	r.n, r.past = len(l.revs), r.past.or(*holds)
	act := &format.Revision{Header: format.Header{Kind: format.Approve, Author: deviceIDs[r.author], Seq: uint64(r.n + 2), Op: op}, Hash: hashOf(r.n)}
	switch r.kind {
	case admit:
		act.Op = &format.Op{Target: &deviceIDs[r.target]}
		if !l.admitted.has(r.target) && r.target != founder {
			act.Kind, act.Op = format.Admit, &format.Op{Device: identities[r.target], Consent: &format.Consent{Token: format.Hash{1}}}
		}
		for _, h := range l.roster(*holds).Rolls() {
			act.Op.After = append(act.Op.After, h.Hash)
		}
		l.admitted |= one(r.target)
	case remove:
		act.Kind, act.Op = format.Remove, &format.Op{Cuts: []format.Cut{l.cutOf(r.target, r.cut)}, Ousts: r.ousts, Exact: true}
	case edit, roll:
	}
	l.revs, l.acts, *holds = append(l.revs, &r), append(l.acts, act), holds.with(r.n)
	l.of[r.kind], l.by[r.author] = l.of[r.kind].with(r.n), l.by[r.author].with(r.n)
	return &r
}

// call signs what a replica would for a roll: the removals of those left out, and then the product's draft.
// r has the list and its signer. ousted is a device or -1, and own the folder's earlier keys if it is recovered.
func (l *ledger) call(holds *set, r revision, ousted int, own ids) *revision {
	call := membership.Call{Members: r.list.each(), Own: own.each(), Was: r.was.each()}
	leave := l.those(*holds, membership.Paired) &^ r.list
	if ousted >= 0 {
		call.Ousted, leave = &deviceIDs[ousted], leave|one(ousted)
	}
	for d := range 64 {
		if ends := own.has(d) && l.roster(*holds).Get(deviceIDs[d]).Standing() != membership.Removed; ends || leave.has(d) {
			l.add(holds, revision{kind: remove, author: paper, target: d, cut: *holds, ousts: !ends}, nil)
		}
	}
	drafted, exits := l.roster(*holds).Draft(call)
	op := &format.Op{Target: &deviceIDs[r.target], Roll: drafted, Exact: true}
	for _, exit := range exits {
		r.out, r.cut = r.out|one(numbers[exit.ID]), r.cut.or(l.allowed(exit.Member))
		op.Cuts = append(op.Cuts, format.Cut{Device: exit.ID, Tips: l.cutOf(numbers[exit.ID], l.allowed(exit.Member)).Tips})
	}
	r.kind, r.author, r.epoch = roll, paper, 1
	for earlier := range l.in(holds.and(l.of[roll])) {
		r.epoch, r.past = max(r.epoch, earlier.epoch+1), r.past.or(earlier.past)
	}
	return l.add(holds, r, op)
}
