package membership

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// This file works out what a new roll says.

const (
	// spareSeen is how many acts a roll lists that decide nothing. A thief can sign any number of those.
	spareSeen = 128
	// seenLists is how many server lists it does. No device looks back further.
	seenLists = 16
)

// Call is what the owner asks of a roll.
type Call struct {
	// Members includes the device that signs.
	Members []format.DeviceID
	// Ousted is the device that he has named for removal, or nil.
	Ousted *format.DeviceID
	// Own lists the earlier keys of the signer's folder, if this is a recovery. Was is that of format.Roll.
	Own, Was []format.DeviceID
}

// Exit is a device that a new roll removes.
type Exit struct {
	// Member has the bounds within which the roll lets its edits apply.
	*Member
	// Keeps are those of its keeps that go on counting.
	Keeps []format.Hash
}

// Draft returns the roll for a call, and the devices that it removes: those that are removed already and not on
// its list. So the plain removals that come with it must be stored first. A suspended device stays so.
func (r *Roster) Draft(call Call) (roll *format.Roll, exits []Exit) {
	d := r.newDraft(call)
	as := d.roster()
	keeps, room := r.Of(format.Keep), format.MaxRollKeeps
	for _, m := range r.Members {
		if m.Standing() != Removed || d.listed[m.ID] {
			continue
		}
		exit := Exit{Member: m}
		if judged := as.Get(m.ID); !judged.Paired() {
			exit.Member = judged
		}
		// A keep stands only while its signer does, or a roll could not undo a thief's false one.
		ousts := func(a *format.Revision) bool { return a.Author == r.Paper.ID && a.Op.Ousts }
		if !slices.ContainsFunc(m.Removals, ousts) {
			for _, k := range keeps {
				if k.Author == m.ID && room > 0 && !slices.ContainsFunc(exit.Bounds, func(b *Bound) bool { return !b.Lists(k.Hash) }) {
					exit.Keeps, room = append(exit.Keeps, k.Hash), room-1
				}
			}
		}
		exits = append(exits, exit)
	}
	members := slices.SortedFunc(maps.Keys(d.listed), format.DeviceID.Compare)
	return &format.Roll{Members: members, Seen: d.seen(as), Was: d.was}, exits
}

// draft is the work of one Draft. Its methods that a roster calls do nothing on nil.
type draft struct {
	of  *Roster
	was []format.DeviceID
	// listed is the new list, and ended the earlier keys of those folders.
	listed, ended map[format.DeviceID]bool
	// late is the removals that the ousted device, or one that descends from it, signed unknown to a remover on the list.
	late map[*format.Revision]bool
}

func (r *Roster) newDraft(call Call) *draft {
	d := &draft{of: r, was: call.Was[:min(len(call.Was), format.MaxRollWas)], listed: map[format.DeviceID]bool{}, ended: map[format.DeviceID]bool{}, late: map[*format.Revision]bool{}}
	for _, m := range r.known(call.Members) {
		d.listed[m.ID] = true
		for m = r.Replaced(m); m != nil && !d.ended[m.ID]; m = r.Replaced(m) {
			d.ended[m.ID] = true
		}
	}
	for _, id := range call.Own {
		d.ended[id] = true
	}
	if call.Ousted == nil {
		return d
	}
	cuts, folder := listings{}, r.Ancestry(r.byID[*call.Ousted])
	for _, a := range r.byKind[format.Remove] {
		for _, c := range a.Op.Cuts {
			if d.listed[a.Author] && folder[c.Device] {
				cuts.add(a, c)
			}
		}
	}
	credited := r.vouchers(r.founders, cuts.allow)
	for _, a := range r.byKind[format.Remove] {
		d.late[a] = !d.isOwn(a) && (!cuts.allow(a) || credited[r.byID[a.Author]] == nil)
	}
	return d
}

// Replaced returns the device whose keys m's folder had before and has ended, or nil. One that a renewal has left in use is another machine.
func (r *Roster) Replaced(m *Member) *Member {
	earlier := r.Predecessor(m.Admission)
	ends := func(a *format.Revision) bool {
		return a.Kind == format.Remove && (a.Author == m.ID || a.Author == r.Paper.ID) && r.Replaces(a, format.Cut{Device: earlier.ID})
	}
	if earlier == nil || !slices.ContainsFunc(earlier.Removals, ends) {
		return nil
	}
	return earlier
}

func (d *draft) isOwn(a *format.Revision) bool {
	return d.listed[a.Author] || d.ended[a.Author] || a.Author == d.of.Paper.ID
}

