package promises

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// checkForward needs no knowledge of which value should win. The manual has
// every device rank a key's values alike, and an edit outrank all that its
// device had seen. So whenever a device shows or saves one value and later
// another, the second outranks the first, and these facts must form no cycle.
// Heads, as growing sets, obey the same rule.
func checkForward(h *history, v *verdict) {
	const headKey = "@head"
	seen, aside := h.sightings(), map[[2]string]bool{}
	for _, c := range h.Calls {
		if s, ok := c.status(); ok {
			seen = append(seen, sighting{c, headKey, s.Head})
		} else if c.writes() && c.Exit == 0 {
			seen = append(seen, sighting{c, c.Key, c.Value})
		}
	}
	// An edit that crosses its device's removal may be shown and then held.
	for _, c := range h.find((*call).writes) {
		if _, removed := h.struck(c.Vault, c.Device, removeDevice); removed && h.atRisk(c) {
			aside[[2]string{c.Key, c.Value}] = true
		}
	}
	byKey := map[[2]string][]sighting{}
	for _, s := range seen {
		if !aside[[2]string{s.key, s.value}] {
			byKey[[2]string{s.Vault, s.key}] = append(byKey[[2]string{s.Vault, s.key}], s)
		}
	}
	for key, all := range byKey {
		v.Checked += len(all) - 1
		cycle := rank(all).cycle()
		v.require(cycle == nil, "%s went round: %v", key, cycle)
	}
}

// step is two calls on one device, the first ended before the second began.
type step struct{ first, second *call }

func (s step) String() string {
	if s.first == nil {
		return "{absence comes first}"
	}
	return "{" + s.first.String() + " then " + s.second.String() + "}"
}

// ranking holds, for a value, the values that outrank it and the evidence.
type ranking map[string]map[string]step

func rank(seen []sighting) ranking {
	r := ranking{}
	add := func(low, high string, s step) {
		if r[low] == nil {
			r[low] = map[string]step{}
		}
		if low != high {
			r[low][high] = s
		}
	}
	slices.SortFunc(seen, func(a, b sighting) int { return cmp.Compare(b.End, a.End) })
	for i, second := range seen {
		add("", second.value, step{})
		latest := time.Duration(-1) // what ended before this is ranked through a later sighting
		for _, first := range seen[i+1:] {
			if first.End < latest {
				break
			}
			if first.Device == second.Device && first.Life == second.Life && first.End < second.Start {
				add(first.value, second.value, step{first.call, second.call})
				latest = max(latest, first.Start)
			}
		}
	}
	return r
}

// cycle returns the steps of one cycle, or nil.
func (r ranking) cycle() (steps []step) {
	open, done := map[string]int{}, map[string]bool{}
	var visit func(string) bool
	visit = func(value string) bool {
		if depth, ok := open[value]; ok {
			steps = steps[depth:]
			return true
		}
		if done[value] {
			return false
		}
		open[value] = len(steps)
		for _, next := range slices.Sorted(maps.Keys(r[value])) {
			if steps = append(steps, r[value][next]); visit(next) {
				return true
			}
			steps = steps[:len(steps)-1]
		}
		delete(open, value)
		done[value] = true
		return false
	}
	if !visit("") {
		return nil
	}
	return steps
}

const convergeLimit = 30 * time.Second

// agree reports whether these statuses, one for each device, show a settled vault.
func agree(statuses []status) bool {
	return !slices.ContainsFunc(statuses, func(s status) bool {
		return s.Head == "" || s.Head != statuses[0].Head || s.LocalOnly > 0 || s.MissingChunks > 0 || s.Restored
	})
}

// settled returns when a vault was first seen to agree in a calm, or else its end, and the statuses then.
func (h *history) settled(vault string, members []string, calm span) (time.Duration, []status) {
	latest := make([]status, len(members))
	for _, c := range h.find(func(c *call) bool { return c.Vault == vault && c.Start >= calm.Start && c.End <= calm.End }) {
		s, ok := c.status()
		if i := slices.Index(members, c.Device); ok && i >= 0 {
			if latest[i] = s; agree(latest) {
				return c.End, latest
			}
		}
	}
	return calm.End, latest
}

// inTime requires that something was done by the end of waited, and within the limit.
func (h *history) inTime(v *verdict, vault string, waited span, limit time.Duration, done bool, state any) time.Duration {
	took, stalled := (waited.End - waited.Start).Round(10*time.Millisecond), h.stalled(waited)
	if (!done || took > limit) && stalled > 0 && took-stalled <= limit {
		v.Stalled = append(v.Stalled, vault+" was late, but the machine stood still for "+stalled.String())
	} else {
		v.require(done && took <= limit, "%s, %v after %v (the machine stood still for %v): %v",
			vault, took, waited.Start.Round(time.Millisecond), stalled, state)
	}
	return took
}

func checkConverge(h *history, v *verdict) {
	for _, calm := range h.Calms {
		took := map[string]time.Duration{}
		for vault := range h.Vaults {
			at, latest := h.settled(vault, h.members(vault, calm.Start), calm)
			took[vault] = h.inTime(v, vault, span{calm.Start, at}, convergeLimit, agree(latest), latest)
		}
		v.note("after healing at %.0fs: %v", calm.Start.Seconds(), took)
	}
}
