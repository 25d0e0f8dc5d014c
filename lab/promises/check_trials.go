package promises

import (
	"maps"
	"slices"
	"time"
)

// judgeTrials requires of each of a check's trials that its lies were told, and that
// its devices had one head and every acknowledged edit in time. It returns the trials.
func (h *history) judgeTrials(v *verdict) []trial {
	trials := slices.DeleteFunc(slices.Clone(h.Trials), func(t trial) bool { return t.Check != v.Name })
	took := map[string]time.Duration{}
	for _, t := range trials {
		for addr, behaviour := range t.Lies {
			v.require(slices.ContainsFunc(h.Faults, func(f fault) bool {
				return f.Harm == lie && f.Target == addr && f.Detail == "mailbox "+behaviour && f.Start < t.End
			}), "%s: %s never told its lie, %s", t.Vault, addr, behaviour)
		}
		latest := map[string]string{}
		for _, c := range h.find(func(c *call) bool { return c.Vault == t.Vault && c.Exit == 0 && c.End <= t.Start }) {
			if c.writes() || c.Op == opDelete {
				latest[c.Key] = c.Value
			}
		}
		at, statuses := h.settled(t.Vault, t.Devices, t.span)
		for _, device := range t.Devices {
			lacks := maps.Clone(latest)
			exports := h.find(func(c *call) bool {
				return c.Vault == t.Vault && c.Device == device && c.Op == opExport && c.overlap(t.span) >= 0
			})
			for _, c := range exports {
				maps.DeleteFunc(lacks, func(key, value string) bool { return c.State[key] == value })
				at = max(at, c.End)
			}
			keys := slices.Sorted(maps.Keys(lacks))
			v.require(len(exports) == 1 && len(latest) > 0 && len(keys) == 0, "%s/%s lacks the last edit of %d keys in %d: %v",
				t.Vault, device, len(keys), len(latest), keys[:min(len(keys), 4)])
		}
		waited := h.inTime(v, t.Vault, span{t.Start, at}, convergeLimit, agree(statuses), statuses)
		took[t.Vault] = max(took[t.Vault], waited)
	}
	if len(took) > 0 {
		v.note("after the last edit: %v", took)
	}
	return trials
}

// checkCopies judges trials whose devices are a peer, a folder and its copy, in that order.
// Their probes are judged by checkSynced.
func checkCopies(h *history, v *verdict) {
	for _, t := range h.judgeTrials(v) {
		raised := func(device, kind string) (id string) {
			v.require(h.shown(func(c *call, f finding) bool {
				ok := c.Vault == t.Vault && c.Device == device && f.Kind == kind && c.End <= t.Start+convergeLimit
				if ok {
					id = f.ID
				}
				return ok
			}), "%s/%s did not raise %s in time", t.Vault, device, kind)
			return id
		}
		raised(t.Devices[1], "restored")
		raised(t.Devices[2], "restored")
		v.require(h.proved(t.Vault, raised(t.Devices[0], "equivocation")), "%s: no proof of equivocation was verified", t.Vault)
	}
}

// proved reports whether a finding's proof was exported, and then verified.
func (h *history) proved(vault, id string) bool {
	ran := func(args ...string) []*call {
		return h.find(func(c *call) bool {
			return c.Vault == vault && c.Exit == 0 && len(c.Args) >= len(args) && slices.Equal(c.Args[:len(args)], args)
		})
	}
	return slices.ContainsFunc(ran("forks", "export", id, "--output"), func(c *call) bool {
		return len(ran("forks", "verify", c.Args[4])) > 0
	})
}

// checkTrials leaves the logging of forgeries, and the conviction of a split view, to checkDetected.
func checkTrials(h *history, v *verdict) { h.judgeTrials(v) }

// checkDeeper also requires that the case was the one meant: just before the
// lies began, no device was using a mailbox that stayed honest.
func checkDeeper(h *history, v *verdict) {
	for _, t := range h.judgeTrials(v) {
		for _, device := range t.Devices {
			var used []string
			for _, c := range h.find(func(c *call) bool { return c.Vault == t.Vault && c.Device == device && c.End < t.LiesFrom }) {
				if s, ok := c.status(); ok {
					used = s.mailboxes()
				}
			}
			v.require(len(used) > 0 && !slices.ContainsFunc(used, func(addr string) bool { return t.Lies[addr] == "" }),
				"%s/%s: the case is void: it was using %v, and the liars are %v", t.Vault, device, used, t.Lies)
		}
	}
}
