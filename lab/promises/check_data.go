package promises

import (
	"maps"
	"math"
	"slices"
	"time"
)

const forever = time.Duration(math.MaxInt64)

// finals returns the last export of each of a vault's remaining devices.
func (h *history) finals(vault string) []*call {
	members := h.members(vault, forever)
	return h.find(func(c *call) bool {
		return c.Op == opExport && c.Vault == vault && slices.Contains(members, c.Device)
	})
}

// atRisk reports whether the manual allows an acknowledged edit to be lost: it
// was not yet reported synced or left when its device was removed, or when its folder
// was replaced by a copy from before it.
func (h *history) atRisk(edit *call) bool {
	var deadline time.Duration
	if f, ok := h.struck(edit.Vault, edit.Device, removeDevice); ok {
		deadline = f.Start
	} else if f, ok := h.struck(edit.Vault, edit.Device, restoreDisk); ok && edit.Life == 0 && edit.End > f.Start {
		deadline = f.End
	} else {
		return false
	}
	return !slices.ContainsFunc(h.Calls, func(c *call) bool {
		if c.Vault != edit.Vault || c.Device != edit.Device || c.Life != edit.Life || c.Start < edit.End || c.End > deadline {
			return false
		}
		s, ok := c.status()
		return ok && (s.LocalOnly == 0 || h.callsLeft(c, s, edit))
	})
}

// callsLeft reports whether a sync says that an earlier edit is left for the others, in mailboxes that stay honest and keep their data.
func (h *history) callsLeft(sync *call, s status, edit *call) bool {
	if s.Left == nil || s.Left.Mailboxes < s.Left.Needed || edit.Op == opAttach && s.Left.WithoutAttachments {
		return false
	}
	return !slices.ContainsFunc(h.Faults, func(f fault) bool {
		used := slices.ContainsFunc(s.Paths, func(p path) bool { return p.Role == "mailbox" && p.Addr == f.Target })
		return used && (f.Harm == lie || (f.Harm == wipeServer || f.Harm == rewindServer) && f.End >= sync.Start)
	})
}

// rightlyHeld reports whether a device ends by listing an edit as held, whose author was removed by one that had never
// shown it, nor a head that the author had shown since the edit.
func (h *history) rightlyHeld(edit *call, device string) bool {
	f, removed := h.struck(edit.Vault, edit.Device, removeDevice)
	if !removed {
		return false
	}
	calls := h.find(func(c *call) bool { return c.Vault == edit.Vault && c.Start > edit.End })
	heads := map[string]bool{}
	for _, c := range calls {
		if s, ok := c.status(); ok && c.Device == edit.Device && c.Life == edit.Life {
			heads[s.Head] = true
		}
	}
	shown := func(c *call) bool {
		s, ok := c.status()
		read := c.Op == opRead && c.Key == edit.Key && c.Value == edit.Value
		return c.Device == f.Detail && c.End < f.Start && (read || ok && heads[s.Head])
	}
	key := edit.Key + map[op]string{opSave: edit.Value, opDelete: "deleted"}[edit.Op]
	lists := func(c *call) bool {
		_, listed := c.State[key]
		return c.Op == opHeld && c.Device == device && listed
	}
	return !slices.ContainsFunc(calls, shown) && slices.ContainsFunc(calls, lists)
}

func checkSaved(h *history, v *verdict) {
	for vault := range h.Vaults {
		finals := h.finals(vault)
		for _, c := range h.find(func(c *call) bool { return c.Vault == vault && c.Exit == 0 }) {
			if c.Op != opSave && c.Op != opAttach && c.Op != opDelete {
				continue
			}
			i := slices.IndexFunc(finals, func(f *call) bool { return f.State[c.Key] != c.Value && !h.rightlyHeld(c, f.Device) })
			if i < 0 {
				v.Checked++
			} else if !h.atRisk(c) {
				v.require(false, "%v: %s ends with %q", c, finals[i].Device, finals[i].State[c.Key])
			}
		}
	}
}

