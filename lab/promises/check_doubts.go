package promises

import (
	"slices"
	"strings"
	"time"
)

// mayDoubt reports whether a call names a doubt, and each that it names has a cause which may still last.
func (h *history) mayDoubt(c *call) bool {
	causes := map[string]func(f fault) bool{
		"held": func(f fault) bool {
			return f.Harm == removeDevice && !slices.ContainsFunc(h.Calls, func(accept *call) bool {
				return accept.Vault == c.Vault && accept.Start > f.Start && accept.acceptsHeld() && h.agreedBetween(accept.End, c) && !h.removedBetween(accept.Start, c)
			})
		},
		"no longer paired": func(f fault) bool { return f.Harm == removeDevice && f.Target == c.Device && h.standsAt(f, c.Start) },
		"not yet received": func(f fault) bool { return f.Harm == pairAgain && f.Target == c.Device && !h.agreedBetween(f.End, c) },
		"restored from an older copy": func(f fault) bool {
			return (f.Harm == restoreDisk || f.Harm == cloneDevice) && (f.Target == c.Device || f.Detail == c.Device) && !h.agreedBetween(f.End, c)
		},
	}
	named := false
	for words, explains := range causes {
		if !strings.Contains(c.Stderr, words) {
			continue
		}
		if !slices.ContainsFunc(h.Faults, func(f fault) bool { return f.Vault == c.Vault && f.Start < c.End && explains(f) }) {
			return false
		}
		named = true
	}
	return named
}

func (c *call) acceptsHeld() bool {
	return c.Exit == 0 && len(c.Args) > 1 && c.Args[0] == "held" && c.Args[1] == "accept"
}

// agreedBetween reports whether a call's vault had to agree after a time, and before the call. An export follows agreement.
func (h *history) agreedBetween(from time.Duration, c *call) bool {
	between := func(s span) bool { return s.Start >= from && s.End <= c.Start }
	return c.Op == opExport && c.Start >= from || h.Vaults[c.Vault] != nil && slices.ContainsFunc(h.Calms, between) ||
		slices.ContainsFunc(h.Trials, func(t trial) bool { return t.Vault == c.Vault && between(t.span) })
}

// removedBetween reports whether more may have become held after a time, and before a call ended.
func (h *history) removedBetween(from time.Duration, c *call) bool {
	return slices.ContainsFunc(h.Faults, func(f fault) bool {
		return f.Vault == c.Vault && (f.Harm == removeDevice || f.Harm == pairAgain) && f.End > from && f.Start < c.End
	})
}
