package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

const flood = "flood"

// This file prices a device's return to its servers, in bytes.

// trail is how long after a device is current its traffic still belongs to its
// return: acknowledgements, check-ins and pokes.
const trail = 10 * time.Second

// comeback is one return of a device that had nothing to send.
type comeback struct {
	kind           string
	devices        int
	bytes, missing int
	undisturbed    bool
}

func (v *vault) measureReturns(m *member, reach map[record.Node]spans) {
	ways := slices.Collect(maps.Values(reach))
	left := always
	for _, visit := range union(ways...).and(m.active) {
		unsent := slices.ContainsFunc(between(m.commits, left-lag, visit.from), func(c timed[*record.Commit]) bool {
			return slices.ContainsFunc(c.body.Revisions, func(r record.Revision) bool { return r.Author == m.key })
		})
		if visit.from > max(0, m.ready) && visit.from < v.end && !unsent && !m.swapped(left, visit.from) {
			v.measureReturn(m, visit)
		}
		left = visit.to
	}
}

func (v *vault) measureReturn(m *member, visit span) {
	back := v.mayHaveEnded(visit.from)
	done, missing := v.lacked(m, back)
	window := span{back, max(done, visit.from) + trail}
	if window.to+lag > min(visit.to, v.end) {
		return // it left before it had paid in full
	}
	c := comeback{kind: Reconnection, missing: missing, undisturbed: !v.disturbed(m, window)}
	for _, peer := range v.members {
		if peer.ready <= back && back < min(peer.gone, peer.out) {
			c.devices++
		}
	}
	// A sample holds the bytes of up to a second before it.
	for _, sample := range between(m.traffic, window.from+1, window.to+lag) {
		c.bytes += sample.body
	}
	if period, _ := m.present.around(visit.from); period.from == visit.from {
		if period.to != visit.to || period.to == never {
			return // its leaving was not seen
		}
		c.kind = Wake
		if last := between(m.traffic, window.to+lag+1, period.to); len(last) > 0 {
			c.bytes += last[len(last)-1].body // what it sent on disconnecting
		}
	}
	v.returns = append(v.returns, c)
}

// lacked gives the size of the revisions and files that m lacked at t and fetched on
// that return, and when it had them. A wait that never ends gives never.
func (v *vault) lacked(m *member, t time.Duration) (done time.Duration, size int) {
	done = v.currentAt(m, t)
	for _, c := range after(m.commits, t) {
		if c.at > done+trail {
			break
		}
		for _, stored := range c.body.Revisions {
			r := v.revisions[stored.Hash]
			if r.first >= t {
				continue
			}
			done, size = max(done, c.at), size+r.Size
			if whole := v.gotWhole(m, r); r.edit != nil && whole != never {
				done, size = max(done, whole), size+r.edit.AttachedBytes
			}
		}
	}
	return done, size
}

// disturbed reports whether something other than m's return cost it bytes in
// the window: a new revision, a peer that came online, or a flood.
func (v *vault) disturbed(m *member, window span) bool {
	to := window.to + lag
	for _, peer := range v.members {
		for _, c := range between(peer.commits, window.from, to) {
			if slices.ContainsFunc(c.body.Revisions, func(r record.Revision) bool { return v.revisions[r.Hash].first >= window.from }) {
				return true
			}
		}
		if peer != m && slices.ContainsFunc(peer.online, func(s span) bool { return window.from-lag <= s.from && s.from <= to }) {
			return true
		}
	}
	for n, linked := range m.links {
		if s := v.servers[n]; s != nil && slices.ContainsFunc(s.lies, func(l lie) bool {
			return l.behaviour == flood && linked.within(l.from, l.to).touches(window.from, to)
		}) {
			return true
		}
	}
	return false
}

// priceReturns fills in the table of returns and the two figures drawn from it.
// Small vaults are disturbed less often and cost less, so each row weighs as
// much as all its returns, not only the undisturbed ones.
func (r *Report) priceReturns(all []comeback) {
	r.Returns = tabulate(all)
	empty := func(kind string, devices int) (Return, bool) {
		i := slices.IndexFunc(r.Returns, func(row Return) bool {
			return row.Kind == kind && !row.CatchUp && row.Undisturbed > 0 && (devices == 0 || row.Devices == devices)
		})
		if i < 0 {
			return Return{}, false
		}
		return r.Returns[i], true
	}
	r.CatchUpBaseline = "nothing"
	for _, kind := range []string{Reconnection, Wake} {
		if _, ok := empty(kind, 0); ok {
			r.CatchUpBaseline = kind
		}
	}
	var wakes, wakeBytes, extra, missing int
	for _, row := range r.Returns {
		base, ok := empty(r.CatchUpBaseline, row.Devices)
		switch {
		case row.Undisturbed == 0:
		case row.CatchUp && (ok || r.CatchUpBaseline == "nothing"):
			extra, missing = extra+row.All*(row.Bytes-base.Bytes), missing+row.All*row.MissingBytes
		case !row.CatchUp && row.Kind == Wake:
			wakes, wakeBytes = wakes+row.All, wakeBytes+row.All*row.Bytes
		}
	}
	r.BytesPerEmptyWake, r.CatchUpBytesOverMissing = int(ratio(wakeBytes, wakes)), ratio(extra, missing)
}

func tabulate(all []comeback) []Return {
	order := func(a, b comeback) int {
		return cmp.Or(cmp.Compare(b.kind, a.kind), cmp.Compare(min(a.missing, 1), min(b.missing, 1)), cmp.Compare(a.devices, b.devices))
	}
	slices.SortFunc(all, order)
	rows := []Return{}
	for i, c := range all {
		if i == 0 || order(all[i-1], c) != 0 {
			rows = append(rows, Return{Kind: c.kind, CatchUp: c.missing > 0, Devices: c.devices})
		}
		row := &rows[len(rows)-1]
		row.All, row.AllBytes = row.All+1, row.AllBytes+c.bytes
		if c.undisturbed {
			row.Undisturbed, row.Bytes, row.MissingBytes = row.Undisturbed+1, row.Bytes+c.bytes, row.MissingBytes+c.missing
		}
	}
	for i := range rows {
		row := &rows[i]
		row.AllBytes /= row.All
		row.Bytes, row.MissingBytes = row.Bytes/max(row.Undisturbed, 1), row.MissingBytes/max(row.Undisturbed, 1)
	}
	return rows
}