// checkSynced judges probes: with all its peers frozen, a device gave its
// status, and their folders were copied and opened with no network.
func checkSynced(h *history, v *verdict) {
	zero := 0
	for _, probe := range h.find(func(c *call) bool { return c.Probe != 0 && c.Op == opStatus }) {
		s, ok := probe.status()
		if !ok {
			continue
		}
		stored, sought := map[string]string{}, map[string]bool{}
		for _, c := range h.find(func(c *call) bool { return c.Probe == probe.Probe && c.Op == opCopy }) {
			maps.Copy(stored, c.State)
			if sought[c.Key] = true; c.Key == "" {
				v.require(c.Exit == 0, "a crashed device's folder does not open: %v", c)
			} else if c.Exit == 0 {
				stored[c.Key] = c.Value
			}
		}
		missing := h.find(func(c *call) bool {
			if c.Vault != probe.Vault || c.Device != probe.Device || c.Exit != 0 || c.End > probe.Start {
				return false
			}
			_, listed := stored[c.Key]
			return c.Op == opSave && !listed || c.Op == opAttach && sought[c.Key] && stored[c.Key] != c.Value
		})
		v.require(len(missing) <= s.LocalOnly, "%v: local_only is %d, but no peer's disk has %v", probe, s.LocalOnly, missing)
		if s.LocalOnly == 0 {
			zero++
		}
	}
	v.note("%d probes found local_only 0", zero)
}

// sighting is a device showing or taking a value.
type sighting struct {
	*call
	key, value string
}

// sightings returns what reads showed; an absent key has the empty value.
func (h *history) sightings() (seen []sighting) {
	for _, c := range h.Calls {
		switch {
		case c.Op == opRead && (c.Exit == 0 || c.Exit == exitNotFound):
			seen = append(seen, sighting{c, c.Key, c.Value})
		case c.Op == opExport:
			for key, value := range c.State {
				seen = append(seen, sighting{c, key, value})
			}
		}
	}
	return seen
}

func checkGenuine(h *history, v *verdict) {
	written := map[[3]string]*call{}
	for _, c := range h.find((*call).writes) {
		written[[3]string{c.Vault, c.Key, c.Value}] = c
	}
	for _, s := range h.sightings() {
		if s.value != "" {
			w := written[[3]string{s.Vault, s.key, s.value}]
			v.require(w != nil && w.Start < s.End, "%v: %s is %q, which nobody had written", s.call, s.key, s.value)
		}
	}
}

func checkIdentical(h *history, v *verdict) {
	for vault := range h.Vaults {
		finals := h.finals(vault)
		v.require(len(finals) == len(h.members(vault, forever)), "%s: a device was not exported", vault)
		for _, c := range finals {
			v.require(c.Exit == 0 && maps.Equal(c.State, finals[0].State), "%v differs from %s", c, finals[0].Device)
		}
	}
}

func checkRemoved(h *history, v *verdict) {
	for _, f := range h.Faults {
		if f.Harm != removeDevice || h.Vaults[f.Vault] == nil {
			continue
		}
		later := map[string]*call{}
		for _, c := range h.find(func(c *call) bool { return c.writes() && c.Vault == f.Vault && c.Start > f.End }) {
			later[c.Value] = c
		}
		for _, s := range h.sightings() {
			if s.Vault != f.Vault || s.Start < f.End {
				continue
			}
			// A third device may act on old knowledge until the removal reaches it.
			w := later[s.value]
			if s.Device == f.Target {
				v.require(w == nil || w.Device != f.Detail, "%v: the removed device read %v", s.call, w)
			} else if s.Device == f.Detail || s.Op == opExport {
				v.require(w == nil || w.Device != f.Target, "%v: shows the removed device's %v", s.call, w)
			}
		}
		v.note("the removed device acknowledged %d saves afterwards", len(slices.DeleteFunc(
			slices.Collect(maps.Values(later)), func(c *call) bool { return c.Device != f.Target || c.Exit != 0 })))
	}
}