// roster returns the membership as the signer would have it if the listed folders had never been out. It leaves out the keeps
// that will go on answering the roll.
func (d *draft) roster() *Roster {
	var sound []*format.Identity
	for _, m := range d.of.Members {
		if d.listed[m.ID] || d.ended[m.ID] {
			sound = append(sound, m.Identity)
		}
	}
	acts := slices.DeleteFunc(slices.Clone(d.of.Acts), func(a *format.Revision) bool { return a.Kind == format.Keep && a.Op.Exact })
	as := &Roster{byID: map[format.DeviceID]*Member{}, Acts: acts, ids: maps.Clone(d.of.ids), draft: d}
	as.build(sound)
	return as
}

// strikes reports whether a roll sets one cut of a removal aside. It never brings back a device that is not on its list.
func (d *draft) strikes(removal *format.Revision, c format.Cut) bool {
	switch {
	case d == nil:
		return false
	case d.listed[c.Device]:
		return true
	case d.ended[c.Device]:
		return !d.isOwn(removal)
	}
	m := d.of.byID[c.Device]
	return d.late[removal] && m != nil && (m.leftOutBy != nil || slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return !d.late[a] }))
}

// revives reports whether a removal bounds the new roll, although those in force may pay it no heed: its signer is on the list.
// An earlier roll that has seen it, and listed its signer or its target, has said all that there is to say.
func (d *draft) revives(removal *format.Revision) bool {
	if d == nil || !d.listed[removal.Author] || d.of.settledBeside(removal, removal.Author) {
		return false
	}
	return !slices.ContainsFunc(removal.Op.Cuts, func(c format.Cut) bool { return d.of.settledBeside(removal, c.Device) })
}

// seen returns the acts that the roll settles. If there are too many, those that decide least are left out.
func (d *draft) seen(as *Roster) []format.Hash {
	r := d.of
	var seen []format.Hash
	taken := map[format.Hash]bool{r.Paper.Admission.Hash: true}
	take := func(h format.Hash) {
		if !taken[h] && len(seen) < format.MaxRollSeen {
			taken[h], seen = true, append(seen, h)
		}
	}
	takeAll := func(acts []*format.Revision, pass func(*format.Revision) bool) {
		for _, a := range acts {
			if pass(a) {
				take(a.Hash)
			}
		}
	}
	takeChains := func(pass func(*Member) bool) {
		var ends []*format.Revision
		for _, m := range r.Members {
			if pass(m) {
				ends = append(ends, m.Admission, m.Voucher)
			}
		}
		takeAll(r.LeadingTo(func(*format.Revision) bool { return false }, ends...), func(*format.Revision) bool { return true })
	}
	changes := slices.Concat(r.byKind[format.Remove], r.byKind[format.Approve], r.byKind[format.Admit])
	takeAll(changes, func(a *format.Revision) bool { return a.Author == r.Paper.ID })
	takeChains(func(m *Member) bool { return d.listed[m.ID] })
	takeAll(changes, func(a *format.Revision) bool { return d.listed[a.Author] })
	stored := map[format.Hash]bool{}
	for _, a := range r.Acts {
		stored[a.Hash] = true
	}
	for _, h := range r.heads { // What they have seen may be yet to come here.
		for _, act := range h.Op.Roll.Seen {
			if !stored[act] {
				take(act)
			}
		}
	}
	for _, a := range as.latestLists() {
		take(a.Hash)
	}
	takeChains(func(m *Member) bool { return m.Standing() == Removed })
	takeAll(changes, func(a *format.Revision) bool { return slices.Contains(d.was, a.Author) })
	limit := len(seen) + spareSeen
	takeAll(changes, func(*format.Revision) bool { return len(seen) < limit })
	takeAll(r.byKind[format.Rename], func(a *format.Revision) bool { return len(seen) < limit && as.Counts(a) })
	slices.SortFunc(seen, format.Hash.Compare)
	return seen
}

// latestLists returns the server lists in force, and those that they have replaced, as far as they count.
func (r *Roster) latestLists() []*format.Revision {
	byHash := map[format.Hash]*format.Revision{}
	for _, a := range r.byKind[format.Servers] {
		byHash[a.Hash] = a
	}
	lists := r.Heads(format.Servers, r.Counts)
	for i := 0; i < len(lists) && len(lists) < seenLists; i++ {
		for _, h := range lists[i].Op.After {
			if a := byHash[h]; a != nil && r.Counts(a) && !slices.Contains(lists, a) {
				lists = append(lists, a)
			}
		}
	}
	return lists[:min(len(lists), seenLists)]
}
