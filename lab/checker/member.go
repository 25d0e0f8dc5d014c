package checker

import (
	"slices"
	"sort"
	"time"

	"keystead.example/keystead/lab/record"
)

// member is one identity of a device: from seeding or pairing until a wipe.
type member struct {
	*node
	key     record.Hash
	sponsor record.Node   // Nobody if seeded
	asked   time.Duration // when its pairing was due
	ready   time.Duration // when it was paired
	gone    time.Duration // when its disk was wiped or destroyed
	out     time.Duration // when it was removed or suspended
	// cutShort is when it was removed before it had finished pairing, and so before the record had its key.
	cutShort time.Duration

	present spans // by the workload's presence alone
	running spans
	online  spans // for certain
	audible spans // possibly online, partitions aside
	active  spans // online and paired
	links   map[record.Node]spans
	home    []record.Node // the servers that it first dialled

	// states is every frontier that it held. A new disk starts at each of disks.
	states      []state
	disks       []disk
	stored      map[*revision]time.Duration // the first time
	chunks      map[record.Hash]time.Duration
	commits     []timed[*record.Commit]
	exchanges   []timed[*record.Exchange]
	findings    []timed[*record.Finding]
	published   []timed[*record.Finding]
	withdrawn   []timed[*record.Withdrawn]
	synced      []timed[*record.Synced]
	current     []timed[*record.Current]
	arrived     []timed[*record.Arrived]
	rejected    []timed[*record.Rejected]
	connections []timed[*record.Connected]
	edits       []*edit
	wakes       []*wake
	traffic     []timed[int] // bytes since the last
	final       *record.Final
}

type timed[T any] struct {
	at   time.Duration
	body T
}

// after drops the items before t.
func after[T any](items []timed[T], t time.Duration) []timed[T] {
	return items[sort.Search(len(items), func(i int) bool { return items[i].at >= t }):]
}

// between keeps the items from from to to, inclusive.
func between[T any](items []timed[T], from, to time.Duration) []timed[T] {
	items = after(items, from)
	return items[:len(items)-len(after(items, to+1))]
}

type state struct {
	at       time.Duration
	frontier frontier
	reopened bool
}

// disk is a stretch of states in which nothing may be lost.
type disk struct {
	first  int           // index into states
	at     time.Duration // when it was put in
	copied time.Duration // when the backup was taken; always for a first or empty disk
}

// wake is one of the workload's online periods.
type wake struct {
	at      time.Duration
	overdue time.Duration // by how much the lab was late
	ended   bool
	bytes   int
	wrote   bool // the device made a revision in it, or since the last
	fetched []*revision
}

// stateAt is the index of the state in force at t, or -1.
func (m *member) stateAt(t time.Duration) int {
	return sort.Search(len(m.states), func(i int) bool { return m.states[i].at > t }) - 1
}

func (m *member) frontierAt(t time.Duration) frontier {
	if i := m.stateAt(t); i >= 0 {
		return m.states[i].frontier
	}
	return nil
}

// swapped reports whether the device's disk was replaced between from and to.
func (m *member) swapped(from, to time.Duration) bool {
	for _, d := range m.disks[1:] {
		if from <= d.at && d.at <= to {
			return true
		}
	}
	return false
}

// diskSince is when the disk that the device had at t was put in.
func (m *member) diskSince(t time.Duration) time.Duration {
	since := always
	for _, d := range m.disks {
		if d.at <= t {
			since = d.at
		}
	}
	return since
}

// lostDisk reports whether a wipe or a restore struck between from and to. The next disk may come later.
func (m *member) lostDisk(from, to time.Duration) bool {
	return m.gone <= to || m.sufferedBetween(from, to, record.Restore)
}

// keptToEnd reports whether the member's last disk has what it stored at t: it is that disk, or comes from later backups of it.
func (m *member) keptToEnd(t time.Duration) bool {
	upTo := never
	for _, d := range slices.Backward(m.disks) {
		if t < d.at && d.at <= upTo {
			upTo = d.copied - lag
		}
	}
	return m.gone == never && t <= upTo
}

// firstState is when, from t on, the member's frontier first satisfied ok, which
// must stay true while the frontier grows.
func (m *member) firstState(t time.Duration, ok func(frontier) bool) time.Duration {
	for i, d := range m.disks {
		from, to := max(d.first, m.stateAt(t)), len(m.states)
		if i+1 < len(m.disks) {
			to = m.disks[i+1].first
		}
		if from >= to {
			continue
		}
		states := m.states[from:to]
		if j := sort.Search(len(states), func(j int) bool { return ok(states[j].frontier) }); j < len(states) {
			return max(t, states[j].at)
		}
	}
	return never
}

// abandoned reports whether t fell in an attempt at pairing that failed, and so never told the lab its key.
func (m *member) abandoned(t time.Duration) bool {
	return t < m.ready && (m.ready == never || m.swapped(t, m.ready))
}

// sponsoredBy reports whether p was the identity of m's sponsor while m was pairing.
func (m *member) sponsoredBy(p *member) bool {
	return p.id == m.sponsor && p.asked <= m.ready && p.gone >= m.asked
}

// survives reports whether the member is expected to hold the whole vault at the end.
func (m *member) survives() bool { return m.ready != never && m.gone == never && m.out == never }

// edit is an edit that a device was told to make.
type edit struct {
	*record.Edit
	by       *member
	returned time.Duration
	rev      *revision // nil if it failed, or was never stored
}

// looked is the earliest that the lab can have chosen the edit's record among those that the device showed.
func (e *edit) looked() time.Duration {
	if i := slices.Index(e.by.edits, e); i > 0 {
		return max(e.Due, e.by.edits[i-1].returned)
	}
	return e.Due
}

// got is when a member first had a revision on disk, singly or under a checkpoint.
func (v *vault) got(m *member, r *revision) time.Duration {
	if at, ok := m.stored[r]; ok {
		return at
	}
	return m.firstState(always, func(f frontier) bool { return v.covers(f, r.Ref) })
}

// gotWhole is got for a revision and the files that it attached.
func (v *vault) gotWhole(m *member, r *revision) time.Duration {
	at := v.got(m, r)
	if r.edit == nil || r.edit.Class != record.Attachment && r.edit.AttachedBytes == 0 {
		return at
	}
	for _, chunk := range r.chunks {
		stored, ok := m.chunks[chunk]
		if !ok && len(m.blind) == 0 {
			return never
		}
		at = max(at, stored)
	}
	return at
}

// caughtUp is when, from t on, a member first held all of f.
func (v *vault) caughtUp(m *member, t time.Duration, f frontier) time.Duration {
	return m.firstState(t, func(held frontier) bool { return v.contains(held, f) })
}
